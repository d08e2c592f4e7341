package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.BankStatement.Reply;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Blanks;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Adds the run's statements to a replica set. Each member answers at one cluster time. */
final class WithStatements extends ForwardingStore {
  private final Map<String, Count> counts = new ConcurrentHashMap<>();
  private final List<BankStatement> statements = new ArrayList<>();
  private final List<Pool> threads = new ArrayList<>();

  WithStatements(Store store, List<Client> members, List<Ingredient> ingredients) {
    super(store);
    for (Client member : members) {
      String copy = BlockingStore.copyName(threads.size());
      Pool own = new Pool(copy + "-statement", 2, Client.SLOW);
      threads.add(own);
      for (Ingredient one : ingredients) {
        if (one.kind() == Ingredient.Kind.STATEMENT) {
          statements.add(
              new BankStatement(
                  one.name(),
                  copy,
                  one.routine(),
                  (ofEach, unwanted) -> own.call(() -> counted(member.patient(), one))));
        }
      }
    }
  }

  static Reply ask(Client member, Ingredient statement) {
    SpelledCommands commands = new SpelledCommands(member.rows());
    Client.Found marker =
        member.find(
            Documents.named(Keys.name(Keys.of(Keys.MARKERS, 0))),
            1,
            Client.readConcern("snapshot"));
    List<Answer> answers = new ArrayList<>();
    for (String text : Blanks.fill(statement, commands.words())) {
      BsonDocument query = SpelledCommands.parse(statement, text);
      String shown = query.toJson();
      String rows =
          member
              .read(
                  commands.takeDatabase(query), query, Client.snapshotAt(marker.at().orElseThrow()))
              .documents()
              .stream()
              .map(BsonDocument::toJson)
              .collect(Collectors.joining(", "));
      answers.add(Answer.shortened(shown, rows.isEmpty() ? "no document" : rows));
    }
    return new Reply(
        marker.rows().stream().map(row -> new String(row.value(), UTF_8)).findFirst().orElse(null),
        answers);
  }

  @Override
  public List<BankStatement> statements() {
    return List.copyOf(statements);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    Map<String, Count> all = new HashMap<>(super.spellingCounts());
    all.putAll(counts);
    return all;
  }

  @Override
  public void close() {
    threads.forEach(Pool::close);
    super.close();
  }

  private Reply counted(Client member, Ingredient statement) {
    try {
      Reply reply = ask(member, statement);
      counts.merge(statement.name(), Count.WORKED, Count::plus);
      return reply;
    } catch (StoreException e) {
      counts.merge(statement.name(), Count.failure(String.valueOf(e.getMessage())), Count::plus);
      throw e;
    }
  }
}
