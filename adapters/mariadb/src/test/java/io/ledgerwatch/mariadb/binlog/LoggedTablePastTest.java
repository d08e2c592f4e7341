package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.SqlTable;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedTablePastTest {
  @ParameterizedTest
  @CsvSource({
    "RENAME INDEX one TO two, false",
    "RENAME COLUMN note TO memo, false",
    "CHANGE note memo text, false",
    "CHANGE note memo text FIRST, true",
    "RENAME COLUMN held TO balance, true",
    "RENAME TO former, true"
  })
  void aNewNameMovesNothingUnlessItIsThatOfTheTableOrItsBalance(String clause, boolean moves) {
    try (Connections none =
        new Connections(
            "none",
            "",
            () -> {
              throw new SQLException("not needed");
            })) {
      LoggedTablePast past =
          new LoggedTablePast(
              none,
              new Database(Product.MYSQL, "bank"),
              SqlTable.ACCOUNT,
              new CommitReader.Place("", 0));

      assertThat(past.mayReorder(List.of("ALTER TABLE bank.account " + clause))).isEqualTo(moves);
    }
  }
}
