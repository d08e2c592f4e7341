package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls by which a storage node follows the commit log. */
public final class FeedCalls {
  public static final Method PULL = new Method("feed.pull");
  public static final Method RETAIN = new Method("feed.retain");

  /** Refusal: this source no longer has the version after the one asked for. Another may. */
  public static final int TRIMMED = 1;

  /** Refusal: this commit node does not lead, so another has new entries sooner. */
  public static final int NOT_LEADER = 2;

  /** The longest that a source holds a pull for which it has nothing. */
  public static final Duration POLL = Duration.ofMillis(300);

  /** A reply ends with the first chunk that takes it past this size. */
  public static final int REPLY_BYTES = 2 << 20;

  /** A pull with no answer after this long is made again, though its answer is still taken. */
  public static final Duration OVERDUE = POLL.plusMillis(700);

  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private FeedCalls() {}

  /**
   * Asks a commit node or a storage node for what was committed after a version. The chunks have no
   * gap between them, and the first holds version {@code after + 1}, though it may begin earlier.
   * There are none if the source had nothing new for {@link #POLL}.
   *
   * @param leaderOnly makes a commit node that does not lead refuse with {@link #NOT_LEADER}. Every
   *     commit node serves only committed entries, but the others learn of them later.
   */
  public static CompletableFuture<List<Chunk>> pull(
      Network network, String source, long after, boolean leaderOnly) {
    return network
        .call(source, PULL, new Out().unsigned(after).flag(leaderOnly), TIMEOUT)
        .thenApply(FeedCalls::chunks);
  }

  /**
   * Tells the commit nodes that this storage node can restart from its own disk at this version, so
   * that it needs only later entries. Commit nodes forget it when they restart, so it is repeated
   * about once a second. They trim nothing until every storage node has told them.
   */
  public static void retainAfter(Network network, long version) {
    for (String node : RefStoreLayout.COMMIT_NODES) {
      network.call(node, RETAIN, new Out().unsigned(version), OVERDUE);
    }
  }

  /** The reply to a pull. */
  public static Out reply(List<Chunk> chunks) {
    Out out = new Out(chunks.stream().mapToInt(chunk -> chunk.bytes().length + 32).sum());
    chunks.forEach(chunk -> chunk.write(out));
    return out;
  }

  private static List<Chunk> chunks(In reply) {
    List<Chunk> chunks = new ArrayList<>();
    while (reply.remaining() > 0) {
      chunks.add(Chunk.read(reply));
    }
    return chunks;
  }
}
