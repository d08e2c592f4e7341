package io.ledgerwatch.mongodb;

import com.mongodb.MongoNamespace;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Blanks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInvalidOperationException;
import org.bson.BsonString;
import org.bson.json.JsonParseException;

/** Makes commands from an ingredient's statements, which are in MongoDB's extended JSON. */
record SpelledCommands(MongoNamespace rows) {
  /** No command of the server's: the client waits for up to so many milliseconds. */
  private static final String PAUSE = "pause";

  /** The blanks that every kind has. Each but the numbers stands inside a string's quotes. */
  Map<String, String> words() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new HashMap<>(
        Map.of(
            "rows",
            escaped(rows.getCollectionName()),
            "database",
            escaped(rows.getDatabaseName()),
            "random",
            Long.toHexString(random.nextLong()),
            "number",
            Integer.toString(random.nextInt(100)),
            "other",
            Integer.toString(random.nextInt(100))));
  }

  /**
   * Sends a transfer's commands in turn, and says what the first that failed has met.
   *
   * @param legs the change to each account
   * @param send gives each command's reply
   * @return empty if all have worked
   */
  String transfer(
      Ingredient spelling, SortedMap<Long, Long> legs, UnaryOperator<BsonDocument> send) {
    Map<String, String> whole = words();
    whole.put(
        "ids",
        legs.keySet().stream().map(id -> '"' + name(id) + '"').collect(Collectors.joining(", ")));
    Map<String, Long> read = new HashMap<>();
    for (String statement : spelling.sql()) {
      List<Map<String, String>> each =
          legs.entrySet().stream().map(leg -> leg(leg.getKey(), leg.getValue(), read)).toList();
      Ingredient one = new Ingredient(spelling.name(), spelling.kind(), List.of(statement));
      for (String text : Blanks.fill(one, whole, each)) {
        BsonDocument reply = send.apply(parse(spelling, text));
        if (!error(reply).isEmpty()) {
          return error(reply);
        }
        documents(reply)
            .filter(row -> row.isString(Documents.ID) && row.isNumber(Documents.VALUE))
            .forEach(
                row ->
                    read.put(
                        row.getString(Documents.ID).getValue(),
                        row.getNumber(Documents.VALUE).longValue()));
      }
    }
    return "";
  }

  /** Sends all but a pause, which it waits for. */
  static UnaryOperator<BsonDocument> pausing(UnaryOperator<BsonDocument> send) {
    return command -> {
      if (!command.isNumber(PAUSE)) {
        return send.apply(command);
      }
      long most = TimeUnit.MILLISECONDS.toNanos(command.getNumber(PAUSE).longValue());
      LockSupport.parkNanos((long) (ThreadLocalRandom.current().nextDouble() * most));
      return new BsonDocument();
    };
  }

  /** Takes the name of the database out of a command that has one, as {@code $db}. */
  String takeDatabase(BsonDocument command) {
    return command.remove("$db") instanceof BsonString name
        ? name.getValue()
        : rows.getDatabaseName();
  }

  /** A write tells of a failure in a reply that is otherwise good. Empty if there is none. */
  static String error(BsonDocument reply) {
    if (reply.isNumber("nErrors") && reply.getNumber("nErrors").intValue() > 0) {
      return reply.toJson();
    }
    return reply.containsKey("writeErrors") ? reply.getArray("writeErrors").get(0).toString() : "";
  }

  static BsonDocument parse(Ingredient ingredient, String text) {
    try {
      return BsonDocument.parse(text);
    } catch (JsonParseException | BsonInvalidOperationException e) {
      throw new IllegalArgumentException(
          "the ingredient \"%s\" has a statement that is no JSON object: %s"
              .formatted(ingredient.name(), e.getMessage()),
          e);
    }
  }

  static String name(long account) {
    return Keys.name(Keys.of(Keys.ACCOUNTS, account));
  }

  static String escaped(String text) {
    return text.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
  }

  /** An account that no command has returned counts as empty, as it would to an application. */
  private static Map<String, String> leg(long id, long change, Map<String, Long> read) {
    return Map.of(
        "id", name(id),
        "change", "NumberLong(\"" + change + "\")",
        "moved", "NumberLong(\"" + Math.addExact(read.getOrDefault(name(id), 0L), change) + "\")");
  }

  static Stream<BsonDocument> documents(BsonDocument reply) {
    if (reply.isDocument("cursor")) {
      return Client.batch(reply.getDocument("cursor")).stream();
    }
    return reply.isDocument("value") ? Stream.of(reply.getDocument("value")) : Stream.empty();
  }
}
