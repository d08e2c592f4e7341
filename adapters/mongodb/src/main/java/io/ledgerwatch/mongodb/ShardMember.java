package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.ShardReplica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A member of a shard. Its history is its oplog: change streams sort by another time. Each question
 * to a copy goes to every shard, so those that are asked all the time share their answers.
 */
final class ShardMember extends MongoMember implements ShardReplica {
  private static final long NEWEST_NANOS = Duration.ofMillis(100).toNanos();
  private static final long KEPT_NANOS = Duration.ofMillis(500).toNanos();

  private final Client client;
  private final SeenChanges seenChanges;
  private final ShardOplog oplog;

  /** By the start of each new oplog, what the member has kept from before it. */
  private final Map<Long, Optional<SeenChanges.Kept>> restores = new ConcurrentHashMap<>();

  private Seen newest = Seen.NOTHING;
  private volatile Seen kept = Seen.NOTHING;

  private final Object moveQuestion = new Object();

  /** No move was under way at any version from the first of these to the second. */
  private long stillSince = Long.MAX_VALUE;

  private long stillThrough;

  /** A new oplog from a time on, over rows from a backup. */
  private record Restore(long start, SeenChanges.Kept kept) {}

  private record Seen(long version, long at) {
    static final Seen NOTHING = new Seen(0, System.nanoTime() - KEPT_NANOS);

    boolean within(long nanos) {
      return System.nanoTime() - at < nanos;
    }
  }

  /**
   * Connects when it is first asked.
   *
   * @param seenChanges shared by the members of this shard
   */
  ShardMember(Client client, SeenChanges seenChanges) {
    super(client);
    this.client = client;
    this.seenChanges = seenChanges;
    oplog = new ShardOplog(client);
  }

  /** Fails unless the member answers each kind of question that the audit has. */
  static void tryReading(Client client) {
    ShardMember member = new ShardMember(client, new SeenChanges(0));
    member.get(member.decidedAt(member.newest()), List.of());
  }

  /** One question at a time, as an answer that was overtaken would seem to go back. */
  @Override
  synchronized long askNewest() {
    if (!newest.within(NEWEST_NANOS)) {
      long version = 0;
      try {
        BsonDocument hello = ReplicaSet.ask(client, "hello");
        if ((ReplicaSet.says(hello, "isWritablePrimary") || ReplicaSet.says(hello, "secondary"))
            && hello.getDocument("lastWrite").get("majorityOpTime") instanceof BsonDocument time) {
          version = ShardOplog.time(time);
        }
      } finally {
        newest = new Seen(version, System.nanoTime());
      }
    }
    if (newest.version == 0) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, client + " serves no reads now");
    }
    return newest.version;
  }

  @Override
  public List<NamedRow> recall(long version, List<String> names) {
    Seen last = kept;
    if (names.isEmpty()
        && last.within(KEPT_NANOS)
        && last.version <= version
        && version <= reached()) {
      return List.of();
    }
    List<NamedRow> rows = get(version, names);
    kept = names.isEmpty() ? new Seen(version, System.nanoTime()) : kept;
    return rows;
  }

  /** A shard's part of a page is small, and a second, patient client would cost a second login. */
  @Override
  public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
    return find(client, version, Documents.between(from, to), limit);
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    return new ShardFeed(this, oplog, seenChanges, after);
  }

  @Override
  public long lastEntry(long version) {
    try {
      return oplog.lastEntry(version);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.COLLECTED) {
        throw e;
      }
      return Math.min(version, restoreAfter(version).orElseThrow(() -> e).kept.through());
    }
  }

  @Override
  public long decidedAt(long version) {
    return oplog.undecidedAt(version).stream()
        .mapToLong(entry -> ShardOplog.time(entry) - 1)
        .reduce(version, Math::min);
  }

  @Override
  public Changes applied(long after, long through) {
    Optional<Restore> restore = restoreAfter(after).filter(one -> one.kept.after() <= after);
    Changes changes = new Changes(64);
    restore.stream()
        .flatMap(one -> one.kept.changes().stream())
        .filter(change -> after < change.version() && change.version() <= through)
        .forEach(change -> changes.add(change.version(), change.key(), null, change.after()));
    long logged = restore.map(Restore::start).orElse(after);
    try (ShardFeed feed = new ShardFeed(this, oplog, seenChanges, logged)) {
      feed.addDecided(through, changes);
    }
    return changes;
  }

  /** Does what {@link Chunks.Shards#keptRowsThrough} describes. */
  long keptRowsThrough(long since) {
    synchronized (moveQuestion) {
      long through = reached();
      boolean known = stillSince <= since;
      if (through <= since || (known && through <= stillThrough)) {
        return Math.max(since, through);
      }
      boolean still;
      try {
        still = known ? oplog.isStillAfter(stillThrough, through) : oplog.isStillSince(since);
      } catch (StoreException unanswered) {
        forgetReached(); // So that the next to ask turns to another member, and does not wait too.
        still = false;
      }
      stillSince = still ? Math.min(stillSince, since) : Long.MAX_VALUE;
      stillThrough = through;
      return still ? through : since;
    }
  }

  /** The restore that took this version's oplog away, if the age of the backup can be told. */
  private Optional<Restore> restoreAfter(long version) {
    OptionalLong begun = oplog.begunAfter(version);
    if (begun.isEmpty()) {
      return Optional.empty();
    }
    long start = begun.getAsLong();
    return restores
        .computeIfAbsent(start, at -> seenChanges.keptAt(at, names -> Images.read(this, at, names)))
        .map(found -> new Restore(start, found));
  }
}
