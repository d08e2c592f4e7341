package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** Turns a signal into an orderly end, with the run's own exit status rather than the JVM's. */
final class Interrupt implements AutoCloseable {
  static final Reason REASON = new Reason(ReasonCode.INTERRUPTED, "The run was interrupted.");

  private static final Duration TO_WIND_DOWN = Duration.ofSeconds(10);

  private final CountDownLatch signalled = new CountDownLatch(1);
  private final CountDownLatch finished = new CountDownLatch(1);
  private final Thread hook;
  private volatile long signalledAt;

  /**
   * Starts to listen.
   *
   * @param mustWait is asked if the end takes long: whether to wait on, as the run has more to undo
   *     than its reaper would
   * @param finish writes the last report, unless that is done, and gives the exit status
   */
  Interrupt(BooleanSupplier mustWait, IntSupplier finish) {
    hook =
        new Thread(
            () -> {
              int status = 3;
              try {
                signalledAt = System.nanoTime();
                signalled.countDown();
                if (!await(finished, TO_WIND_DOWN) && mustWait.getAsBoolean()) {
                  await(finished, Duration.ofNanos(Long.MAX_VALUE));
                }
                status = finish.getAsInt();
              } finally {
                Runtime.getRuntime().halt(status);
              }
            });
    Runtime.getRuntime().addShutdownHook(hook);
  }

  boolean happened() {
    return signalled.getCount() == 0;
  }

  boolean isOlderThan(Duration time) {
    return happened() && System.nanoTime() - signalledAt > time.toNanos();
  }

  /** Sleeps for this long, or until the signal. */
  void sleep(Duration time) {
    await(signalled, time);
  }

  @Override
  public void close() {
    finished.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shuttingDown) {
      // The hook is running, and ends the process.
    }
  }

  private static boolean await(CountDownLatch latch, Duration limit) {
    try {
      return latch.await(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts the launcher's threads", e);
    }
  }
}
