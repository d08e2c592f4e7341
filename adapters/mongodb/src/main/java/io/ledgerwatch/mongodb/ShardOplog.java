package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Names;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/** The oplog of a shard's member. No question leaves a cursor open. */
record ShardOplog(Client member) {
  private static final int BATCH = 4096;
  private static final BsonDocument INITIATED = BsonDocument.parse("{msg: 'initiating set'}");
  private static final String DECISIONS = "[{'o.commitTransaction': 1}, {'o.abortTransaction': 1}]";

  /** Where a shard records a chunk's move to another shard, before it sends any row. */
  private static final BsonString MOVES = new BsonString("config.migrationCoordinators");

  /**
   * Leaves on the server what a transaction writes to other collections, which may be gigabytes.
   */
  private static final BsonDocument OURS_ONLY =
      BsonDocument.parse(
          """
      {ts: 1, op: 1, ns: 1, o2: 1, fromMigrate: 1, lsid: 1, txnNumber: 1, prevOpTime: 1,
       o: {$cond: [
         {$and: [{$eq: ['$op', 'c']}, {$isArray: '$o.applyOps'}]},
         {$mergeObjects: ['$o', {applyOps: {$filter: {
           input: '$o.applyOps',
           cond: {$or: [{$eq: ['$$this.ns', '$$rows']}, {$eq: ['$$this.op', 'c']}]}}}}]},
         '$o']}}
      """);

  static long time(BsonDocument entry) {
    return entry.getTimestamp("ts").getValue();
  }

  /** The time of the entry before this one in its transaction. */
  static long previous(BsonDocument entry) {
    return time(entry.getDocument("prevOpTime"));
  }

  /**
   * Whether no chunk of the run has been on its way from this shard at any time since a version.
   */
  boolean isStillSince(long version) {
    Client.Batches open =
        member.findIn(
            "config",
            "migrationCoordinators",
            new BsonDocument("nss", rows()),
            Client.readConcern("local"));
    return open.documents().isEmpty() && isStillAfter(lastEntry(version), open.answeredAt());
  }

  /**
   * Whether no move has begun or ended after an entry, and no collection of the run's database was
   * replaced. It looks at least as far as {@code through}. False, too, if that entry is gone.
   */
  boolean isStillAfter(long entry, long through) {
    BsonArray wanted =
        new BsonArray(
            List.of(
                times("$eq", entry),
                new BsonDocument("ns", MOVES),
                new BsonDocument("ns", commands())));
    BsonDocument find =
        find(forwards(), times("$gte", entry).append("$or", wanted), 2)
            .append("projection", BsonDocument.parse("{ts: 1}"));
    return member.read("local", find, localAfter(through)).documents().stream()
        .map(ShardOplog::time)
        .toList()
        .equals(List.of(entry));
  }

  /** The time of the last entry at or below a version. */
  long lastEntry(long version) {
    return time(last(version));
  }

  /** The time of the first entry, if the replica set was formed with it, and after a version. */
  OptionalLong begunAfter(long version) {
    return first(oursOnly(forwards()), new BsonDocument(), 1).stream()
        .filter(entry -> INITIATED.equals(entry.get("o")))
        .mapToLong(ShardOplog::time)
        .filter(time -> time > version)
        .findFirst();
  }

