package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.Prefix;
import java.util.List;
import java.util.Optional;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** The run's collection. */
final class MongoPrefix extends Prefix {
  private final Client primary;
  private final StoreSettings settings;

  /** Whether this claim, which may be tried again, has begun to make the collection. */
  private boolean making;

  MongoPrefix(Client primary, StoreSettings settings) {
    super(
        "the MongoDB collection \"" + primary.rows() + "\"",
        new MongoWriter(primary, List.of(), MongoOptions.of(settings), Style.CONDITIONAL));
    this.primary = primary;
    this.settings = settings;
  }

  @Override
  public List<NamedRow> page(String from, @Nullable String to, int limit) {
    return primary.find(Documents.between(from, to), limit, Client.readConcern("local")).rows();
  }

  @Override
  protected Optional<String> foreignRow() {
    BsonDocument unnamed = BsonDocument.parse("{_id: {$not: {$gte: ''}}}");
    BsonDocument reply = primary.run(primary.findCommand(unnamed, 1, Client.readConcern("local")));
    return Client.batch(reply.getDocument("cursor")).stream()
        .map(document -> String.valueOf(document.get(Documents.ID)))
        .findFirst()
        .or(super::foreignRow);
  }

  /** This adapter writes no pins. */
  @Override
  protected boolean isPin(byte[] value) {
    return false;
  }

  /**
   * The first row makes the collection, so that none is ever left without the owner's mark. But
   * only an empty one is spread over the shards at once.
   */
  @Override
  protected void create() {
    BsonDocument list =
        BsonDocument.parse("{listCollections: 1, nameOnly: true, authorizedCollections: true}")
            .append(
                "filter",
                new BsonDocument("name", new BsonString(primary.rows().getCollectionName())));
    if (!making && !Client.batch(primary.run(list).getDocument("cursor")).isEmpty()) {
      throw new IllegalArgumentException(
          "someone else made the MongoDB collection \""
              + primary.rows()
              + "\"; choose another store.prefix");
    }
    making = settings.owned() || settings.layout().sharded();
    if (settings.owned()) {
      write(
          primary
              .command("create")
              .append("changeStreamPreAndPostImages", BsonDocument.parse("{enabled: true}")));
    }
    if (settings.layout().sharded()) {
      BsonString rows = new BsonString(primary.rows().getFullName());
      primary.run(
          Client.ADMIN, new BsonDocument("shardCollection", rows).append("key", ChunkMap.KEY));
    }
  }

  @Override
  protected void delete(List<String> names) {
    BsonDocument all =
        new BsonDocument("q", Documents.anyOf(names)).append("limit", new BsonInt32(0));
    BsonDocument reply =
        write(primary.command("delete").append("deletes", new BsonArray(List.of(all))));
    if (reply.containsKey("writeErrors")) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "MongoDB kept rows: " + reply.get("writeErrors"));
    }
  }

  @Override
  protected void deleteAll() {
    ReplicaSet.endSessions(settings); // The drop would wait for their locks.
    write(primary.command("drop"));
  }

  private BsonDocument write(BsonDocument command) {
    return primary.run(command.append("writeConcern", MongoOptions.onMajority()));
  }
}
