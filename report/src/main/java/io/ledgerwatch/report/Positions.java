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
    if (version == 0 || !state.findings().isEmpty()) {
      return;
    }
    millisByVersion.putIfAbsent(
        version,
        state.loadStartedAt() == null
            ? 0
            : state.elapsedMillis() - state.gauges().auditLagMillis());
    if (millisByVersion.size() > MOST) {
      List<Long> versions = List.copyOf(millisByVersion.keySet());
      for (int i = 1; i < MOST / 2; i += 2) {
        millisByVersion.remove(versions.get(i));
      }
    }
  }

  /** When a violation's commit was made, or else when the store went from right to wrong. */
  Optional<Story.Bounds> when(Violation violation, long reportedMillis) {
    // A commit with another number has that of one copy, which says nothing of the members' time.
    boolean placed = violation.badAt().equals(violation.firstBadCommit());
    long bad = Long.parseLong(violation.badAt());
    long good = placed ? bad - 1 : Long.parseLong(violation.goodThrough());
    Map.Entry<Long, Long> before = millisByVersion.floorEntry(good);
    // No transfer is older than the load, but another commit may be.
    if (before == null && (violation.firstBadCommit() == null || violation.transfers().isEmpty())) {
      return Optional.empty();
    }
    Map.Entry<Long, Long> after = millisByVersion.ceilingEntry(bad);
    return Optional.of(
            new Story.Bounds(
                before == null ? 0 : before.getValue(),
                after == null ? reportedMillis : after.getValue()))
        .filter(bounds -> bounds.afterMillis() <= bounds.beforeMillis());
  }
}
