package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.refstore.raft.RaftMember;
import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One commit node: it takes clients' calls while it leads, and always serves the feed. */
public final class CommitNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitNode.class);

  /** Commits stall when this much of the log waits for a storage node. */
  private static final long LOG_BUDGET_BYTES = 4L << 30;

  /** Room for two million writes, in 16 MB. With eight groups or more there is 16 times that. */
  private static final int RECENT_BUCKET_BITS = 19;

  /** How soon a carrier starts work once it is elected. */
  private static final Duration CARRIER_TICK = Duration.ofMillis(25);

  private final RefStoreLayout layout;
  private final Network network;
  private final int group;
  private final long logBudgetBytes;
  private final Planted planted;
  private final RaftMember<CommitLog> member;
  private final FeedServer feed;
  private final ThreadLoop loop = new ThreadLoop("sequencer");
  private final Helpers helpers;
  private final Backlog backlog = new Backlog();
  private @Nullable Tenure tenure;

  public CommitNode(RefStoreLayout layout, Network network, Path dataDir, Path plantedFile) {
    this(layout, network, dataDir, plantedFile, LOG_BUDGET_BYTES);
  }

  CommitNode(
      RefStoreLayout layout, Network network, Path dataDir, Path plantedFile, long logBudgetBytes) {
    this.layout = layout;
    this.network = network;
    group = RefStoreLayout.commitGroupOf(network.self());
    this.logBudgetBytes = logBudgetBytes;
    helpers = new Helpers(layout);
    Planted strikes = new Planted(plantedFile, network, layout.mode());
    planted = strikes;
    member =
        new RaftMember<>(
            network,
            RefStoreLayout.commitNodes(group),
            dataDir,
            onFailure -> new CommitLog(strikes, onFailure));
    feed = new FeedServer(network, member, layout.storageNodes());
    network.serve(CommitCalls.COMMIT, (caller, body) -> commit(body));
    if (group == 1) {
      network.serve(CommitCalls.APPEND, (caller, body) -> append(Chunk.read(body).decode()));
      network.serve(CommitCalls.RESOLVE, (caller, body) -> resolve(Outline.read(body)));
      network.serve(
          CommitCalls.BARRIER,
          (caller, body) -> asLeader(0, (leader, reply) -> leader.commit(Request.barrier(reply))));
    } else {
      loop.every(CARRIER_TICK, this::tick);
    }
    network.serve(
        CommitCalls.READY,
        (caller, body) -> asLeader(0, (leader, reply) -> reply.complete(new Out(0))));
    network.serve(
        CommitCalls.TERM,
        (caller, body) -> CompletableFuture.completedFuture(new Out().unsigned(server().term())));
  }

  @Override
  public void close() {
    feed.close();
    member.close();
    loop.close();
    helpers.close();
    planted.close();
  }

  /** Batches that are under way together have no order, so a small one may overtake a large one. */
  private CompletableFuture<Out> commit(In body) {
    int bytes = body.remaining();
    return CompletableFuture.supplyAsync(
            () -> commit(body, bytes), decoding -> helpers.decode(bytes, decoding))
        .thenCompose(reply -> reply);
  }

  private CompletableFuture<Out> commit(In body, int bytes) {
    Transactions batch = CommitCalls.transactions(body);
    if (bytes > CommitCalls.MAX_REQUEST_BYTES) {
      LOG.warn(
          "Refusing a batch of {} bytes; the limit is {}", bytes, CommitCalls.MAX_REQUEST_BYTES);
      return CompletableFuture.completedFuture(
          CommitCalls.encode(CommitCalls.refused(batch.size())));
    }
    Surveyed surveyed = new Surveyed(batch);
    return asLeader(
        bytes,
        (leader, reply) -> leader.commit(new Request(surveyed, bytes, Map.of(), false, reply)));
  }

  private CompletableFuture<Out> append(CommitEntry entry) {
    return asLeader(0, (leader, reply) -> ((Sequencer) leader).append(entry, reply));
  }

  private CompletableFuture<Out> resolve(Outline outline) {
    return asLeader(0, (leader, reply) -> ((Sequencer) leader).resolve(outline, reply));
  }

  private void tick() {
    Optional.ofNullable(member.server()).map(this::leader).ifPresent(Tenure::drain);
  }

  private RatisServer<CommitLog> server() {
    RatisServer<CommitLog> server = member.server();
    if (server == null) {
      throw Tenure.notLeader();
    }
    return server;
  }

  /** Hands a call to the leader, or refuses it untouched. */
  private CompletableFuture<Out> asLeader(
      int bytes, BiConsumer<Tenure, CompletableFuture<Out>> work) {
    RatisServer<CommitLog> server = server();
    if (server.machine().retainedBytes() > logBudgetBytes) {
      throw CallException.refusal(CommitCalls.BUSY, "the log is waiting for a storage node");
    }
    CompletableFuture<Out> reply = backlog.admit(bytes);
    loop.execute(
        () -> {
          Tenure leader = leader(server);
          if (leader == null) {
            reply.completeExceptionally(Tenure.notLeader());
          } else {
            work.accept(leader, reply);
          }
        });
    return reply;
  }

  private @Nullable Tenure leader(RatisServer<CommitLog> server) {
    CommitLog.Mark applied = server.machine().applied();
    long term = applied.entry().getTerm();
    if (!server.leadsIn(term)) {
      return null;
    }
    if (tenure == null || !tenure.isFor(server, term)) {
      LOG.info("Leading in term {}, after version {}", term, applied.state().version());
      tenure =
          group == 1
              ? sequencer(server, term, applied.state())
              : new Carrier(
                  loop,
                  server,
                  term,
                  layout,
                  group,
                  new Router(network, RefStoreLayout.COMMIT_NODES));
    }
    return tenure.leads() ? tenure : null;
  }

  private Sequencer sequencer(RatisServer<CommitLog> server, long term, LogState state) {
    RecentWrites recent =
        new RecentWrites(
            RECENT_BUCKET_BITS + (layout.commitGroups() < 8 ? layout.commitGroups() / 3 : 4));
    Resolver resolver =
        new Resolver(
            term, state, recent, layout.mode(), Clock.systemUTC(), ShardSplitter.in(layout));
    Sequencer sequencer =
        new Sequencer(
            loop, server, resolver, helpers, planted, layout, new CommitClient(layout, network));
    if (layout.mode().timestamps()) {
      sequencer.followClock();
    }
    return sequencer;
  }
}
