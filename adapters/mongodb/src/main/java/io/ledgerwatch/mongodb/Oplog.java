package io.ledgerwatch.mongodb;

import com.mongodb.client.ClientSession;
import io.ledgerwatch.api.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/** A member's oplog, which only MongoDB 6.0 is asked for. */
record Oplog(Client member) implements WithApplyOps.Entries, DroppedSnapshots.Log {
  private static final String LOCAL = "local";
  private static final BsonString NAME = new BsonString("oplog.rs");
  private static final int BATCH = 2000;

  /** How far back a row's last write is looked for. The audit waits meanwhile. */
  private static final int MAX_ENTRIES = 1_000_000;

  /** Refuses a user who may not read it. */
  void requireReadable() {
    try {
      first(0, 1);
    } catch (StoreException e) {
      if (Client.code(e) != Client.UNAUTHORIZED) {
        throw e;
      }
      throw new IllegalArgumentException(
          member
              + " is release 6.0 or older, whose change streams leave out what applyOps writes, and this"
              + " user may not read the oplog; grant it {role: \"read\", db: \"local\"}",
          e);
    }
  }

  @Override
  public Optional<BsonDocument> first(long after, long through) {
    BsonDocument filter =
        BsonDocument.parse("{op: 'c', lsid: {$exists: false}, 'o.applyOps': {$exists: true}}")
            .append(
                "ts",
                new BsonDocument("$gt", new BsonTimestamp(after))
                    .append("$lte", new BsonTimestamp(through)));
    BsonDocument find =
        BsonDocument.parse("{find: 'oplog.rs', limit: 1, singleBatch: true}")
            .append("filter", filter);
    return Client.batch(member.run(LOCAL, find).getDocument("cursor")).stream().findFirst();
  }

  @Override
  public void backFrom(long version, Predicate<LoggedRows.Write> reader) {
    Client from = member.patient();
    BsonDocument collection = collection();
    BsonArray ours = new BsonArray();
    collection.forEach(
        (field, value) -> {
          ours.add(new BsonDocument(field, value));
          ours.add(new BsonDocument("o.applyOps." + field, value));
        });
    BsonDocument filter =
        new BsonDocument("ts", new BsonDocument("$lte", new BsonTimestamp(version)))
            .append("$or", ours);
    BsonDocument command =
        BsonDocument.parse("{find: 'oplog.rs', sort: {$natural: -1}}")
            .append("filter", filter)
            .append("limit", new BsonInt32(MAX_ENTRIES));
    try (ClientSession session = from.session()) {
      while (true) {
        BsonDocument cursor =
            from.run(session, LOCAL, command.append("batchSize", new BsonInt32(BATCH)))
                .getDocument("cursor");
        BsonInt64 id = cursor.getInt64("id");
        boolean wantsMore =
            Client.batch(cursor).stream()
                .flatMap(entry -> writes(entry.getTimestamp("ts").getValue(), entry, collection))
                .allMatch(reader);
        if (id.getValue() == 0) {
          return;
        }
        if (!wantsMore) {
          from.run(
              session,
              LOCAL,
              new BsonDocument("killCursors", NAME).append("cursors", new BsonArray(List.of(id))));
          return;
        }
        command = new BsonDocument("getMore", id).append("collection", NAME);
      }
    }
  }

  /** An entry's writes to a collection, the last first. */
  static Stream<LoggedRows.Write> writes(
      long version, BsonDocument entry, BsonDocument collection) {
    String kind = entry.getString("op").getValue();
    BsonDocument body = entry.getDocument("o", new BsonDocument());
    if (kind.equals("c") && body.get("applyOps") instanceof BsonArray nested) {
      List<BsonValue> reversed = new ArrayList<>(nested);
      Collections.reverse(reversed);
      return reversed.stream().flatMap(each -> writes(version, each.asDocument(), collection));
    }
    String naming = entry.containsKey("ui") && collection.containsKey("ui") ? "ui" : "ns";
    BsonDocument target = kind.equals("u") ? entry.getDocument("o2", body) : body;
    return Set.of("i", "u", "d").contains(kind)
            && Objects.equals(entry.get(naming), collection.get(naming))
            && target.get(Documents.ID) instanceof BsonString name
        ? Stream.of(new LoggedRows.Write(version, name.getValue(), kind, body))
        : Stream.empty();
  }

  /** The fields by which an entry names the run's collection. Its id counts before its name. */
  private BsonDocument collection() {
    BsonDocument named =
        new BsonDocument("name", new BsonString(member.rows().getCollectionName()));
    BsonDocument list = BsonDocument.parse("{listCollections: 1}").append("filter", named);
    BsonDocument fields = new BsonDocument("ns", new BsonString(member.rows().getFullName()));
    Client.batch(member.run(list).getDocument("cursor"))
        .forEach(found -> fields.append("ui", found.getDocument("info").getBinary("uuid")));
    return fields;
  }
}
