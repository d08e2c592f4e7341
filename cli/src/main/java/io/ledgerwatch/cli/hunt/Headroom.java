package io.ledgerwatch.cli.hunt;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * How many runs a campaign may have under way. What a run takes depends on its store, its
 * ingredients and the machine, so it is measured. Each run that ends can change the number by one,
 * which also spreads out the costly first starts. See journal/warm-seeds.md. Thread-safe.
 */
public final class Headroom {
  /** Another run is added only if the cores would then be no busier than this, on average. */
  private static final double AIM = 0.90;

  /** Above this, a run that ends is not replaced. */
  private static final double TOO_BUSY = 0.94;

  private final int least;
  private final int most;
  private final DoubleSupplier busySeconds;
  private final LongSupplier nanoTime;
  private int allowed;
  private int underWay;
  private double runSeconds;
  private long countedAt;

  /** The counters at a run's start. */
  record Start(double busySeconds, double runSeconds) {}

  /**
   * Begins with the least.
   *
   * @param busySeconds grows by one in each second in which all cores are busy
   */
  Headroom(int least, int most, DoubleSupplier busySeconds, LongSupplier nanoTime) {
    this.least = least;
    this.most = most;
    this.busySeconds = busySeconds;
    this.nanoTime = nanoTime;
    allowed = least;
  }

  int most() {
    return most;
  }

  synchronized int allowed() {
    return allowed;
  }

  /** Waits until there is room for a run. The caller must {@link #leave} afterwards. */
  synchronized Start enter() throws InterruptedException {
    while (underWay >= allowed) {
      wait();
    }
    Start start = now();
    underWay++;
    return start;
  }

  /** Judges by the machine's load during a run that has just ended. */
  synchronized void ran(Start start) {
    Start end = now();
    double shareOfARun =
        (end.busySeconds - start.busySeconds) / (end.runSeconds - start.runSeconds);
    if (shareOfARun * (allowed + 1) <= AIM) {
      allowed = Math.min(most, allowed + 1);
    } else if (shareOfARun * allowed > TOO_BUSY) {
      allowed = Math.max(least, allowed - 1);
    }
  }

  synchronized void leave() {
    count();
    underWay--;
    notifyAll();
  }

  private Start now() {
    count();
    return new Start(busySeconds.getAsDouble(), runSeconds);
  }

  private void count() {
    long now = nanoTime.getAsLong();
    runSeconds += underWay * (now - countedAt) / 1e9;
    countedAt = now;
  }
}
