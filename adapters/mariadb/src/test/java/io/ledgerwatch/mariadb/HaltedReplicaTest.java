package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HaltedReplicaTest {
  private static final Database BANK = new Database(Product.MARIADB, "bank");

  @ParameterizedTest
  @CsvSource({
    "MYSQL, No, 1032, bank.account, true",
    "MARIADB, No, 1032, bank.account, true",
    "MARIADB, Yes, 1032, bank.account, false",
    "MARIADB, No, 1205, bank.account, false",
    "MARIADB, No, 1032, bank.accounting, false",
    "MARIADB, No, 1032, databank.account, false"
  })
  void onlyAMissingRowOfTheRunsIsAHalt(
      Product product, String running, int code, String table, boolean halted) throws SQLException {
    Map<String, Object> status =
        Map.of(
            "Slave_SQL_Running",
            running,
            "Last_SQL_Errno",
            code,
            "Last_SQL_Error",
            "Could not execute Update_rows_v1 event on table " + table + "; why");
    Iterator<Boolean> more = List.of(true, false).iterator();
    ResultSet rows =
        fake(
            ResultSet.class,
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "next" -> more.next();
                  case "getString", "getInt" -> status.get((String) arguments[0]);
                  default -> null;
                });
    PreparedStatement query = fake(PreparedStatement.class, (self, method, arguments) -> rows);
    Connection replica = fake(Connection.class, (self, method, arguments) -> query);

    assertThat(HaltedReplica.mishaps(replica, new Database(product, "bank")).halt().isEmpty())
        .isNotEqualTo(halted);
  }

  @Test
  void aLoginThatMayNotAskLearnsOfNone() throws SQLException {
    Connection replica =
        fake(
            Connection.class,
            (self, method, arguments) -> {
              throw new SQLException("Access denied", "42000", 1227);
            });

    assertThat(HaltedReplica.mishaps(replica, BANK)).isEqualTo(Mishaps.NONE);
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(
        Proxy.newProxyInstance(
            HaltedReplicaTest.class.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
