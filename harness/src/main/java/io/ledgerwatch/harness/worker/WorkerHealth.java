package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Spans;
import io.ledgerwatch.wire.Loop;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** What a worker node has seen that the lead auditor asks about. */
final class WorkerHealth {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** A store that keeps every read waiting for this long is as good as out of reach. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each status repeats so many, since statuses get lost, and so do leaders. */
  private static final int SPANS_TOLD = 8;

  private final Loop loop;
  private final RunTime time;
  private final Histogram waitMicros = new Histogram(SIGNIFICANT_DIGITS);
  private RunState.Waits waits = RunState.Waits.NONE;
  private long answeredAt;
  private Effort effort = Effort.NONE;

  WorkerHealth(Loop loop) {
    this.loop = loop;
    answeredAt = loop.nanoTime() - MAX_SILENCE_NANOS;
    time = new RunTime(loop::nanoTime);
  }

  void hearTime(long runMillis) {
    time.hear(runMillis);
  }

  /** Notes that the workers carry load now. */
  void running() {
    long now = time.now();
    note(new Effort(Spans.NONE, Spans.of(now, now)));
  }

  /** Notes word of a commit, whose transfer was not sent before that moment. */
  void committed(long sentAt) {
    note(new Effort(Spans.of(time.at(sentAt), time.now()), Spans.NONE));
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
