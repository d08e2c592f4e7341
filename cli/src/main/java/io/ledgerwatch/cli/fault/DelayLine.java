package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Passes bytes on late, in order, and at the rate at which they come. One thread writes to it. */
final class DelayLine implements AutoCloseable {
  private static final int MAX_HELD = 4096;

  private final OutputStream out;
  private final Semaphore room = new Semaphore(MAX_HELD);
  private final ExecutorService later = Executors.newSingleThreadExecutor(Threads.daemons("delay"));
  private volatile boolean broken;

  DelayLine(OutputStream out) {
    this.out = out;
  }

  void write(byte[] buffer, int length, long delayMillis) throws IOException, InterruptedException {
    if (broken) {
      throw new IOException("the other end hung up");
    }
    if (delayMillis == 0 && room.availablePermits() == MAX_HELD) {
      out.write(buffer, 0, length);
      return;
    }
    byte[] bytes = Arrays.copyOf(buffer, length);
    long due = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    room.acquire();
    later.execute(
        () -> {
          try {
            TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
            out.write(bytes);
          } catch (IOException | InterruptedException e) {
            broken = true;
          } finally {
            room.release();
          }
        });
  }

  /** What was sent before the sender hung up still arrives. */
  @Override
  public void close() {
    later.shutdown();
    Shell.await(later::isTerminated, System.nanoTime() + TimeUnit.MINUTES.toNanos(2));
  }
}
