package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver here ignores every limit, and stands still in one method until it is let go. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimedConnectionTest {
  private static final Duration LONG = Duration.ofHours(1);

  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> stuck = new CompletableFuture<>();
  private final CompletableFuture<Boolean> letGo = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  @Test
  void aLoginThatIsNeverAnsweredFails() {
    Connections.Opener silent =
        () -> {
          letGo.join();
          return driver(Connection.class, "");
        };
    assertThatThrownBy(() -> TimedConnection.open(silent, Duration.ofMillis(50)))
        .hasMessageContaining("no answer within 50 ms");
    letGo.complete(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareStatement", "executeQuery", "next", "getString"})
  void aCallThatIsNeverAnsweredFailsAndItsTransactionIsEndedLater(String method)
      throws SQLException {
    Connection connection = TimedConnection.open(() -> driver(Connection.class, method), LONG);
    Sql.limit(connection, 200);

    assertThatThrownBy(() -> Sql.text(connection, "query")).hasMessageContaining("no answer");
    assertThatThrownBy(connection::commit).hasMessageContaining("given up");

    letGo.complete(true);
    closed.join();
    assertThat(calls).endsWith("abort", "rollback", "close").doesNotContain("commit");
  }

  @Test
  void anAbortFreesTheCallerAndReachesTheDriverOnlyOnceItIsIdle() throws SQLException {
    Connection connection = TimedConnection.open(() -> driver(Connection.class, "commit"), LONG);
    var unused = stuck.thenRunAsync(() -> Connections.abort(connection));

    assertThatThrownBy(connection::commit).hasMessageContaining("given up");
    assertThat(calls).doesNotContain("abort");

    letGo.complete(true);
    closed.join();
  }

  private <T> T driver(Class<T> type, String stuckIn) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              calls.add(method.getName());
              if (method.getName().equals(stuckIn)) {
                stuck.complete(true);
                letGo.join();
              }
              if (method.getName().equals("close") && type == Connection.class) {
                closed.complete(true);
              }
              return switch (method.getName()) {
                case "prepareStatement" -> driver(PreparedStatement.class, stuckIn);
                case "executeQuery" -> driver(ResultSet.class, stuckIn);
                case "next" -> true;
                case "getNetworkTimeout" -> 0;
                default -> null;
              };
            }));
  }
}
