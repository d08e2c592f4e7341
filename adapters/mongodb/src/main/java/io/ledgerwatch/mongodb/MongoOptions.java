package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/**
 * The adapter's options.
 *
 * @param acknowledgers how many members have a commit before it is acknowledged; 0 for a majority
 * @param journal whether they have it in their journals; empty leaves that to the server
 * @param readConcern as the plan gives it
 * @param historySeconds how long a throwaway cluster keeps snapshots
 * @param atomic whether what feeds a follower applies each commit whole
 * @param shards of a throwaway cluster; 0 for a plain replica set
 * @param sharded whether the endpoints are routers
 */
record MongoOptions(
    Options all,
    String database,
    int inFlight,
    int acknowledgers,
    Optional<Boolean> journal,
    Optional<String> readConcern,
    long historySeconds,
    boolean totalInTransaction,
    boolean atomic,
    int shards,
    boolean sharded) {
  static MongoOptions of(StoreSettings settings) {
    Options all =
        new Options(
            settings.options(),
            "shards",
            "members",
            "binary",
            "database",
            "auth_source",
            "in_flight",
            "write_concern",
            "read_concern",
            "journal",
            "history_seconds",
            "total_in",
            "atomic",
            "unaudited");
    String members = all.choice("write_concern", "majority", "1", "2", "3", "4", "5", "6", "7");
    return new MongoOptions(
        all,
        all.text("database").orElse("ledgerwatch"),
        (int) all.number("in_flight", 32, 1, 1024),
        members.equals("majority") ? 0 : Integer.parseInt(members),
        all.text("journal").map(given -> all.flag("journal")),
        all.text("read_concern")
            .map(
                given ->
                    all.choice("read_concern", "snapshot", "majority", "linearizable", "local")),
        all.number("history_seconds", 300, 1, 86_400),
        all.choice("total_in", "transaction", "snapshot").equals("transaction"),
        all.flag("atomic"),
        (int) all.number("shards", 0, 0, 16),
        settings.layout().sharded());
  }

  static BsonDocument onMajority() {
    return new BsonDocument("w", new BsonString("majority"));
  }

  static BsonDocument on(int members) {
    return new BsonDocument("w", new BsonInt32(members));
  }

  /** How many each replica set of a throwaway cluster has. */
  int members() {
    return Integer.parseInt(all.choice("members", "3", "5"));
  }

  boolean majority() {
    return acknowledgers == 0;
  }

  BsonDocument writeConcern() {
    BsonDocument concern = majority() ? onMajority() : on(acknowledgers);
    journal.ifPresent(synced -> concern.append("j", BsonBoolean.valueOf(synced)));
    return concern;
  }

  /**
   * For the reads before a transfer. A snapshot shows what a majority has, and also says at what
   * time. With a weaker write concern it would often lack a worker's own last commit. Across shards
   * it would wait for every transaction that is prepared on those rows.
   */
  String latestReads() {
    return readConcern.orElse(!majority() ? "local" : sharded ? "majority" : "snapshot");
  }

  /** A transaction cannot read linearizably. Its strongest level is a snapshot. */
  Optional<String> transactionReads() {
    return readConcern.map(level -> level.equals("linearizable") ? "snapshot" : level);
  }

  /** A deposed primary goes on answering majority reads for a while, so those may be stale. */
  boolean freshReads() {
    return majority() && latestReads().equals("linearizable");
  }

  /** For the report. */
  Map<String, String> concerns() {
    return Map.of("write concern", writeConcern().toJson(), "read concern", latestReads());
  }

  /** The addresses of the shards' hidden members that the plan leaves out of the audit. */
  List<String> unaudited() {
    return all.text("unaudited").map(list -> List.of(list.split("[,\\s]+"))).orElse(List.of());
  }

  /** A router has no database {@code local}. */
  String authSource() {
    return all.text("auth_source")
        .filter(source -> !(sharded && source.equals("local")))
        .orElse(Client.ADMIN);
  }
}