  /**
   * The next entries that bear on the run, and the one at {@code through} if they reach that far.
   *
   * @param last the time of an entry. If that is gone, so may be others
   */
  List<BsonDocument> entries(long last, long through) {
    if (through <= last) {
      return List.of();
    }
    BsonString rows = rows();
    BsonArray wanted = BsonArray.parse(DECISIONS);
    List.of("o.applyOps.ns", "ns", "o.renameCollection", "o.to")
        .forEach(field -> wanted.add(new BsonDocument(field, rows)));
    wanted.add(new BsonDocument("o.drop", new BsonString(member.rows().getCollectionName())));
    wanted.add(BsonDocument.parse("{op: 'c', 'o.count': {$exists: true}}"));
    wanted.add(times("$eq", last));
    wanted.add(times("$eq", through));
    BsonDocument filter = times("$gte", last).append("$or", wanted);
    filter.getDocument("ts").append("$lte", new BsonTimestamp(through));
    List<BsonDocument> found = first(forwards(), filter, BATCH);
    if (found.size() == 1) {
      // A reply ends at 16 MB, so the next entry may not have fitted beside the first.
      found =
          member
              .read("local", find(forwards(), filter, 2), Client.readConcern("local"))
              .documents();
    }
    if (found.isEmpty() || time(found.get(0)) != last) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, member + " went back to version " + lastEntry(last));
    }
    return found.subList(1, found.size());
  }

  /** The entries of the transactions that were prepared by then, and decided later or not yet. */
  List<BsonDocument> undecidedAt(long version) {
    BsonDocument local = Client.readConcern("local");
    Client.Batches open =
        member.findIn("config", "transactions", BsonDocument.parse("{state: 'prepared'}"), local);
    // One that was decided just before that is in the oplog only once no hole is left below it.
    BsonDocument since = localAfter(open.answeredAt());
    BsonDocument later =
        times("$gt", version)
            .append("prevOpTime.ts", new BsonDocument("$lte", new BsonTimestamp(version)))
            .append("$or", BsonArray.parse(DECISIONS));
    return Stream.concat(
            open.documents().stream().map(session -> time(session.getDocument("lastWriteOpTime"))),
            member.findIn("local", "oplog.rs", later, since).documents().stream()
                .map(ShardOplog::previous))
        .filter(prepared -> prepared <= version)
        .distinct()
        .map(this::entry)
        .toList();
  }

  /** What an entry does to the run's rows. A chunk that comes or goes changes none. */
  List<Images.Write> writes(BsonDocument entry, Member snapshots) {
    BsonDocument body = entry.getDocument("o", new BsonDocument());
    BsonString rows = rows();
    if (entry.getString("op").getValue().equals("c")) {
      if (body.containsKey("partialTxn")) {
        return List.of();
      }
      if (rows.equals(body.get("to"))
          && body.getString("renameCollection").getValue().contains(".system.resharding.")) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE, member.rows() + " was resharded during the run");
      }
      if (rows.equals(body.get("to"))
          || rows.equals(body.get("renameCollection"))
          || drops(entry)) {
        return Images.differences(snapshots, time(entry)).stream()
            .filter(write -> Names.inTable(write.name()))
            .toList();
      }
    }
    Deque<BsonDocument> parts = new ArrayDeque<>(List.of(entry));
    // A transaction of over 16 MB takes several entries, and the last has their count.
    while (body.containsKey("applyOps")
        && body.containsKey("count")
        && previous(parts.getFirst()) > 0) {
      parts.addFirst(entry(previous(parts.getFirst())));
    }
    boolean transaction = entry.containsKey("txnNumber");
    return parts.stream().flatMap(part -> writes(part, rows, transaction)).toList();
  }

  private static Stream<Images.Write> writes(
      BsonDocument operation, BsonString rows, boolean transaction) {
    String kind = operation.getString("op").getValue();
    BsonDocument body = operation.getDocument("o", new BsonDocument());
    if (ReplicaSet.says(operation, "fromMigrate")) {
      return Stream.empty();
    }
    if (kind.equals("c") && body.get("applyOps") instanceof BsonArray nested) {
      return nested.stream().flatMap(each -> writes(each.asDocument(), rows, transaction));
    }
    return Oplog.writes(0, operation, new BsonDocument("ns", rows))
        .filter(write -> Names.inTable(write.name()))
        .map(
            write ->
                new Images.Write(
                    write.name(),
                    kind.equals("d") ? null : Documents.value(body),
                    write.isPatch() || (kind.equals("u") && !transaction)));
  }

  private boolean drops(BsonDocument command) {
    return commands().equals(command.get("ns"))
        && new BsonString(member.rows().getCollectionName())
            .equals(command.getDocument("o").get("drop"));
  }

  BsonDocument entry(long time) {
    return Optional.of(last(time)).filter(entry -> time(entry) == time).orElseThrow(this::gone);
  }

  /** Unlike a scan forwards, this also sees an entry that has only just been written. */
  private BsonDocument last(long version) {
    BsonDocument backwards = BsonDocument.parse("{find: 'oplog.rs', sort: {$natural: -1}}");
    return first(oursOnly(backwards), times("$lte", version), 1).stream()
        .findFirst()
        .orElseThrow(this::gone);
  }

  /** As many as fit into one reply. */
  private List<BsonDocument> first(BsonDocument scan, BsonDocument filter, int limit) {
    BsonDocument find =
        find(scan, filter, limit)
            .append("batchSize", new BsonInt32(limit))
            .append("singleBatch", BsonBoolean.TRUE)
            .append("readConcern", Client.readConcern("local"));
    return Client.batch(member.run("local", find).getDocument("cursor"));
  }

  private static BsonDocument forwards() {
    return new BsonDocument("find", new BsonString("oplog.rs"));
  }

  private static BsonDocument find(BsonDocument scan, BsonDocument filter, int limit) {
    return scan.append("filter", filter).append("limit", new BsonInt32(limit));
  }

  private BsonDocument oursOnly(BsonDocument scan) {
    return scan.append("projection", OURS_ONLY).append("let", new BsonDocument("rows", rows()));
  }

  private BsonString rows() {
    return new BsonString(member.rows().getFullName());
  }

  private BsonString commands() {
    return new BsonString(member.rows().getDatabaseName() + ".$cmd");
  }

  private static BsonDocument localAfter(long time) {
    return Client.readConcern("local").append("afterClusterTime", new BsonTimestamp(time));
  }

  private static BsonDocument times(String operator, long version) {
    return new BsonDocument("ts", new BsonDocument(operator, new BsonTimestamp(version)));
  }

  private StoreException gone() {
    return new StoreException(
        StoreException.Kind.COLLECTED, "the oplog of " + member + " no longer reaches back so far");
  }
}
