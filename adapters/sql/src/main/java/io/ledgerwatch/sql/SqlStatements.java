package io.ledgerwatch.sql;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.BankStatement.Reply;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.KnownSecrets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks one SQL server the statements among a run's ingredients. Each subject gets a snapshot of its
 * own, which is rolled back. Every entry of the statement that holds a query is one answer.
 */
public final class SqlStatements {
  private final Dialect dialect;
  private final IngredientSql sql;
  private final Supplier<CompletableFuture<Snapshots.Snapshot>> snapshots;
  private final Map<String, Count> counts;

  /**
   * Asks nothing yet.
   *
   * @param snapshots opens a {@link SqlSnapshot}
   * @param counts a thread-safe map, to which each try of a statement that is not routine is added
   */
  public SqlStatements(
      Dialect dialect,
      IngredientSql sql,
      Supplier<CompletableFuture<Snapshots.Snapshot>> snapshots,
      Map<String, Count> counts) {
    this.dialect = dialect;
    this.sql = sql;
    this.snapshots = snapshots;
    this.counts = counts;
  }

  /** The statements among these, for the copy that this server is. */
  public Stream<BankStatement> among(List<Ingredient> ingredients, String copy) {
    return ingredients.stream()
        .filter(one -> one.kind() == Ingredient.Kind.STATEMENT && !one.onFollower())
        .map(
            one ->
                new BankStatement(
                    one.name(),
                    copy,
                    one.routine(),
                    (ofEach, unwanted) ->
                        ask(one, ofEach, unwanted)
                            .whenComplete((reply, failure) -> count(one, reply, failure))));
  }

  private CompletableFuture<Reply> ask(
      Ingredient statement, boolean ofEach, CompletionStage<?> unwanted) {
    return snapshots
        .get()
        .thenCompose(
            snapshot -> {
              var unused = unwanted.thenRun(snapshot::cancel);
              return ((SqlSnapshot) snapshot)
                  .sheltered(connection -> reply(connection, statement, ofEach))
                  .whenComplete((reply, failure) -> snapshot.close());
            });
  }

  private Reply reply(Connection connection, Ingredient statement, boolean ofEach)
      throws SQLException {
    int usualMillis = connection.getNetworkTimeout();
    String marker =
        Sql.text(
                connection,
                "SELECT %s FROM %s WHERE %s = 0"
                    .formatted(
                        dialect.quotedColumn(SqlTable.MARKER),
                        dialect.name(SqlTable.MARKER),
                        dialect.quotedId(SqlTable.MARKER)))
            .orElse(null);
    List<Answer> answers = List.of();
    List<Map<String, String>> subjects = sql.subjects(connection, statement);
    for (int i = 0; i < (ofEach ? subjects.size() : Math.min(1, subjects.size())); i++) {
      if (i > 0) {
        Sql.execute(connection, "ROLLBACK");
        dialect.beginSnapshot(connection);
      }
      connection.setNetworkTimeout(Runnable::run, SqlChecks.millis(BankStatement.LIMIT));
      List<Answer> given =
          answers(
              connection,
              IngredientSql.statements(connection, statement, subjects.get(i), 1)
                  .orElse(List.of()));
      answers = given.isEmpty() ? answers : given;
      if (Answer.dissenting(answers).isPresent()) {
        dialect.requireAsInSnapshot(connection);
        break;
      }
    }
    connection.setNetworkTimeout(Runnable::run, usualMillis);
    return new Reply(marker, answers);
  }

  /** An entry with no query is shown with the next that has one, since it prepares that. */
  private static List<Answer> answers(Connection connection, List<String> entries)
      throws SQLException {
    List<Answer> answers = new ArrayList<>();
    List<String> sent = new ArrayList<>();
    for (String entry : entries) {
      sent.add(entry);
      StringJoiner rows = new StringJoiner(", ").setEmptyValue("no row");
      if (Sql.script(connection, entry, row -> rows.add(text(row)))) {
        UnaryOperator<String> hider = KnownSecrets.ofProcess().hider();
        answers.add(
            Answer.shortened(hider.apply(String.join("; ", sent)), hider.apply(rows.toString())));
        sent.clear();
      }
    }
    return answers;
  }

  private static String text(ResultSet row) throws SQLException {
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      values.add(Objects.requireNonNullElse(row.getString(column), "NULL"));
    }
    return values.toString();
  }

  /** With fewer than two answers nothing was compared, which is no coverage. */
  private void count(Ingredient statement, @Nullable Reply reply, @Nullable Throwable failure) {
    if (statement.routine()) {
      return;
    }
    if (failure != null) {
      counts.merge(
          statement.name(),
          Count.failure(String.valueOf(StoreException.of(failure).getMessage())),
          Count::plus);
    } else if (reply != null && reply.answers().size() > 1) {
      counts.merge(statement.name(), Count.WORKED, Count::plus);
    }
  }
}
