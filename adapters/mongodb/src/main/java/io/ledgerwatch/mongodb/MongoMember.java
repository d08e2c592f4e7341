package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;

/** One member as a copy, read at a cluster time over a direct connection. */
class MongoMember implements Member {
  private static final int NO_COLLECTION = 26;
  private static final BsonArray TABLE =
      BsonArray.parse(
          "[{$collStats: {storageStats: {}}}, {$project: {uri: '$storageStats.wiredTiger.uri'}}]");

  private final Client client;
  private final DroppedSnapshots dropped;

  private volatile Map.Entry<String, String> tableInLife = Map.entry("", "");
  private volatile long reached;

  MongoMember(Client client) {
    this(client, new DroppedSnapshots(new Oplog(client)));
  }

  private MongoMember(Client client, DroppedSnapshots dropped) {
    this.client = client;
    this.dropped = dropped;
  }

  @Override
  public long newest() {
    long newest;
    try {
      newest = askNewest();
    } catch (StoreException e) {
      reached = 0;
      // No version was asked for, so none can be gone.
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()), e.getCause());
    }
    reached = newest;
    return newest;
  }

  /** Given no time, the member picks its newest snapshot that a majority has, and says which. */
  long askNewest() {
    return client.find(Documents.named(""), 1, Client.readConcern("snapshot")).at().orElseThrow();
  }

  @Override
  public CopyState state() {
    BsonDocument hello = client.run(Client.ADMIN, new BsonDocument("hello", new BsonInt32(1)));
    String life = ReplicaSet.life(hello);
    if (!hello.containsKey("lastWrite")) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, client + " is not in the set now");
    }
    long term = hello.getDocument("lastWrite").getDocument("opTime").getNumber("t").longValue();
    // 6.0 serves no snapshot from before its last start.
    String history = ReplicaSet.isUpToSix(hello) ? life : table(life);
    return new CopyState(life, life + " " + term, history, 0, client.balances());
  }

  /**
   * An initial sync gives the collection a new table in the storage engine, and only a start does.
   */
  private String table(String life) {
    Map.Entry<String, String> known = tableInLife;
    if (!known.getKey().equals(life)) {
      BsonDocument stats = client.command("aggregate").append("pipeline", TABLE);
      try {
        BsonDocument reply = client.run(stats.append("cursor", new BsonDocument()));
        known =
            Map.entry(
                life, Client.batch(reply.getDocument("cursor")).get(0).getString("uri").getValue());
      } catch (StoreException e) {
        if (Client.code(e) != NO_COLLECTION) {
          throw e;
        }
        return "no table";
      }
      tableInLife = known;
    }
    return known.getValue();
  }

  void forgetReached() {
    reached = 0;
  }

  /** What {@link #newest} last said; 0 if the member has failed since. */
  long reached() {
    return reached;
  }

  @Override
  public List<NamedRow> get(long version, List<String> names) {
    // The planner answers an empty list without opening the snapshot.
    return find(
        client, version, Documents.anyOf(names.isEmpty() ? List.of("") : names), names.size() + 1);
  }

  @Override
  public List<NamedRow> recall(long version, List<String> names) {
    try {
      return get(version, names);
    } catch (StoreException e) {
      if (Client.code(e) != Client.SNAPSHOT_DROPPED || !isUpToSix(client)) {
        throw e;
      }
      return dropped.recall(this, version, names);
    }
  }

  @Override
  public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
    return find(client.patient(), version, Documents.between(from, to), limit);
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    // The follower can turn to another member instead.
    boolean history = purpose == Feed.Purpose.HISTORY;
    Client from = history ? client.patient() : client;
    MongoMember member = history ? new MongoMember(from, dropped) : this;
    boolean upToSix = isUpToSix(from);
    Feed stream = new ChangeFeed(from, member, after, history);
    return upToSix ? new WithApplyOps(stream, new Oplog(from), member, after) : stream;
  }

  List<NamedRow> find(Client from, long version, BsonDocument filter, int limit) {
    if (version > reached) { // A member that is behind would wait, and then only time out.
      BlockingStore.requireReached(newest(), version);
    }
    return from.find(filter, limit, Client.snapshotAt(version)).rows();
  }

  private static boolean isUpToSix(Client member) {
    return ReplicaSet.isUpToSix(ReplicaSet.ask(member, "hello"));
  }
}
