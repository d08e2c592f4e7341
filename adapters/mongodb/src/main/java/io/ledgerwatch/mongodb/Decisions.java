package io.ledgerwatch.mongodb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Puts one shard's oplog in the order of versions. A transaction across shards is logged twice: its
 * writes when it is prepared, and its version when it commits. That version is never below the
 * first entry, so everything below the oldest open one is known.
 */
final class Decisions {
  private final long after;
  private final Function<BsonDocument, List<Images.Write>> writes;

  /** By the time of its entry, what each prepared transaction would write. */
  private final NavigableMap<Long, List<Images.Write>> open = new TreeMap<>();

  private final NavigableMap<Long, Map<String, Images.Write>> committed = new TreeMap<>();

  Decisions(long after, Function<BsonDocument, List<Images.Write>> writes) {
    this.after = after;
    this.writes = writes;
  }

  /** Takes the prepared transactions that were open at the start, and then every entry in order. */
  void add(BsonDocument entry) {
    BsonDocument command =
        entry.getString("op").getValue().equals("c") ? entry.getDocument("o") : new BsonDocument();
    if (command.containsKey("commitTransaction") || command.containsKey("abortTransaction")) {
      List<Images.Write> prepared = open.remove(ShardOplog.previous(entry));
      if (prepared != null && command.get("commitTimestamp") instanceof BsonTimestamp version) {
        commit(version.getValue(), prepared);
      }
      return;
    }
    List<Images.Write> ours = writes.apply(entry);
    if (!command.containsKey("prepare")) {
      commit(ShardOplog.time(entry), ours);
    } else if (!ours.isEmpty()) {
      open.put(ShardOplog.time(entry), ours);
    }
  }

  /** The version up to which no more commits can come, once the log is read this far. */
  long completeThrough(long scanned) {
    return Math.max(after, open.isEmpty() ? scanned : open.firstKey() - 1);
  }

  /** Gives the commits up to a version, once. */
  List<Images.Commit> take(long through) {
    Map<Long, Map<String, Images.Write>> due = committed.headMap(through, true);
    List<Images.Commit> commits = new ArrayList<>();
    due.forEach(
        (version, rows) -> commits.add(new Images.Commit(version, List.copyOf(rows.values()))));
    due.clear();
    return commits;
  }

  private void commit(long version, List<Images.Write> rows) {
    for (Images.Write write : version > after ? rows : List.<Images.Write>of()) {
      committed
          .computeIfAbsent(version, any -> new LinkedHashMap<>())
          .merge(write.name(), write, Images.Write::then);
    }
  }
}
