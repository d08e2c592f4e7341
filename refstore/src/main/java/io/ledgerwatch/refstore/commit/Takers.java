package io.ledgerwatch.refstore.commit;

import java.time.Duration;

/**
 * Chooses the commit group for a client's next batch. Groups take turns, but one that answers much
 * later than the next loses its turn. Otherwise all that clients have in flight would gather at the
 * slowest leader, which would set the pace of all. Thread-safe.
 */
final class Takers {
  /** A group loses its turn if it takes this many times as long as the next. */
  private static final double SLOWER = 1.3;

  /** A group that is passed over is tried again after this time. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final long[] tookNanos;
  private final long[] heardAt;
  private int turn;

  Takers(int groups, int firstTurn) {
    tookNanos = new long[groups];
    heardAt = new long[groups];
    turn = Math.floorMod(firstTurn, groups);
  }

  /** The index of a group. */
  synchronized int next(long now) {
    int group = take();
    boolean slow = tookNanos[turn] > 0 && tookNanos[group] > SLOWER * tookNanos[turn];
    return slow && now - heardAt[group] < MEMORY_NANOS ? take() : group;
  }

  synchronized void answered(int group, long sentAt, long now) {
    long took = now - sentAt;
    tookNanos[group] = tookNanos[group] == 0 ? took : (tookNanos[group] + took) / 2;
    heardAt[group] = now;
  }

  private int take() {
    int group = turn;
    turn = (turn + 1) % tookNanos.length;
    return group;
  }
}
