package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.harness.log.LedgerKeeper.LogStatus;
import java.util.HashSet;
import java.util.Set;

/**
 * The run's counts, as a leader knows them. A log group that has been out of reach since it took
 * over is in no status, so it stands at what the last leader's counts leave for it.
 */
final class LogCounts {
  private final Set<String> heard = new HashSet<>();
  private Counts unheard = Counts.ZERO;
  private Counts counts;

  LogCounts(Counts inherited) {
    counts = inherited;
  }

  Counts counts() {
    return counts;
  }

  void take(LogStatus status) {
    Counts seen = status.counts();
    boolean newlyHeard = heard.addAll(status.answered());
    if (status.whole()) {
      unheard = Counts.ZERO;
    } else if (newlyHeard || seen.plus(unheard).recorded() < counts.recorded()) {
      unheard = seen.recorded() < counts.recorded() ? beyond(seen) : Counts.ZERO;
    }
    counts = seen.plus(unheard);
  }

  private Counts beyond(Counts seen) {
    return new Counts(
        Math.max(0, counts.committed() - seen.committed()),
        Math.max(0, counts.aborted() - seen.aborted()),
        Math.max(0, counts.unknown() - seen.unknown()),
        Math.max(0, counts.wereUnknown() - seen.wereUnknown()));
  }
}
