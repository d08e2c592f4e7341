package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.log.LedgerKeeper;
import io.ledgerwatch.harness.log.LedgerKeeper.Census;
import io.ledgerwatch.wire.Loop;
import java.util.List;

/** The leader's rounds of the intent log: it counts transfers and settles silent streams. */
final class LogWatch {
  private final Loop loop;
  private final LedgerKeeper ledger;
  private final FactKeeper keeper;
  private Census census =
      new Census(false, Counts.ZERO, 0, 0, List.of(), List.of(), List.of(), List.of());
  private Counts counts;
  private long censusAskedAt;
  private boolean counting;
  private boolean settling;

  LogWatch(Loop loop, LedgerKeeper ledger, FactKeeper keeper) {
    this.loop = loop;
    this.ledger = ledger;
    this.keeper = keeper;
    counts = keeper.view().counts();
    censusAskedAt = loop.nanoTime();
  }

  Census census() {
    return census;
  }

  /** When the latest census was asked for: all that it says held at some time after that. */
  long censusAskedAt() {
    return censusAskedAt;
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
          ledger.census(),
          (answer, failure) -> {
            counting = false;
            if (failure == null) {
              take(answer, askedAt);
            }
          });
    }
  }

  private void take(Census answer, long askedAt) {
    census = answer;
    censusAskedAt = askedAt;
    if (answer.counts().recorded() >= counts.recorded() || answer.whole()) {
      counts = answer.counts();
    }

    if (!answer.losses().isEmpty()) {
      keeper.ruleOutPass(new Reason("records-lost", answer.losses().get(0)));
    }
  }
}
