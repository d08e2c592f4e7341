package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.harness.log.LedgerKeeper.Census;
import io.ledgerwatch.wire.Loop;
import java.util.List;

/** The leader's rounds of the intent log: it counts transfers and settles silent streams. */
final class LogWatch {
  private final Loop loop;
  private final Parts parts;
  private Census census = new Census(false, Counts.ZERO, 0, List.of(), List.of());
  private Counts counts;
  private long censusAskedAt;
  private boolean counting;
  private boolean settling;

  LogWatch(Loop loop, Parts parts) {
    this.loop = loop;
    this.parts = parts;
    counts = parts.keeper().view().counts();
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
      loop.when(parts.ledger().settle(settleEveryStream), (done, failure) -> settling = false);
    }
    if (!counting) {
      counting = true;
      long askedAt = loop.nanoTime();
      loop.when(
          parts.ledger().census(),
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
    answer.disputes().forEach(parts.searches()::add);
    if (!answer.losses().isEmpty()) {
      parts.keeper().doubt(new Reason("records-lost", answer.losses().get(0)));
    }
  }
}
