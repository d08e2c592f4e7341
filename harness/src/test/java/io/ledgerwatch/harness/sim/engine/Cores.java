package io.ledgerwatch.harness.sim.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A machine's cores. Work that wants them takes turns, as threads do. */
public final class Cores {
  private static final long TURN_NANOS = 3 * World.MILLISECOND;

  private record Work(long nanos, CompletableFuture<Void> done) {}

  private final World world;
  private final Queue<Work> waiting = new ArrayDeque<>();
  private int idle;

  public Cores(World world, int count) {
    this.world = world;
    idle = count;
  }

  /** Completes when a thread has had this much time on a core. */
  public CompletableFuture<Void> spend(long nanos) {
    Work work = new Work(nanos, new CompletableFuture<>());
    waiting.add(work);
    hand();
    return work.done;
  }

  private void hand() {
    while (idle > 0 && !waiting.isEmpty()) {
      idle--;
      Work work = waiting.remove();
      long turn = Math.min(TURN_NANOS, work.nanos);
      world.after(turn, () -> endTurn(new Work(work.nanos - turn, work.done)));
    }
  }

  private void endTurn(Work rest) {
    idle++;
    if (rest.nanos > 0) {
      waiting.add(rest);
    } else {
      rest.done.complete(null);
    }
    hand();
  }
}
