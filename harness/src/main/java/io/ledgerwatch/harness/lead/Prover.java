package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Proof;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The proof without which no run passes: every stream is closed, every witness is heard, a last
 * heartbeat is committed after that, every check has passed through it, and then no auditor
 * objects.
 */
final class Prover {
  /** Stands for the number of transfers while a stream is open. */
  static final long OPEN = -1;

  /** A plan that asks for all the load that the store takes asks for so much a second at least. */
  private static final long LEAST_RATE_AT_MAX = 10;

  private final Loop loop;
  private final RunSpec spec;
  private final FactKeeper keeper;
  private final LogWatch log;
  private final FinalWorkerPoll witnesses;
  private final FinalAuditorPoll auditors;
  private final long startedAt;

  /** The window of the last heartbeat that has to be verified; 0 until there is one. */
  private long last;

  private long lastAt;

  /** What {@link #recorded} was when that heartbeat was sent. */
  private long recordedAtLast = OPEN;

  private List<Reason> owed = List.of();

  Prover(
      Loop loop,
      RunSpec spec,
      FactKeeper keeper,
      LogWatch log,
      FinalWorkerPoll witnesses,
      FinalAuditorPoll auditors) {
    this.loop = loop;
    this.spec = spec;
    this.keeper = keeper;
    this.log = log;
    this.witnesses = witnesses;
    this.auditors = auditors;
    startedAt = loop.nanoTime();
  }

  long last() {
    return last;
  }

  /** How many transfers the closed log has. */
  long recorded() {
    LogStatus status = log.status();
    return status.whole() && status.openStreams() == 0 && log.statusAskedAt() - startedAt > 0
        ? status.counts().recorded()
        : OPEN;
  }

  /** Whether the log is closed, and the last heartbeat was sent after all that it has. */
  boolean isLastCurrent() {
    return recorded() != OPEN && recorded() == recordedAtLast;
  }

  /** Takes the heartbeat that is to be the last, and what the log had when it was sent. */
  void lastIs(long window, long recorded) {
    last = window;
    lastAt = loop.nanoTime();
    recordedAtLast = recorded;
  }

  /** The status must be newer than the heartbeat, or a stream opened in between would go unread. */
  boolean hasCounted() {
    return isLastCurrent() && witnesses.isOver() && log.statusAskedAt() - lastAt > 0;
  }

  /** What the last attempt lacked, if it had all that this leader has to show itself. */
  List<Reason> owed() {
    return owed;
  }

  /** The ending, if the audit has got this far and that settles it. */
  Optional<Ending> attempt(Progress progress) {
    witnesses.call(recorded() != OPEN);
    LogStatus status = log.status();
    owed = List.of();
    if (!keeper.facts().clean()
        || !hasCounted()
        || progress.window() < last
        || !status.disputes().isEmpty()) {
      return Optional.empty();
    }
    List<Reason> gaps = gaps(status.counts(), progress.join().transfers());
    gaps.forEach(keeper::ruleOutPass);
    // This runs in every tick, and only a witness that turns up later needs the settlements.
    Facts proof = Facts.of(new Proof(progress.position(), status.ends(), Settlements.NONE));
    owed = Owed.undone(keeper.judge().setting(), keeper.all().learn(proof).facts());
    if (gaps.isEmpty() && !(owed.isEmpty() && auditors.isOver(last))) {
      return Optional.empty();
    }
    keeper.learn(Facts.of(Proof.of(progress.position(), status.ends(), status.unheard())));
    return Optional.of(Ending.of(List.of(), gaps, true));
  }

  private List<Reason> gaps(Counts counts, long verified) {
    List<Reason> gaps = new ArrayList<>();
    if (counts.unknown() > 0) {
      gaps.add(
          new Reason(
              ReasonCode.UNKNOWN_OUTCOMES, counts.unknown() + " outcomes could not be settled."));
    }
    if (counts.committed() != verified) {
      gaps.add(
          new Reason(
              ReasonCode.RECORDS_LOST,
              "The log counts %d committed transfers, and the audit verified %d."
                  .formatted(counts.committed(), verified)));
    }
    long rate = spec.rate() == 0 ? LEAST_RATE_AT_MAX : spec.rate();
    long millis = Math.max(spec.duration().toMillis(), keeper.facts().clock().loadMillis());
    double needed = Math.max(1, spec.minLoad() * rate * millis / 1000);
    if (counts.committed() < needed) {
      gaps.add(
          new Reason(
              ReasonCode.TOO_LITTLE_LOAD,
              String.format(
                  Locale.ROOT,
                  "%,d transfers committed, and a pass needs %,.0f. All of them were verified. %s",
                  counts.committed(),
                  Math.ceil(needed),
                  keeper.view().gauges().pace().advice(witnesses.holdup()))));
    }
    gaps.addAll(keeper.facts().part(Exercise.NONE).shortfall(counts.committed()));
    return gaps;
  }
}
