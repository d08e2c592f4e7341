package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.FeedBuffer;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.feed.GroupedFeed;
import io.ledgerwatch.refstore.feed.ShardRange;
import io.ledgerwatch.refstore.storage.FeedTree.Source;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one pull open on one source, and relays to the nodes below their rows of it. When the
 * source fails or falls silent it asks all the others at once, and stays with the first to answer.
 */
final class Puller {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long SILENT_NANOS = FeedCalls.POLL.plusMillis(200).toNanos();
  private static final long FALLBACK_NANOS = 2 * SILENT_NANOS;
  private static final long TRIMMED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int RELAY_BYTES = 16 << 20;

  /** A node that only auditors read takes the log in fewer, larger replies. */
  private static final Duration LEISURE = Duration.ofMillis(40);

  private final Network network;
  private final Loop loop;
  private final FeedTree.Place place;
  private final Sink sink;
  private final @Nullable GroupedFeed groups;
  private final FeedBuffer relay = new FeedBuffer(RELAY_BYTES);

  /** When each source's latest pull was made, while that is open. */
  private final Map<Source, Long> asked = new HashMap<>();

  /** When each commit node last had no log to give. Empty once this node has been current. */
  private final Map<Source, Long> unreadyAt = new HashMap<>();

  private boolean wasCurrent;
  private @Nullable Source source;
  private long heardAt;
  private long pausedUntil;
  private long rewind;
  private long relayed;
  private long trimmedAfter = -1;
  private long trimmedAt;
  private boolean trimmedAtSource;
  private volatile long currentUntil;

  /** Where the log goes. */
  interface Sink {
    /** The last version that it has been given. */
    long position();

    boolean hasRoom();

    /** Whether it needs the other shards' rows too, for now. */
    boolean needsWholeCommits();

    /** Whether writers read from it now, as they do from a replica while the primary is away. */
    boolean isReadForWriting();

    /** Takes chunks, which may start with versions that it has. */
    void take(List<Chunk> chunks, boolean newest);

    /** Learns that no source has the version after its position. */
    void trimmed();
  }

  Puller(Network network, Loop loop, FeedTree.Place place, int commitGroups, Sink sink) {
    groups =
        commitGroups == 1
            ? null
            : new GroupedFeed(network, loop, commitGroups, place.firstSearchGap());
    this.network = network;
    this.loop = loop;
    this.place = place;
    this.sink = sink;
    heardAt = loop.nanoTime();
    pausedUntil = heardAt;
    currentUntil = heardAt;
  }

  void start() {
    if (place.relays()) {
      network.serve(FeedCalls.PULL, (caller, body) -> relay(body));
    }
    heardAt = loop.nanoTime();
    ask(place.usual().get(0));
    loop.schedule(FeedCalls.POLL, () -> loop.every(TICK, this::tick));
    if (place.usual().get(0).isCommitNode()) {
      place.usual().forEach(this::ask);
    }
  }

  void pause(Duration length) {
    pausedUntil = loop.nanoTime() + length.toNanos();
  }

  /** Makes the next pull start this many versions early. */
  void rewind(long versions) {
    rewind = versions;
  }

  /** A node that is itself behind or cut off sends the nodes below it elsewhere. */
  private CompletableFuture<Out> relay(In request) {
    if (loop.nanoTime() - currentUntil >= 0) {
      throw CallException.refusal(FeedCalls.NOT_LEADER, "this node is behind");
    }
    FeedCalls.Pull pull = FeedCalls.Pull.read(request);
    if (!place.shards().covers(pull.shards())) {
      throw CallException.refusal(FeedCalls.NOT_LEADER, "this node lacks some of those shards");
    }
    return relay.pull(pull);
  }

  boolean isHeldBack() {
    return loop.nanoTime() - pausedUntil < 0;
  }

  private boolean isPaused() {
    return isHeldBack() || !sink.hasRoom();
  }

