package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Blanks;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Runs shapes and upkeep jobs on the primary, or through a router. {@link MongoWriter} sends the
 * spellings.
 */
final class MongoIngredients implements IngredientSupport {
  private static final SortedMap<Long, Long> SAMPLE_LEGS = new TreeMap<>(Map.of(0L, -1L, 1L, 1L));

  @Override
  public void validate(StoreSettings settings) {
    SpelledCommands commands = new SpelledCommands(Client.rows(settings));
    for (Ingredient one : settings.ingredients()) {
      one.requireNoPicks();
      if (one.kind() == Ingredient.Kind.STATEMENT && MongoOptions.of(settings).shards() > 0) {
        throw new IllegalArgumentException(
            "only the members of a replica set are asked statements");
      }
      if (one.kind() == Ingredient.Kind.SPELLING) {
        commands.transfer(one, SAMPLE_LEGS, command -> requireOpenEnded(one, command));
      } else {
        Blanks.fill(one, words(commands, new Slice(0, 1, "", "")))
            .forEach(text -> SpelledCommands.parse(one, Ingredient.text(text)));
      }
    }
  }

  @Override
  public String release(StoreSettings settings) {
    if (settings.owned()) {
      return LocalMongo.release(settings);
    }
    try (Client primary = Client.toPrimary(settings, Client.QUICK)) {
      return ReplicaSet.ask(primary, "buildInfo").getString("version").getValue();
    }
  }

  @Override
  public Session open(StoreSettings settings) {
    return new OnPrimary(Client.toPrimary(settings, Client.SLOW), settings.layout().sharded());
  }

  private static BsonDocument requireOpenEnded(Ingredient spelling, BsonDocument command) {
    if (command.containsKey("commitTransaction") || command.containsKey("abortTransaction")) {
      throw new IllegalArgumentException(
          "the spelling \"%s\" ends its transaction, which must still get the transfer's receipt"
              .formatted(spelling.name()));
    }
    return new BsonDocument();
  }

  private static Map<String, String> words(SpelledCommands commands, Slice slice) {
    Map<String, String> words = commands.words();
    words.put("found", "[]");
    words.put("low", "NumberLong(\"" + slice.min() + "\")");
    words.put("high", "NumberLong(\"" + slice.max() + "\")");
    words.put("owner", SpelledCommands.escaped(slice.owner()));
    words.put("other_shard", SpelledCommands.escaped(slice.other()));
    return words;
  }

  private record OnPrimary(Client primary, boolean sharded) implements Session {
    @Override
    public boolean apply(Ingredient ingredient) {
      SpelledCommands commands = new SpelledCommands(primary.rows());
      if (ingredient.kind() == Ingredient.Kind.SPELLING) {
        rehearse(commands, ingredient);
        return true;
      }
      if (ingredient.kind() == Ingredient.Kind.STATEMENT) {
        if (sharded) {
          require("only the members of a replica set are asked statements");
        }
        return !WithStatements.ask(primary, ingredient).answers().isEmpty();
      }
      Slice slice = sharded ? Slice.draw(primary, new SplittableRandom()) : new Slice(0, 1, "", "");
      UnaryOperator<BsonDocument> send =
          SpelledCommands.pausing(command -> primary.run(commands.takeDatabase(command), command));
      Map<String, String> words = words(commands, slice);
      for (String text : ingredient.sql()) {
        try {
          String filled = Blanks.fill(ingredient, Ingredient.text(text), words);
          BsonDocument reply = send.apply(SpelledCommands.parse(ingredient, filled));
          require(SpelledCommands.error(reply));
          words.put(
              "found",
              SpelledCommands.documents(reply)
                  .map(BsonDocument::toJson)
                  .collect(Collectors.joining(", ", "[", "]")));
        } catch (StoreException e) {
          if (!Ingredient.mayFail(text)) {
            throw e;
          }
        }
      }
      return true;
    }

    private void rehearse(SpelledCommands commands, Ingredient spelling) {
      try (AbandonedSessions abandoned = new AbandonedSessions(primary);
          Transaction open = new Transaction(primary, abandoned, Optional.empty())) {
        require(open.spell(commands, spelling, SAMPLE_LEGS));
        open.abort();
      }
    }

    private static void require(String error) {
      if (!error.isEmpty()) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, error);
      }
    }

    @Override
    public void close() {
      primary.close();
    }
  }
}
