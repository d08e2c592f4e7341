package io.ledgerwatch.report;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import java.util.List;
import java.util.Map;

/** What a report shows before any auditor has answered. */
final class NoState {
  static final RunState YET =
      new RunState(
          "",
          false,
          RunState.Phase.OPENING,
          null,
          0,
          0,
          Counts.ZERO,
          0,
          Map.of(),
          Map.of(),
          0,
          ReadCounts.ZERO,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          RunState.Gauges.NONE,
          null);

  private NoState() {}
}
