package io.ledgerwatch.mariadb.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.testing.KnownIssue;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The races that these guard against last microseconds, so the server is made up. */
class DatabaseTest {
  private static final String IN_ORDER = "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY";

  private final List<String> sent = new ArrayList<>();

  @Test
  void aSnapshotIsTakenBetweenTwoCommitsAndThenLocksEveryTable() throws SQLException {
    new Database(Product.MARIADB, "bank").beginSnapshot(server(Stream.of("1")));

    assertThat(sent).hasSize(2).startsWith(IN_ORDER);
    assertThat(sent.get(1)).contains("`bank`.account", "`bank`.receipt", "`bank`.marker");
  }

  @Test
  void itIsTakenAgainIfATableMayHaveBeenSwappedBeforeItsLock() throws SQLException {
    new Database(Product.MARIADB, "bank").beginSnapshot(server(Stream.of("0", "1")));

    assertThat(sent).filteredOn(IN_ORDER::equals).hasSize(2);
  }

  @Test
  void itFailsWhileTablesKeepBeingSwapped() {
    assertThatThrownBy(
            () ->
                new Database(Product.MARIADB, "bank")
                    .beginSnapshot(server(Stream.generate(() -> "0"))))
        .hasMessageContaining("being replaced");
  }

  @ParameterizedTest
  @CsvSource({"account, 1, false", "receipt, 1, false", "bank, 3, true"})
  void rowsAreGoneOnlyIfAllTablesAreMissing(String table, int looksAway, boolean gone)
      throws SQLException {
    assertThat(countsAsGone(table, looksAway)).isEqualTo(gone);
  }

  @Test
  @KnownIssue(
      value = "one dropped table is taken for a slow swap",
      failsWith = "gone, as it never comes back")
  void theRowsOfOneTableThatStaysAwayAreGone() throws SQLException {
    assertThat(countsAsGone("account", 1_000_000)).as("gone, as it never comes back").isTrue();
  }

  @Test
  void aTableWhoseSecondRenameComesLateIsNotGone() throws SQLException {
    assertThat(countsAsGone("account", 150)).as("gone, though it comes back").isFalse();
  }

  private boolean countsAsGone(String table, int looksAway) throws SQLException {
    SQLException noTable = new SQLException("no such table", "42S02", 1146);
    AtomicInteger looks = new AtomicInteger();
    InvocationHandler statement =
        (self, method, arguments) -> {
          if (!method.getName().equals("execute")) {
            return null;
          }
          if (((String) arguments[0]).contains(table) && looks.incrementAndGet() <= looksAway) {
            throw noTable;
          }
          return true;
        };
    Connection server =
        fake(Connection.class, (self, method, arguments) -> fake(Statement.class, statement));

    return new Database(Product.MARIADB, "bank").lacksTable(server, noTable);
  }

  /** Answers each query with the next of these: whether the tables are as at the last one. */
  private Connection server(Stream<String> answers) {
    Iterator<String> answer = answers.iterator();
    InvocationHandler statement =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "execute" -> sent.add((String) arguments[0]);
              case "executeQuery" -> oneRow(answer.next());
              default -> null;
            };
    return fake(
        Connection.class,
        (self, method, arguments) -> {
          if (method.getName().equals("prepareStatement")) {
            sent.add((String) arguments[0]);
          }
          return fake(PreparedStatement.class, statement);
        });
  }

  private static ResultSet oneRow(String value) {
    Iterator<Boolean> more = List.of(true, false).iterator();
    return fake(
        ResultSet.class,
        (self, method, arguments) ->
            switch (method.getName()) {
              case "next" -> more.next();
              case "getString" -> value;
              default -> null;
            });
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            DatabaseTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
