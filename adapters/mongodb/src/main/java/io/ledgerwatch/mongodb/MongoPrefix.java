package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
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
  /**
   * A validator that is never applied. It is the only text that a collection has from the moment it
   * is made, so it shows whose an empty one is.
   */
  private static final BsonDocument LABEL =
      BsonDocument.parse("{$jsonSchema: {description: 'made by Ledgerwatch'}}");

  private final Client primary;
  private final StoreSettings settings;

  MongoPrefix(Client primary, StoreSettings settings) {
    super(
        "the MongoDB collection \"" + primary.rows() + "\"",
        new MongoWriter(primary, List.of(), settings));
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

  /** Only an empty collection is spread over the shards at once, so this comes before any row. */
  @Override
  protected void create() {
    Optional<BsonDocument> existing = collectionOptions();
    if (existing.isEmpty()) {
      write(
          primary
              .command("create")
              .append("validator", LABEL)
              .append("validationLevel", new BsonString("off")));
    } else if (!isLabelled(existing.get())) {
      throw new IllegalArgumentException(
          "someone else made the MongoDB collection \""
              + primary.rows()
              + "\"; choose another store.prefix");
    }
    if (settings.layout().sharded()) {
      BsonString rows = new BsonString(primary.rows().getFullName());
      primary.run(
          Client.ADMIN, new BsonDocument("shardCollection", rows).append("key", ChunkMap.KEY));
    }
  }

  /** Drops the empty collection of a claim that was cut short before its first row. */
  void removeUnused() {
    if (collectionOptions().filter(MongoPrefix::isLabelled).isPresent()
        && page("", null, 1).isEmpty()
        && foreignRow().isEmpty()) {
      deleteAll();
    }
  }

  /** Nothing if there is no such collection. */
  private Optional<BsonDocument> collectionOptions() {
    BsonDocument named =
        new BsonDocument("name", new BsonString(primary.rows().getCollectionName()));
    BsonDocument list = BsonDocument.parse("{listCollections: 1}").append("filter", named);
    return Client.batch(primary.run(list).getDocument("cursor")).stream()
        .map(collection -> collection.getDocument("options"))
        .findFirst();
  }

  private static boolean isLabelled(BsonDocument options) {
    return LABEL.equals(options.get("validator"));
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
