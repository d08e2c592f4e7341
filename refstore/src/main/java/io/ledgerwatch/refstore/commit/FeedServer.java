package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.raft.RaftMember;
import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A commit node's side of the feed: it answers pulls, and trims what no storage node needs. */
final class FeedServer implements AutoCloseable {
  private static final int UNAVAILABLE = 0;

  private final RaftMember<CommitLog> member;
  private final Map<String, Long> checkpoints = new ConcurrentHashMap<>();
  private final ThreadLoop disk = new ThreadLoop("feed-disk");

  /** Whoever has a read from the disk waiting. One each bounds the queue. */
  private final Set<String> readers = ConcurrentHashMap.newKeySet();

  FeedServer(Network network, RaftMember<CommitLog> member, List<String> storageNodes) {
    this.member = member;
    storageNodes.forEach(node -> checkpoints.put(node, 0L));
    network.serve(FeedCalls.PULL, (caller, body) -> pull(caller, FeedCalls.Pull.read(body)));
    network.serve(
        FeedCalls.RETAIN,
        (caller, body) -> {
          checkpoints.replace(caller, body.unsigned());
          return CompletableFuture.completedFuture(new Out(0));
        });
    disk.every(Duration.ofSeconds(1), this::trim);
  }

  @Override
  public void close() {
    disk.close();
  }

  private CompletableFuture<Out> pull(String caller, FeedCalls.Pull pull) {
    long after = pull.after();
    RatisServer<CommitLog> server = member.server();
    if (server == null) {
      throw CallException.refusal(FeedCalls.NOT_LEADER, "the log is not open");
    }
    CommitLog.Mark applied = server.machine().applied();
    if (pull.leaderOnly() && !server.leadsIn(applied.entry().getTerm())) {
      throw CallException.refusal(FeedCalls.NOT_LEADER, "it does not lead");
    }
    if (server.machine().buffer().holds(after + 1)) {
      return server.machine().buffer().pull(pull);
    }
    if (!readers.add(caller)) {
      throw CallException.refusal(UNAVAILABLE, "the last pull is still being read");
    }
    return CompletableFuture.supplyAsync(() -> read(server, caller, pull), disk);
  }

  private Out read(RatisServer<CommitLog> server, String caller, FeedCalls.Pull pull) {
    long after = pull.after();
    long end = server.machine().applied().state().version();
    List<Chunk> chunks;
    try {
      chunks = server.machine().read(server.log(), after);
    } catch (IOException | RuntimeException e) {
      throw CallException.refusal(UNAVAILABLE, "the log cannot be read: " + e);
    } finally {
      readers.remove(caller);
    }
    if (chunks.isEmpty()) {
      throw CallException.refusal(FeedCalls.TRIMMED, "version " + (after + 1) + " is trimmed");
    }
    return new FeedCalls.Pulled(chunks, chunks.get(chunks.size() - 1).last() < end)
        .encode(pull.shards());
  }

  private void trim() {
    RatisServer<CommitLog> server = member.server();
    if (server != null && server.machine().allowTrim(Collections.min(checkpoints.values()))) {
      server.snapshot();
    }
  }
}
