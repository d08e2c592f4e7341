package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.wire.Loop;
import java.time.Duration;

/** The age of the run's clock as a leader last told it, and how long ago that was true. */
final class HeardClock {
  /** An update that lags by more has waited out a pause, of its sender or of this node. */
  private static final long LATE_MILLIS = 1000;

  private final Loop loop;
  private long term = -1;
  private long ageMillis;
  private long heardAt;

  HeardClock(Loop loop) {
    this.loop = loop;
  }

  void hear(long age, long ofTerm) {
    if (ofTerm != term || ageMillis + millisSince() - age < LATE_MILLIS) {
      term = ofTerm;
      ageMillis = age;
      heardAt = loop.nanoTime();
    }
  }

  long ageMillis() {
    return ageMillis;
  }

  long millisSince() {
    return term < 0 ? 0 : Duration.ofNanos(loop.nanoTime() - heardAt).toMillis();
  }
}
