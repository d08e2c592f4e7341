package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes to the commit tier. Thread-safe. */
public final class CommitClient {
  private static final Duration TERM_TIMEOUT = Duration.ofMillis(500);

  private final Network network;
  private final Router router;

  /** The groups that take transactions: all but the first, if there are others. */
  private final List<Router> takers;

  private final Takers turns;

  public CommitClient(RefStoreLayout layout, Network network) {
    this.network = network;
    router = new Router(network, RefStoreLayout.COMMIT_NODES);
    takers =
        layout.commitGroups() == 1
            ? List.of(router)
            : IntStream.rangeClosed(2, layout.commitGroups())
                .mapToObj(group -> new Router(network, RefStoreLayout.commitNodes(group)))
                .toList();
    turns = new Takers(takers.size(), network.self().hashCode());
  }

  /** Tries each transaction at most once. The future never fails. */
  public CompletableFuture<Commits> commit(Transactions batch) {
    long sentAt = System.nanoTime();
    int group = turns.next(sentAt);
    return commit(takers.get(group), batch)
        .whenComplete((answers, never) -> turns.answered(group, sentAt, System.nanoTime()));
  }

  /** The same, through any nodes that answer as the leader does. */
  public static CompletableFuture<Commits> commit(Router router, Transactions batch) {
    int size = batch.size();
    return router
        .call(CommitCalls.COMMIT, CommitCalls.encode(batch))
        .thenApply(reply -> CommitCalls.commits(reply, size))
        .exceptionally(
            failure ->
                CallException.of(failure).kind() == CallException.Kind.NOT_DELIVERED
                    ? CommitCalls.refused(size)
                    : new Commits(size));
  }

  /** A version of the log that is above every commit acknowledged so far. */
  public CompletableFuture<Long> barrier() {
    return router
        .call(CommitCalls.BARRIER, new Out(0))
        .handle(
            (reply, failure) -> {
              long version = failure == null ? CommitCalls.commits(reply, 1).version(0) : 0;
              if (version == 0) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE,
                    "no leader confirmed the end of the log",
                    failure);
              }
              return version;
            });
  }

  /**
   * The highest Raft term among the first majority to answer, and so at least that of every commit
   * so far. It needs no leader, and is empty if no majority answers.
   */
  public CompletableFuture<OptionalLong> term() {
    CompletableFuture<OptionalLong> term = new CompletableFuture<>();
    Queue<Long> told = new ConcurrentLinkedQueue<>();
    Consumer<In> count =
        reply -> {
          told.add(reply.unsigned());
          if (told.size() > RefStoreLayout.COMMIT_NODES.size() / 2) {
            term.complete(told.stream().mapToLong(one -> one).max());
          }
        };
    CompletableFuture.allOf(
            RefStoreLayout.COMMIT_NODES.stream()
                .map(
                    node ->
                        network
                            .call(node, CommitCalls.TERM, new Out(0), TERM_TIMEOUT)
                            .thenAccept(count))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((all, failure) -> term.complete(OptionalLong.empty()));
    return term;
  }

  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return append(new CommitEntry.Fill(range, value));
  }

  public CompletableFuture<Void> arm(Arming arming) {
    return append(new CommitEntry.Arm(arming));
  }

  private CompletableFuture<Void> append(CommitEntry entry) {
    Out body = new Out();
    Chunk.encode(0, entry).write(body);
    return router
        .call(CommitCalls.APPEND, body)
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw StoreException.of(failure);
              }
              return null;
            });
  }
}
