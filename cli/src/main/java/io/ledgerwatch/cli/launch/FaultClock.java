package io.ledgerwatch.cli.launch;

import io.ledgerwatch.harness.time.RunTime;
import java.util.function.LongSupplier;

/** The time by which a launcher dates its faults: the run's, as for pauses and outages. */
final class FaultClock {
  private final RunTime time;
  private long deadMillis;
  private long missedMillis;

  FaultClock(LongSupplier nanoTime) {
    time = new RunTime(nanoTime);
  }

  /** Takes a leader's word of the time, and of the part of it that no node lived through. */
  void hear(long elapsedMillis, long dead) {
    long leap = elapsedMillis - Math.max(0, time.now());
    missedMillis += Math.max(0, Math.min(leap, dead - deadMillis));
    deadMillis = Math.max(deadMillis, dead);
    time.hear(elapsedMillis);
  }

  boolean isSet() {
    return time.now() != RunTime.UNKNOWN;
  }

  long now() {
    return time.now();
  }

  /** The dead time that this launcher did not live through either. */
  long missedMillis() {
    return missedMillis;
  }
}
