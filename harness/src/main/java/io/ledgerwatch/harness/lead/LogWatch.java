package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.wire.Loop;

/** The leader's rounds of the intent log, in which it counts transfers. */
final class LogWatch {
  private final Loop loop;
  private final IntentLogKeeper ledger;
  private final FactKeeper keeper;
  private final MissingReplies missing;
  private LogStatus status = LogStatus.NONE;
  private final LogCounts counts;
  private long statusAskedAt;
  private boolean counting;

  LogWatch(Loop loop, IntentLogKeeper ledger, FactKeeper keeper, MissingReplies missing) {
    this.missing = missing;
    this.loop = loop;
    this.ledger = ledger;
    this.keeper = keeper;
    counts = new LogCounts(keeper.view().counts());
    statusAskedAt = loop.nanoTime();
  }

  LogStatus status() {
    return status;
  }

  /** Whether replies that a pass needs cannot be done without. */
  boolean needsMissingReplies() {
    return missing.areLost(status);
  }

  /** When the latest status was asked for: all that it says held at some time after that. */
  long statusAskedAt() {
    return statusAskedAt;
  }

  /** The fullest counts seen so far. */
  Counts counts() {
    return counts.counts();
  }

  void round() {
    if (!counting) {
      counting = true;
      long askedAt = loop.nanoTime();
      Facts before = keeper.facts();
      loop.when(
          ledger.status(),
          (answer, failure) -> {
            counting = false;
            if (failure == null) {
              take(answer, askedAt, before);
            }
          });
    }
  }

  private void take(LogStatus answer, long askedAt, Facts before) {
    status = answer;
    statusAskedAt = askedAt;
    counts.take(answer);
    missing.take(answer, askedAt, before.verifiedWindow());
    keeper.learn(Witnesses.counted(answer.counts().committed()));
    if (answer.whole() && answer.openStreams() == 0) {
      before
          .part(Witnesses.NONE)
          .beyond(answer.counts().committed(), answer.ends())
          .forEach(keeper::ruleOutPass);
    }
    if (!answer.losses().isEmpty()) {
      keeper.ruleOutPass(new Reason(ReasonCode.RECORDS_LOST, answer.losses().get(0)));
    }
  }
}
