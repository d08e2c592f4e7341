package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.wire.Out;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A client's batch at the leader.
 *
 * @param losses by transaction, what the {@code lost-replies} control makes go missing
 * @param barrier whether it is told its version in the log, and not its position
 */
record Request(
    Surveyed surveyed,
    int bytes,
    Map<Integer, LostReplies.Loss> losses,
    boolean barrier,
    CompletableFuture<Out> reply) {

  Request(
      Transactions batch,
      int bytes,
      Map<Integer, LostReplies.Loss> losses,
      CompletableFuture<Out> reply) {
    this(new Surveyed(batch), bytes, losses, false, reply);
  }

  /**
   * A transaction with no writes. Once it commits, it is above all that was acknowledged before.
   */
  static Request barrier(CompletableFuture<Out> reply) {
    Transactions empty = new Transactions(0);
    empty.end();
    return new Request(new Surveyed(empty), 0, Map.of(), true, reply);
  }

  Transactions batch() {
    return surveyed.batch();
  }

  void answer(Commits commits) {
    reply.complete(CommitCalls.encode(commits));
  }

  boolean loses(int transaction, LostReplies.Loss loss) {
    return !losses.isEmpty() && losses.get(transaction) == loss;
  }
}
