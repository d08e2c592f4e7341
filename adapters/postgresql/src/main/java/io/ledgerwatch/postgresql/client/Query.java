package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One or more queries, and what their rows mean. They take one round trip together. The server runs
 * them in order, each with a snapshot of its own, and all fail if one does.
 */
public final class Query<T> {
  private final String text;
  private final List<Object> parameters;
  private final Reader<T> reader;

  /** Reads the statement's next results, and moves past them. */
  private interface Reader<T> {
    T read(PreparedStatement statement) throws SQLException;
  }

  private Query(String text, List<Object> parameters, Reader<T> reader) {
    this.text = text;
    this.parameters = parameters;
    this.reader = reader;
  }

  public static <T> Query<List<T>> rows(Sql.RowReader<T> row, String text, Object... parameters) {
    return new Query<>(
        text,
        List.of(parameters),
        statement -> {
          List<T> items = new ArrayList<>();
          try (ResultSet rows = statement.getResultSet()) {
            while (rows.next()) {
              items.add(row.read(rows));
            }
          }
          statement.getMoreResults();
          return items;
        });
  }

  /** For a query that always has one row. */
  public static <T> Query<T> row(Sql.RowReader<T> row, String text, Object... parameters) {
    return rows(row, text, parameters).map(all -> all.get(0));
  }

  public <R> Query<R> map(Function<T, R> meaning) {
    return new Query<>(text, parameters, statement -> meaning.apply(reader.read(statement)));
  }

  /** This query, and then another. */
  public <U, R> Query<R> and(Query<U> next, BiFunction<T, U, R> both) {
    return new Query<>(
        text + ";\n" + next.text,
        Stream.concat(parameters.stream(), next.parameters.stream()).toList(),
        statement -> both.apply(reader.read(statement), next.reader.read(statement)));
  }

  public T on(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      Sql.bind(statement, parameters.toArray());
      statement.execute();
      return reader.read(statement);
    }
  }
}
