package io.ledgerwatch.mariadb.galera;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The server is made up. Like MariaDB from 11.4, it gives no end for a transaction's events. */
class BinlogFileTest {
  private static final long LAST_EVENT = 350;

  private final List<Long> offsets = new ArrayList<>();

  @Test
  void aFileIsPagedThroughEventsWhoseEndIsGivenAsZero() throws SQLException {
    Connection server =
        fake(Connection.class, (self, method, arguments) -> query((String) arguments[0]));

    assertThat(BinlogFile.read(server, 1, "binlog.000001").first()).isEqualTo(7);
    assertThat(offsets).containsExactly(4L, 104L, 204L, 304L);
  }

  private PreparedStatement query(String text) {
    int limit = Integer.parseInt(text.substring(text.lastIndexOf(' ') + 1));
    return fake(
        PreparedStatement.class,
        (self, method, arguments) -> {
          if (method.getName().startsWith("set") && arguments[1] instanceof Long offset) {
            assertThat(offsets).as("offsets that were already read").doesNotContain(offset);
            offsets.add(offset);
          }
          return method.getName().equals("executeQuery")
              ? events(offsets.get(offsets.size() - 1), limit)
              : null;
        });
  }

  /** Each event takes one byte, and only the file's last one begins a commit of the cluster. */
  private static ResultSet events(long from, int limit) {
    AtomicLong at = new AtomicLong(from - 1);
    return fake(
        ResultSet.class,
        (self, method, arguments) ->
            switch (arguments == null ? method.getName() : (String) arguments[0]) {
              case "next" -> at.incrementAndGet() <= Math.min(LAST_EVENT, from + limit - 1);
              case "Pos" -> at.get();
              case "End_log_pos" -> 0L;
              case "Event_type" -> at.get() == LAST_EVENT ? "Gtid" : "Write_rows_v1";
              case "Info" -> at.get() == LAST_EVENT ? "BEGIN GTID 1-1-7" : "table_id: 29";
              default -> null;
            });
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            BinlogFileTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
