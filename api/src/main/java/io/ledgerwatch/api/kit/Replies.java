package io.ledgerwatch.api.kit;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Waits for a client's reply, in place of the client's own deadline. A process that wakes from a
 * pause runs its timers before it reads its sockets, so a deadline would throw away a reply that is
 * waiting there, and that may be the only record of what the store said.
 */
public final class Replies {
  private static final Duration TURN = Duration.ofMillis(100);
  private static final int TURNS_AFTER_A_PAUSE = 10;

  private Replies() {}

  /** Waits for about this much time in which this process runs, and then cancels the call. */
  public static <T> T await(Future<T> reply, Duration limit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      boolean extended = false;
      for (long turns = limit.dividedBy(TURN); ; turns--) {
        long start = System.nanoTime();
        try {
          return reply.get(TURN.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          boolean paused = System.nanoTime() - start > 3 * TURN.toNanos();
          if (paused && !extended && turns < TURNS_AFTER_A_PAUSE) {
            turns = TURNS_AFTER_A_PAUSE;
            extended = true;
          }
          if (turns <= 1) {
            throw e;
          }
        }
      }
    } finally {
      reply.cancel(false);
    }
  }
}
