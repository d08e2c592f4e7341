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
    return of(phase, reachesStore, elapsedMillis, 0, Counts.ZERO, List.of());
  }

  static RunState loading(
      long elapsedMillis, long loadMillis, long committed, List<RunState.Pause> pauses) {
    return of(
        RunState.Phase.LOAD,
        true,
        elapsedMillis,
        loadMillis,
        new Counts(committed, 0, 0, 0),
        pauses);
  }

  static RunState of(
      RunState.Phase phase,
      boolean reachesStore,
      long elapsedMillis,
      long loadMillis,
      Counts counts,
      List<RunState.Pause> pauses) {
    Instant started = phase == RunState.Phase.OPENING ? null : Instant.EPOCH;
    return new RunState(
        "auditor-1",
        reachesStore,
        phase,
        started,
        elapsedMillis,
        loadMillis,
        counts,
        0,
        Map.of("primary", 1500L, "follower", 1400L),
        Map.of(),
        1200,
        ReadCounts.ZERO,
        List.of(),
        pauses,
        List.of(),
        List.of(),
        null,
        null);
  }
}
