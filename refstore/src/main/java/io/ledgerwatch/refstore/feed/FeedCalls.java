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

  /** A reply ends with the first chunk that takes it past this size, before any is cut. */
  public static final int REPLY_BYTES = 2 << 20;

  /** A pull with no answer after this long is made again, though its answer is still taken. */
  public static final Duration OVERDUE = POLL.plusMillis(700);

  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private FeedCalls() {}

  /**
   * A request for what was committed after a version.
   *
   * @param leaderOnly makes a commit node that does not lead refuse with {@link #NOT_LEADER}. Every
   *     commit node serves only committed entries, but the others learn of them later.
   * @param shards those whose rows are wanted. Every chunk comes, also one with none of them
   */
  public record Pull(long after, boolean leaderOnly, ShardRange shards) {
    public static Pull read(In in) {
      return new Pull(in.unsigned(), in.flag(), new ShardRange(in.count(), in.count()));
    }

    Out encode() {
      return new Out()
          .unsigned(after)
          .flag(leaderOnly)
          .unsigned(shards.first())
          .unsigned(shards.last());
    }
  }

  /**
   * The reply to a pull.
   *
   * @param chunks with no gap between them, but for what other commit groups have. The first holds
   *     version {@code after + 1}, though it may begin earlier. There are none if the source had
   *     nothing new for {@link #POLL}
   * @param more whether the source has later ones already
   */
  public record Pulled(List<Chunk> chunks, boolean more) {
    public static final Pulled NOTHING = new Pulled(List.of(), false);

    static Pulled read(In reply) {
      boolean more = reply.flag();
      List<Chunk> chunks = new ArrayList<>();
      while (reply.remaining() > 0) {
        chunks.add(Chunk.read(reply));
      }
      return new Pulled(chunks, more);
    }

    /** With only the rows of these shards. */
    public Out encode(ShardRange shards) {
      List<Chunk> cut = chunks.stream().map(chunk -> chunk.only(shards)).toList();
      Out out = new Out(16 + cut.stream().mapToInt(chunk -> chunk.size() + 32).sum());
      out.flag(more);
      cut.forEach(chunk -> chunk.write(out));
      return out;
    }
  }

  /** Asks a commit node or a storage node. */
  public static CompletableFuture<Pulled> pull(Network network, String source, Pull pull) {
    return network.call(source, PULL, pull.encode(), TIMEOUT).thenApply(Pulled::read);
  }

  /**
   * Tells the commit nodes that this storage node can restart from its own disk at this version, so
   * that it needs only later entries. Commit nodes forget it when they restart, so it is repeated
   * now and then. They trim nothing until every storage node has told them.
   */
  public static void retainAfter(RefStoreLayout layout, Network network, long version) {
    for (String node : layout.allCommitNodes()) {
      network.call(node, RETAIN, new Out().unsigned(version), OVERDUE);
    }
  }
}
