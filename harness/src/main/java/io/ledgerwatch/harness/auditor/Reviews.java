package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.wire.Loop;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Has the run's entries looked at again: those of other leaders, and those made without a copy that
 * answers now. No check need fail when such a copy returns, since it may be wrong just as the
 * others are. What is owed follows from the facts, so a new leader carries on.
 */
final class Reviews {
  private final Loop loop;
  private final Parts parts;
  private final Set<String> asking = new HashSet<>();

  Reviews(Loop loop, Parts parts) {
    this.loop = loop;
    this.parts = parts;
  }

  /** Whether no entry is left to look at. */
  boolean done() {
    return !parts.searches().lacksEntries() && awaited().isEmpty();
  }

  void round() {
    if (parts.searches().reviewing()) {
      return;
    }
    if (parts.searches().lacksEntries()) {
      parts.searches().review(Set.of());
    }
    awaited().forEach(this::await);
  }

  /** Asked from here, a silent copy holds up no search. */
  private void await(String copy, long version) {
    if (asking.add(copy)) {
      loop.when(
          parts.store().newest(copy),
          (newest, failure) -> {
            asking.remove(copy);
            if (failure == null && newest >= version) {
              parts.searches().review(Set.of(copy));
            }
          });
    }
  }

  private Map<String, Long> awaited() {
    Map<String, Long> versions = parts.searches().awaited();
    for (Finding finding : parts.keeper().facts().findings()) {
      finding.unexamined().forEach(copy -> versions.merge(copy, finding.badAt(), Math::min));
    }
    return versions;
  }
}
