package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.log.LedgerKeeper;
import io.ledgerwatch.harness.log.LedgerKeeper.LogStatus;
import io.ledgerwatch.wire.Loop;
import java.util.List;

/** The leader's rounds of the intent log: it counts transfers and settles silent streams. */
final class LogWatch {
  private final Loop loop;
  private final LedgerKeeper ledger;
  private final FactKeeper keeper;
  private LogStatus status =
      new LogStatus(false, Counts.ZERO, 0, 0, List.of(), List.of(), List.of(), List.of());
  private Counts counts;
  private long statusAskedAt;
  private boolean counting;
  private boolean settling;

  LogWatch(Loop loop, LedgerKeeper ledger, FactKeeper keeper) {
    this.loop = loop;
    this.ledger = ledger;
    this.keeper = keeper;
    counts = keeper.view().counts();
    statusAskedAt = loop.nanoTime();
  }

  LogStatus status() {
    return status;
  }

  /** When the latest status was asked for: all that it says held at some time after that. */
  long statusAskedAt() {
    return statusAskedAt;
  }

  /** The fullest counts seen so far. */
  Counts counts() {
    return counts;
  }

  void round(boolean settleEveryStream) {
    if (!settling) {
      settling = true;
      loop.when(ledger.settle(settleEveryStream), (done, failure) -> settling = false);
    }
    if (!counting) {
      counting = true;
      long askedAt = loop.nanoTime();
      loop.when(
          ledger.status(),
          (answer, failure) -> {
            counting = false;
            if (failure == null) {
              take(answer, askedAt);
            }
          });
    }
  }

  private void take(LogStatus answer, long askedAt) {
    status = answer;
    statusAskedAt = askedAt;
    if (answer.counts().recorded() >= counts.recorded() || answer.whole()) {
      counts = answer.counts();
    }

    if (!answer.losses().isEmpty()) {
      keeper.ruleOutPass(new Reason(ReasonCode.RECORDS_LOST, answer.losses().get(0)));
    }
  }
}
