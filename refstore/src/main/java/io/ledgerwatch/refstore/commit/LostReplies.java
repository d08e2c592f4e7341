package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The {@code lost-replies} control, which acts like a proxy that times out. A few transactions of
 * several writes are answered "unknown". Half of them were tried; the others are lost on the way,
 * and most of those arrive a little later, when their client may be fencing them.
 */
final class LostReplies {
  private static final int LOSSES_PER_SECOND = 150;
  private static final long NANOS_PER_LOSS = Duration.ofSeconds(1).toNanos() / LOSSES_PER_SECOND;
  private static final int MOST_LOST_ONE_IN = 4;
  private static final int LATEST_MILLIS = 200;

  /** What goes missing. */
  enum Loss {
    REQUEST,
    REPLY
  }

  private final Loop loop;
  private final SplittableRandom random;
  private final Consumer<Request> lateArrivals;
  private long endsAt;
  private long nextLossAt;

  LostReplies(Loop loop, long seed, Consumer<Request> lateArrivals) {
    this.loop = loop;
    this.random = new SplittableRandom(seed);
    this.lateArrivals = lateArrivals;
    this.endsAt = loop.nanoTime();
  }

  boolean isOn() {
    return loop.nanoTime() - endsAt < 0;
  }

  /** The request with its losses chosen. */
  Request thin(Request request, Switches switches) {
    long now = loop.nanoTime();
    if (!request.losses().isEmpty() || (now - endsAt >= 0 && !begin(switches, now))) {
      return request;
    }
    Transactions batch = request.batch();
    Map<Integer, Loss> losses = new HashMap<>();
    for (int t = 0; t < batch.size() && now - nextLossAt >= 0; t++) {
      if (batch.endWrite(t) - batch.firstWrite(t) > 1 && random.nextInt(MOST_LOST_ONE_IN) == 0) {
        nextLossAt += NANOS_PER_LOSS;
        Loss loss = random.nextBoolean() ? Loss.REPLY : Loss.REQUEST;
        losses.put(t, loss);
        if (loss == Loss.REQUEST && random.nextInt(4) > 0) {
          deliverLate(batch, t);
        }
      }
    }
    return new Request(
        request.surveyed(), request.bytes(), losses, request.barrier(), request.reply());
  }

  private boolean begin(Switches switches, long now) {
    for (Switches.Order order : switches.orders()) {
      if (order.bug() == Bug.LOST_REPLIES) {
        switches.strike(order, 0);
        endsAt = now + order.length().toNanos();
        nextLossAt = now;
        return true;
      }
    }
    return false;
  }

  private void deliverLate(Transactions batch, int transaction) {
    Transactions alone = new Transactions(4);
    CommitCalls.copy(batch, transaction, alone);
    int bytes = CommitCalls.encode(alone).size();
    Request late = new Request(alone, bytes, Map.of(0, Loss.REPLY), new CompletableFuture<>());
    loop.schedule(
        Duration.ofMillis(random.nextInt(LATEST_MILLIS)), () -> lateArrivals.accept(late));
  }
}
