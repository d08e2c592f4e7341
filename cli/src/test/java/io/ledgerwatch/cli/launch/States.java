package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** What a node might answer to a poll. */
final class States {
  private States() {}

  static RunState of(RunState.Phase phase, boolean reachesStore) {
    return of(phase, reachesStore, 0);
  }

  static RunState of(RunState.Phase phase, boolean reachesStore, long elapsedMillis) {
    Instant started = phase == RunState.Phase.OPENING ? null : Instant.EPOCH;
    return new RunState(
        "auditor-1",
        reachesStore,
        phase,
        started,
        elapsedMillis,
        0,
        Counts.ZERO,
        0,
        Map.of("primary", 1500L, "follower", 1400L),
        Map.of(),
        1200,
        ReadCounts.ZERO,
        List.of(),
        List.of(),
        List.of(),
        null,
        null);
  }
}
