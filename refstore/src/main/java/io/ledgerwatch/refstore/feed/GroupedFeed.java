package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.FeedCalls.Pull;
import io.ledgerwatch.refstore.feed.FeedCalls.Pulled;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The logs of several commit groups, as one source. Each group has some of the chunks, and a chunk
 * is given out only right after the one that it follows. Used on one loop.
 */
public final class GroupedFeed {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long SEARCH_GAP_NANOS = TICK.toNanos() / 2;
  private static final long SILENT_NANOS = FeedCalls.POLL.plusMillis(200).toNanos();
  private static final long FALLBACK_NANOS = 3 * SILENT_NANOS;

  private final Network network;
  private final Loop loop;
  private final List<Lane> lanes;
  private final NavigableMap<Long, Chunk> byLastVersion = new TreeMap<>();
  private Pull wanted = new Pull(0, true, ShardRange.ALL);
  private CompletableFuture<Pulled> reply = CompletableFuture.completedFuture(Pulled.NOTHING);
  private long wantedAt;

  /** Grows when all that was pulled so far is of no more use. */
  private long start;

  private record Asking(String node, boolean leaderOnly) {}

  /** A group that has never had a leader is searched at most once in {@code firstSearchGap}. */
  public GroupedFeed(Network network, Loop loop, int groups, Duration firstSearchGap) {
    this.network = network;
    this.loop = loop;
    lanes =
        IntStream.rangeClosed(1, groups)
            .mapToObj(group -> new Lane(group, firstSearchGap))
            .toList();
    loop.every(TICK, this::tick);
  }

  /** As {@link FeedCalls#pull}. It has {@code more} unless the groups' leaders say otherwise. */
  public CompletableFuture<Pulled> pull(Pull pull) {
    refuse(FeedCalls.NOT_LEADER, "a later pull takes its place");
    if (pull.after() < wanted.after() || !pull.shards().equals(wanted.shards())) {
      start++;
      byLastVersion.clear();
      lanes.forEach(Lane::startAgain);
    }
    byLastVersion.headMap(pull.after(), true).clear();
    wanted = pull;
    wantedAt = loop.nanoTime();
    CompletableFuture<Pulled> own = new CompletableFuture<>();
    reply = own;
    lanes.forEach(Lane::ask);
    answer();
    return own;
  }

  private void tick() {
    if (reply.isDone()) {
      return;
    }
    lanes.forEach(Lane::ask);
    if (loop.nanoTime() - wantedAt >= FeedCalls.POLL.toNanos() && isTheEnd(wanted.after())) {
      reply.complete(Pulled.NOTHING);
    }
  }

  private void answer() {
    List<Chunk> chunks = new ArrayList<>();
    long position = wanted.after();
    for (Chunk chunk : byLastVersion.values()) {
      if (chunk.base() > position) {
        break;
      }
      chunks.add(chunk);
      position = chunk.last();
    }
    if (!chunks.isEmpty()) {
      reply.complete(new Pulled(chunks, !isTheEnd(position)));
    }
  }

  /** Whether no group is known, or likely, to have the chunk after a version. */
  private boolean isTheEnd(long version) {
    return lanes.stream().allMatch(lane -> lane.through > version || lane.isAtItsEnd());
  }

  private void refuse(int code, String why) {
    if (!reply.isDone()) {
      reply.completeExceptionally(CallException.refusal(code, why));
    }
  }

  /** One group. It is asked only once its last answer is used up, which bounds what waits here. */
  private final class Lane {
    private final List<String> nodes;
    private final Map<Asking, Long> asked = new HashMap<>();
    private @Nullable Asking source;
    private long through;
    private boolean atItsEnd;
    private long heardAt = loop.nanoTime();
    private long searchGapNanos;
    private long searchedAt;

    Lane(int group, Duration firstSearchGap) {
      searchGapNanos = Math.max(SEARCH_GAP_NANOS, firstSearchGap.toNanos());
      searchedAt = heardAt - searchGapNanos;
      nodes = RefStoreLayout.commitNodes(group);
    }

    void startAgain() {
      through = 0;
      atItsEnd = false;
      asked.clear();
    }

    boolean isAtItsEnd() {
      return atItsEnd && loop.nanoTime() - heardAt < SILENT_NANOS;
    }

    void ask() {
      if (through > wanted.after()) {
        return;
      }
      long now = loop.nanoTime();
      Asking usual = source;
      if (usual != null) {
        ask(usual);
      }
      boolean led =
          usual != null && usual.leaderOnly && now - asked.getOrDefault(usual, now) < SILENT_NANOS;
      if (!led && now - searchedAt >= searchGapNanos) {
        searchedAt = now;
        nodes.forEach(node -> ask(new Asking(node, true)));
        if (now - heardAt > FALLBACK_NANOS) {
          askFollowers();
        }
      }
    }

    private void askFollowers() {
      nodes.forEach(node -> ask(new Asking(node, false)));
    }

    private void ask(Asking whom) {
      long now = loop.nanoTime();
      Long before = asked.get(whom);
      if (before != null && now - before < FeedCalls.OVERDUE.toNanos()) {
        return;
      }
      source = before != null && whom.equals(source) ? null : source;
      asked.put(whom, now);
      long in = start;
      long after = wanted.after();
      loop.when(
          FeedCalls.pull(network, whom.node, new Pull(after, whom.leaderOnly, wanted.shards())),
          (pulled, failure) -> {
            if (in != start) {
              return;
            }
            asked.remove(whom, now);
            if (failure == null) {
              take(whom, pulled);
            } else {
              failed(whom, after, CallException.of(failure));
            }
          });
    }

    private void failed(Asking whom, long after, CallException failure) {
      source = whom.equals(source) ? null : source;
      if (failure.isRefusal(FeedCalls.TRIMMED) && after == wanted.after() && through <= after) {
        if (whom.leaderOnly) {
          askFollowers();
        }
        refuse(FeedCalls.TRIMMED, whom.node + " has trimmed version " + (after + 1));
      }
    }

    private void take(Asking whom, Pulled pulled) {
      searchGapNanos = whom.leaderOnly ? SEARCH_GAP_NANOS : searchGapNanos;
      if (source == null || whom.leaderOnly || whom.equals(source)) {
        source = whom;
        heardAt = loop.nanoTime();
        atItsEnd = whom.leaderOnly && !pulled.more();
      }
      for (Chunk chunk : pulled.chunks()) {
        if (chunk.last() > wanted.after()) {
          byLastVersion.put(chunk.last(), chunk);
          through = Math.max(through, chunk.last());
        }
      }
      answer();
      if (!reply.isDone()) {
        ask();
      }
    }
  }
}
