package io.ledgerwatch.harness.search;

import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a look, one at a time, with a pause that grows with its cost. */
public final class Looks {
  private static final long PAUSE_NANOS = Duration.ofMillis(700).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(4).toNanos();

  /** The close waits for no more looks than these. */
  private static final int MOST_OWED = 6;

  private final Loop loop;
  private boolean busy;
  private Object counting = false;
  private int ended;

  public Looks(Loop loop) {
    this.loop = loop;
  }

  /** Starts a look if one is due. The count of looks begins anew when {@code counts} changes. */
  public void start(Object counts, Supplier<CompletableFuture<?>> look) {
    ended = counts.equals(counting) ? ended : 0;
    counting = counts;
    if (busy) {
      return;
    }
    busy = true;
    long startedAt = loop.nanoTime();
    loop.when(
        look.get(),
        (done, failure) -> {
          Futures.crashOn(failure);
          ended++;
          long pause = Math.min(LONGEST_PAUSE_NANOS, 4 * (loop.nanoTime() - startedAt));
          loop.schedule(Duration.ofNanos(Math.max(PAUSE_NANOS, pause)), () -> busy = false);
        });
  }

  public boolean isOwed(BooleanSupplier answered) {
    return ended < MOST_OWED && !answered.getAsBoolean();
  }
}