  private void tick() {
    long now = loop.nanoTime();
    if (isPaused()) {
      heardAt = now;
      return;
    }
    if (now - heardAt > SILENT_NANOS) {
      source = null;
    }
    boolean trimmed = trimmedAfter == sink.position();
    if (trimmed && trimmedAtSource && now - trimmedAt > TRIMMED_NANOS) {
      trimmedAfter = -1;
      sink.trimmed();
      return;
    }
    if (source == null || !place.usual().contains(source)) {
      place.usual().forEach(this::ask);
    }
    if (source == null && (trimmed || now - heardAt > FALLBACK_NANOS)) {
      place.fallbacks().forEach(this::ask);
    }
    if (source != null && !source.isCurrent()) {
      FeedTree.LEADER.forEach(this::ask);
    }
    if (source != null && isStandIn(source) && !sink.needsWholeCommits()) {
      ask(place.usual().get(0));
    }
    if (source != null) {
      ask(source);
    }
  }

  /** A commit node in place of its parent. If nodes stayed with it, it would feed too many. */
  private boolean isStandIn(Source from) {
    return from.isCommitNode() && !place.usual().get(0).isCommitNode();
  }

  private void ask(Source from) {
    long now = loop.nanoTime();
    Long before = asked.get(from);
    if (isPaused() || (before != null && now - before < FeedCalls.OVERDUE.toNanos())) {
      return;
    }
    Long unready = unreadyAt.get(from);
    if (unready != null && now - unready < place.firstSearchGap().toNanos()) {
      return;
    }
    asked.put(from, now);
    long after = Math.max(0, sink.position() - rewind);
    rewind = 0;
    ShardRange shards = sink.needsWholeCommits() ? ShardRange.ALL : place.shards();
    FeedCalls.Pull pull = new FeedCalls.Pull(after, from.leaderOnly(), shards);
    loop.when(
        groups != null && from.isCommitNode()
            ? groups.pull(pull)
            : FeedCalls.pull(network, from.node(), pull),
        (pulled, failure) -> {
          boolean latest = asked.remove(from, now);
          if (failure != null) {
            source = latest && from.equals(source) ? null : source;
            failed(from, after, CallException.of(failure));
          } else if (!isPaused()) {
            answered(from, pulled.chunks(), pulled.more());
          }
        });
  }

  private void failed(Source from, long after, CallException failure) {
    if (!wasCurrent && from.isCommitNode() && !failure.isRefusal(FeedCalls.TRIMMED)) {
      unreadyAt.put(from, loop.nanoTime());
    }
    if (failure.isRefusal(FeedCalls.TRIMMED) && after == sink.position()) {
      if (trimmedAfter != after) {
        trimmedAfter = after;
        trimmedAtSource = false;
      }
      if (from.isCommitNode() && !trimmedAtSource) {
        trimmedAtSource = true;
        trimmedAt = loop.nanoTime();
      }
    }
  }

  private void answered(Source from, List<Chunk> chunks, boolean more) {
    long position = sink.position();
    if (!chunks.isEmpty() && chunks.get(0).base() > position) {
      return;
    }
    if (source == null
        || (place.usual().contains(from) && !place.usual().contains(source))
        || (isStandIn(source) && from.equals(place.usual().get(0)))) {
      source = from;
    }
    for (Chunk chunk : chunks) {
      if (place.relays() && chunk.last() > Math.max(position, relayed)) {
        relay.add(chunk);
        relayed = chunk.last();
      }
    }
    boolean newest = from.isCurrent() && !more && trimmedAfter != position;
    sink.take(chunks, newest);
    if (newest) {
      currentUntil = loop.nanoTime() + SILENT_NANOS;
      wasCurrent = true;
      unreadyAt.clear();
    }
    if (from.equals(source)) {
      heardAt = loop.nanoTime();
      if (place.urgent() || sink.isReadForWriting() || more) {
        ask(from);
      } else {
        loop.schedule(LEISURE, () -> ask(from));
      }
    }
  }
}
