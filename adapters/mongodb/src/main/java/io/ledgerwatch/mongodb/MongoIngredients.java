package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.BankStatement.Reply;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Blanks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Runs shapes and upkeep jobs on the primary, or through a router. {@link MongoWriter} sends the
 * spellings.
 */
final class MongoIngredients implements IngredientSupport {
  private static final SortedMap<Long, Long> SAMPLE_LEGS = new TreeMap<>(Map.of(0L, -1L, 1L, 1L));

  /** As its first entry, this makes one transaction of a job. */
  private static final Pattern BEGIN =
      Pattern.compile("\\{\\s*\"?startTransaction\"?\\s*:\\s*1\\s*}");

  @Override
  public void validate(StoreSettings settings) {
    SpelledCommands commands = new SpelledCommands(Client.rows(settings));
    for (Ingredient one : settings.ingredients()) {
      one.requireNoPicks();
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
    Client primary = Client.toPrimary(settings, Client.SLOW);
    return new OnPrimary(primary, new AbandonedSessions(primary), settings.layout().sharded());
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

  private record OnPrimary(Client primary, AbandonedSessions abandoned, boolean sharded)
      implements Session {
    @Override
    public boolean apply(Ingredient ingredient) {
      SpelledCommands commands = new SpelledCommands(primary.rows());
      if (ingredient.kind() == Ingredient.Kind.SPELLING) {
        rehearse(commands, ingredient);
        return true;
      }
      if (ingredient.kind() == Ingredient.Kind.STATEMENT) {
        Reply reply =
            sharded
                ? WithStatements.askInTransaction(primary, abandoned, ingredient)
                : WithStatements.ask(primary, ingredient);
        return !reply.answers().isEmpty();
      }
      if (!isTransaction(ingredient)) {
        send(commands, ingredient, ingredient.sql(), primary::run);
        return true;
      }
      try (Transaction open = new Transaction(primary, abandoned, Optional.of("snapshot"))) {
        send(commands, ingredient, ingredient.sql().subList(1, ingredient.sql().size()), open::run);
        open.commitOrFail();
      }
      return true;
    }

    private static boolean isTransaction(Ingredient job) {
      return BEGIN.matcher(job.sql().get(0)).matches();
    }

    private void send(
        SpelledCommands commands,
        Ingredient ingredient,
        List<String> texts,
        BiFunction<String, BsonDocument, BsonDocument> run) {
      Slice slice = sharded ? Slice.draw(primary, new SplittableRandom()) : new Slice(0, 1, "", "");
      UnaryOperator<BsonDocument> send =
          SpelledCommands.pausing(command -> run.apply(commands.takeDatabase(command), command));
      Map<String, String> words = words(commands, slice);
      for (String text : texts) {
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
    }

    private void rehearse(SpelledCommands commands, Ingredient spelling) {
      try (Transaction open = new Transaction(primary, abandoned, Optional.empty())) {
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
      abandoned.close();
      primary.close();
    }
  }
}
