package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/** Whether a replica set keeps snapshots and changes for as long as a run needs them. */
final class Retention {
  static final String WINDOW = "minSnapshotHistoryWindowInSeconds";
  private static final String LIFETIME = "transactionLifetimeLimitSeconds";

  /** What one transfer takes in the oplog, rounded up from a measurement. */
  private static final int OPLOG_BYTES = 1000;

  /** What is assumed of a plan that asks for more, or for as many as possible. */
  private static final long TOP_RATE = 10_000;

  private Retention() {}

  /** Refuses a run that the member cannot last, and otherwise returns warnings. */
  static List<String> check(Client member, StoreAdapter.Needs needs, boolean owned) {
    List<String> warnings = new ArrayList<>();
    long seconds = needs.history().toSeconds();
    OptionalLong window = parameter(member, WINDOW);
    if (window.isEmpty()) {
      warnings.add(
          "this MongoDB user may not read "
              + WINDOW
              + "; below "
              + seconds
              + ", the run may end as inconclusive");
    } else {
      requireWindow(window.getAsLong(), needs, owned);
    }
    long rate = needs.rate() == 0 ? TOP_RATE : Math.min(needs.rate(), TOP_RATE);
    long bytes = rate * Math.min(seconds, needs.duration().toSeconds()) * OPLOG_BYTES;
    OptionalLong oplog =
        number(
            member, "local", new BsonDocument("collStats", new BsonString("oplog.rs")), "maxSize");
    if (oplog.isPresent() && oplog.getAsLong() < bytes) {
      warnings.add(
          "MongoDB's oplog holds "
              + (oplog.getAsLong() >> 20)
              + " MiB, and "
              + seconds
              + " s of this run write about "
              + (bytes >> 20)
              + " MiB; if the audit falls that far behind, the run ends as inconclusive");
    }
    if (parameter(member, LIFETIME).orElse(0) >= seconds) {
      warnings.add(
          "a harness node that dies in a transaction keeps its rows locked for "
              + LIFETIME
              + ", which is no shorter than max_pause; lower it if the plan has such faults");
    }
    if (needs.rate() > TOP_RATE) {
      warnings.add(
          "MongoDB is unlikely to commit "
              + needs.rate()
              + " transfers a second; too little load ends a run as inconclusive");
    }
    return warnings;
  }

  static void requireWindow(long keptSeconds, StoreAdapter.Needs needs, boolean owned) {
    if (keptSeconds < needs.history().toSeconds()) {
      throw new IllegalArgumentException(
          "MongoDB keeps snapshots for "
              + keptSeconds
              + " s, and this plan needs "
              + needs.history().toSeconds()
              + " s (audit_delay and max_pause): raise "
              + (owned ? "store.options.history_seconds" : WINDOW + " on every member"));
    }
  }

  private static OptionalLong parameter(Client member, String name) {
    return number(
        member,
        Client.ADMIN,
        new BsonDocument("getParameter", new BsonInt32(1)).append(name, new BsonInt32(1)),
        name);
  }

  /** Empty if this user may not ask. */
  private static OptionalLong number(
      Client member, String database, BsonDocument command, String field) {
    try {
      BsonDocument reply = member.run(database, command);
      return reply.isNumber(field)
          ? OptionalLong.of(reply.getNumber(field).longValue())
          : OptionalLong.empty();
    } catch (StoreException e) {
      if (Client.code(e) != Client.UNAUTHORIZED) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }
}
