package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The two sums of each table differ, and no row explains it. */
class BothPathsTest {
  private final Connection findsNoRow = empty(Connection.class);

  @Test
  void inOneSnapshotThatIsDamage() throws SQLException {
    assertThat(new BothPaths(new Uneven(true), () -> {}).compare(findsNoRow)).isNotEmpty();
  }

  @Test
  void withNoSnapshotAWriteMayHaveComeBetween() throws SQLException {
    assertThat(new BothPaths(new Uneven(false), () -> {}).compare(findsNoRow)).isEmpty();
  }

  private static <T> T empty(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            BothPathsTest.class.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "prepareStatement" -> empty(PreparedStatement.class);
                  case "executeQuery" -> empty(ResultSet.class);
                  case "getNetworkTimeout" -> 0;
                  case "next" -> false;
                  default -> null;
                }));
  }

  private record Uneven(boolean snapshots) implements Dialect {
    @Override
    public SqlChecks checks() {
      throw new UnsupportedOperationException();
    }

    @Override
    public LedgerNames columns() {
      return LedgerNames.PLAIN;
    }

    @Override
    public String identifier(String name) {
      return name;
    }

    @Override
    public String name(SqlTable table) {
      return table.label();
    }

    @Override
    public void eachRow(Connection connection, String select, Consumer<byte[]> rows) {
      rows.accept(SqlTable.value(select));
    }

    @Override
    public void beginSnapshot(Connection connection) {}

    @Override
    public boolean hasSnapshots(Connection connection, SqlTable table) {
      return snapshots;
    }

    @Override
    public boolean lacksTable(Connection connection, SQLException failure) {
      return false;
    }
  }
}
