package io.ledgerwatch.report;

import io.ledgerwatch.audit.RunState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** About when the store was at each verified version: the time of a poll less the audit's lag. */
final class Positions {
  private static final int MOST = 4096;

  private final NavigableMap<Long, Long> millisByVersion = new TreeMap<>();

  void add(RunState state) {
    long version = state.verifiedThrough().values().stream().min(Long::compare).orElse(0L);
    // After a loss the store may give the same versions out again.
    if (state.loadStartedAt() == null || version == 0 || !state.findings().isEmpty()) {
      return;
    }
    millisByVersion.putIfAbsent(version, state.elapsedMillis() - state.gauges().auditLagMillis());
    if (millisByVersion.size() > MOST) {
      List<Long> versions = List.copyOf(millisByVersion.keySet());
      for (int i = 1; i < MOST / 2; i += 2) {
        millisByVersion.remove(versions.get(i));
      }
    }
  }

  /** When a commit was made that is known to have existed by {@code knownMillis}. */
  Optional<Story.Bounds> when(long commit, long knownMillis) {
    Map.Entry<Long, Long> before = millisByVersion.lowerEntry(commit);
    if (before == null) {
      return Optional.empty();
    }
    Map.Entry<Long, Long> after = millisByVersion.ceilingEntry(commit);
    long latest = after == null ? knownMillis : after.getValue();
    return Optional.of(new Story.Bounds(before.getValue(), latest))
        .filter(bounds -> bounds.afterMillis() <= bounds.beforeMillis());
  }
}
