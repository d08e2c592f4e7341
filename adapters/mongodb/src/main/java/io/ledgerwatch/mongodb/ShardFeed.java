package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Feed;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;

/** The changes on one member of a shard, from as much of its oplog as a majority has. */
final class ShardFeed implements Feed {
  private static final Duration GATHER = Duration.ofMillis(10);

  private final MongoMember member;
  private final ShardOplog oplog;
  private final SeenChanges seen;
  private final Decisions decisions;
  private final ImageQueue images;
  private long scanned;
  private long given;

  ShardFeed(MongoMember member, ShardOplog oplog, SeenChanges seen, long after) {
    this.member = member;
    this.oplog = oplog;
    this.seen = seen;
    images = new ImageQueue(member, true);
    given = after;
    decisions = new Decisions(after, entry -> oplog.writes(entry, member));
    oplog.undecidedAt(after).forEach(decisions::add);
    scanned = oplog.lastEntry(after);
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    if (images.isEmpty()) {
      if (!read(member.newest())) {
        Thread.sleep(GATHER.toMillis());
      }
      long decided = decisions.completeThrough(scanned);
      images.add(decisions.take(decided), decided);
    }
    long complete = images.give(into);
    seen.add(given, complete, into);
    given = complete;
    return complete;
  }

  /** Adds the commits up to a version that the log has by now, whichever are still open. */
  void addDecided(long through, Changes changes) {
    long newest = member.newest();
    boolean more = true;
    while (more) {
      more = read(newest);
    }
    for (Images.Commit commit : decisions.take(through)) {
      commit
          .writes()
          .forEach(
              write ->
                  changes.add(commit.version(), Keys.parse(write.name()), null, write.after()));
    }
  }

  private boolean read(long through) {

    List<BsonDocument> entries = oplog.entries(scanned, through);
    for (BsonDocument entry : entries) {
      decisions.add(entry);
      scanned = ShardOplog.time(entry);
    }
    return !entries.isEmpty();
  }

  @Override
  public void close() {
    images.close();
  }
}
