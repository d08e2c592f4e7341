package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Tenth;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Tenths;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What a worker node has seen that the lead auditor asks about. */
final class WorkerHealth {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** A store that keeps every read waiting for this long is as good as out of reach. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long ASLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Between orders that are further apart, this node may have been cut off. */
  private static final long UNLED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each status repeats so many, since statuses get lost, and so do leaders. */
  private static final int SPANS_TOLD = 8;

  /** An acknowledgement that came between two moments of this process's clock. */
  private record Answer(long earliest, long latest) {}

  private final Loop loop;
  private final RunTime time;
  private final StoreWait wait = new StoreWait();
  private final Tenths tenths = new Tenths();
  private final Histogram waitMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final List<Answer> undated = new ArrayList<>();
  private RunState.Waits waits = RunState.Waits.NONE;
  private long answeredAt;
  private long awakeAt;
  private long wokeAt;
  private long orderedSince;
  private long orderedAt;
  private Effort effort = Effort.NONE;

  WorkerHealth(Loop loop) {
    this.loop = loop;
    answeredAt = loop.nanoTime() - MAX_SILENCE_NANOS;
    awakeAt = loop.nanoTime();
    wokeAt = awakeAt;
    orderedAt = awakeAt - UNLED_NANOS;
    orderedSince = orderedAt;
    time = new RunTime(loop::nanoTime);
  }

  /** Takes the run's time from an order. Only a leader that reaches the store gives orders. */
  void ordered(long runMillis) {
    time.hear(runMillis);
    long now = loop.nanoTime();
    orderedSince = now - orderedAt > UNLED_NANOS ? now : orderedSince;
    orderedAt = now;
    dateAnswers();
  }

  /** Notes that the workers carry load now. */
  void running() {
    note(Effort.offered(time.now()));
  }

  /** Notes, at each tick, whether the store is being asked for something that a commit needs. */
  void tick(boolean asking) {
    if (!wait.isTheStores(asking, loop.nanoTime())) {
      return;
    }
    note(Effort.triedAlone(time.at(wait.since()), time.now()));
    long from = wait.since() - orderedSince > 0 ? wait.since() : orderedSince;
    if (orderedAt - from > 0) {
      note(Effort.tried(time.at(from), time.at(orderedAt)));
    }
  }

  void askedInVain() {
    wait.inVain();
  }

  void refused() {
    wait.refused();
  }

  /** Takes the end of each read before a commit, with its failure if it had one. */
  void read(@Nullable Throwable failure) {
    wait.withheld(StoreException.is(StoreException.Kind.WITHHELD, failure));
  }

  /** Notes that this process runs. Call it often. */
  void awake() {
    long now = loop.nanoTime();
    wokeAt = now - awakeAt > ASLEEP_NANOS ? now : wokeAt;
    awakeAt = now;
  }

  void sent(int transfers) {
    tenths.sent(time.now(), transfers);
  }

  /** Notes what the store took to answer, or to fail to, unless this process slept meanwhile. */
  void answered(long sentAt, int transfers, long answerAt) {
    awake();
    if (sentAt - wokeAt >= 0) {
      tenths.answered(time.at(sentAt), transfers, TimeUnit.NANOSECONDS.toMicros(answerAt - sentAt));
    }
  }

  /** Notes word of commits of the load, whose transfers were not sent before that moment. */
  void committed(long sentAt) {
    note(Effort.committed(time.at(sentAt), time.now()));
  }

  /** Dates the commits among some answers, and the run's own refusals. Either ends an outage. */
  void acknowledged(long sentAt, Commits answers, long answerAt) {
    awake();
    boolean slept = sentAt - wokeAt < 0;
    // One that timed out has held up word of the others.
    boolean heldUp =
        IntStream.range(0, answers.size())
            .anyMatch(t -> answers.status(t) == Commits.Status.UNKNOWN);
    long noted = Long.MIN_VALUE;
    long tenthOfAll = time.at(answerAt) / Tenth.MILLIS;
    for (int t = 0; t < answers.size(); t++) {
      if (answers.status(t).isCommitted() || answers.wasConfined(t)) {
        OptionalLong own = answers.heardAt(t);
        long heard = own.orElse(answerAt);
        long tenth = own.isEmpty() ? tenthOfAll : time.at(heard) / Tenth.MILLIS;
        if (tenth != noted) {
          noted = tenth;
          boolean late = slept || (heldUp && own.isEmpty());
          undated.add(new Answer(late ? sentAt : heard, heard));
        }
      }
    }
    dateAnswers();
  }

  /** A restarted node's first word of the time may be old, and would date these in an outage. */
  private void dateAnswers() {
    if (time.isSettled()) {
      undated.forEach(one -> note(Effort.acknowledged(time.at(one.earliest), time.at(one.latest))));
      undated.clear();
    }
  }

  /**
   * Notes that a transfer with no reply has turned out to be committed. The store has not
   * acknowledged it, so it ends neither an outage nor this node's wait.
   */
  void settled(long drawnAt) {
    committed(drawnAt);
    tenths.committed(time.now(), 1);
  }

  /** Counts acknowledged commits, of the load or not. */
  void count(int transfers) {
    wait.committed();
    tenths.committed(time.now(), transfers);
  }

  String takeTenths() {
    return tenths.take();
  }

  Effort effort() {
    return effort;
  }

  private void note(Effort more) {
    effort = effort.plus(more).latest(SPANS_TOLD);
  }

  void waited(long nanos, int transfers) {
    if (transfers > 0) {
      waitMicros.recordValueWithCount(TimeUnit.NANOSECONDS.toMicros(nanos), transfers);
    }
  }

  /** Ends one period of waits, which is then the one reported. */
  void endPeriod() {
    waits =
        new RunState.Waits(
            waitMicros.getValueAtPercentile(50),
            waitMicros.getValueAtPercentile(99),
            waitMicros.getMaxValue());
    waitMicros.reset();
  }

  void storeAnswered() {
    answeredAt = loop.nanoTime();
  }

  long storeSilentNanos() {
    return loop.nanoTime() - answeredAt;
  }

  boolean reachesStore() {
    return storeSilentNanos() < MAX_SILENCE_NANOS;
  }

  RunState.Waits waits() {
    return waits;
  }
}
