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
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Adds the run's statements to a store. Each member of a replica set answers at one cluster time.
 * The routers of a sharded cluster answer in a transaction, since a snapshot outside one can be
 * torn.
 */
final class WithStatements extends ForwardingStore {
  private static final String MARKER = Keys.name(Keys.of(Keys.MARKERS, 0));

  private final Map<String, Count> counts = new ConcurrentHashMap<>();
  private final List<BankStatement> statements = new ArrayList<>();
  private final List<Runnable> closing = new ArrayList<>();

  private WithStatements(Store store) {
    super(store);
  }

  static Store ofMembers(Store store, List<Client> members, List<Ingredient> ingredients) {
    WithStatements with = new WithStatements(store);
    for (int i = 0; i < members.size(); i++) {
      Client member = members.get(i);
      with.add(BlockingStore.copyName(i), ingredients, one -> ask(member.patient(), one));
    }
    return with;
  }

  static Store ofRouters(Store store, Client routers, List<Ingredient> ingredients) {
    WithStatements with = new WithStatements(store);
    AbandonedSessions abandoned = new AbandonedSessions(routers);
    with.closing.add(abandoned::close);
    with.add("routers", ingredients, one -> askInTransaction(routers.patient(), abandoned, one));
    return with;
  }

  private void add(String copy, List<Ingredient> ingredients, Function<Ingredient, Reply> ask) {
    Pool own = new Pool(copy + "-statement", 2, Client.SLOW);
    closing.add(own::close);
    for (Ingredient one : ingredients) {
      if (one.kind() == Ingredient.Kind.STATEMENT) {
        statements.add(
            new BankStatement(
                one.name(),
                copy,
                one.routine(),
                (ofEach, unwanted) -> own.call(() -> counted(one, ask))));
      }
    }
  }

  static Reply ask(Client member, Ingredient statement) {
    Client.Found marker = member.find(Documents.named(MARKER), 1, Client.readConcern("snapshot"));
    return new Reply(
        marker.rows().stream().map(row -> new String(row.value(), UTF_8)).findFirst().orElse(null),
        answers(
            member,
            statement,
            (database, query) ->
                member
                    .read(database, query, Client.snapshotAt(marker.at().orElseThrow()))
                    .documents()));
  }

  /** A transaction promises one snapshot only once it has committed on a majority. */
  static Reply askInTransaction(Client routers, AbandonedSessions abandoned, Ingredient statement) {
    try (Transaction open = new Transaction(routers, abandoned, Optional.of("snapshot"))) {
      byte[] marker = open.read(List.of(MARKER)).get(MARKER);
      List<Answer> answers = answers(routers, statement, open::query);
      open.commitOrFail();
      return new Reply(marker == null ? null : new String(marker, UTF_8), answers);
    }
  }

  private static List<Answer> answers(
      Client client,
      Ingredient statement,
      BiFunction<String, BsonDocument, List<BsonDocument>> read) {
    SpelledCommands commands = new SpelledCommands(client.rows());
    List<Answer> answers = new ArrayList<>();
    for (String text : Blanks.fill(statement, commands.words())) {
      BsonDocument query = SpelledCommands.parse(statement, text);
      String shown = query.toJson();
      String rows =
          read.apply(commands.takeDatabase(query), query).stream()
              .map(BsonDocument::toJson)
              .collect(Collectors.joining(", "));
      answers.add(Answer.shortened(shown, rows.isEmpty() ? "no document" : rows));
    }
    return answers;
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
    closing.forEach(Runnable::run);
    super.close();
  }

  private Reply counted(Ingredient statement, Function<Ingredient, Reply> ask) {
    try {
      Reply reply = ask.apply(statement);
      counts.merge(statement.name(), Count.WORKED, Count::plus);
      return reply;
    } catch (StoreException e) {
      counts.merge(statement.name(), Count.failure(String.valueOf(e.getMessage())), Count::plus);
      throw e;
    }
  }
}
