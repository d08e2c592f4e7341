package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.wire.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How far the copies have got that are still applying the fill. A follower may need minutes for a
 * large bank, and meanwhile shows the heartbeats that were written beside it.
 */
final class CatchingUp {
  private final Loop loop;
  private final Store store;
  private final Map<String, Long> shown = new HashMap<>();
  private final Set<String> asked = new HashSet<>();

  CatchingUp(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /** Asks some copies. A heartbeat after the fill's last is no headway: those never end. */
  void look(Collection<String> copies, long lastOfTheFill) {
    for (String copy : copies) {
      if (asked.add(copy)) {
        loop.when(
            Present.read(store, copy, false),
            (present, failure) -> {
              asked.remove(copy);
              if (failure == null) {
                shown.merge(
                    copy, Math.min(lastOfTheFill, present.heartbeat().ordinal()), Math::max);
              }
            });
      }
    }
  }

  long headway() {
    return shown.values().stream().mapToLong(Long::longValue).sum();
  }
}
