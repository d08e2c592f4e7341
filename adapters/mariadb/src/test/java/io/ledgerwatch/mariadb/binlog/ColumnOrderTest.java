package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnOrderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE bank.t MODIFY a bigint AFTER c                                   | b c a
          use `bank`; alter table `t` modify column `C` decimal(9, 2) first            | c a b
          ALTER TABLE bank.t CHANGE a b int, CHANGE b a int                            | b a c
          ALTER TABLE bank.t RENAME COLUMN a TO d, ADD e int AFTER d, DROP c           | d e b
          ALTER TABLE bank.t ADD (d int, e enum('x', 'y')), ADD KEY (a, b), DROP KEY c | a b c d e
          ALTER TABLE bank.t MODIFY c int COMMENT 'b, DROP a' /* FIRST */, FORCE       | a b c
          ALTER TABLE bank.t WAIT 5 DROP IF EXISTS a, ADD IF NOT EXISTS c int FIRST    | b c
          use `bank`; ALTER TABLE shop.t DROP a                                        | a b c
          CREATE TABLE bank.next LIKE bank.t                                           | a b c
          RENAME TABLE bank.other TO bank.gone, bank.next TO bank.t                    |
          use `bank`; ALTER TABLE next RENAME t                                        |
          CREATE OR REPLACE TABLE bank.t (b int)                                       |
          """)
  void aStatementGivesTheNextOrderUnlessItReplacesTheTable(
      String statement, @Nullable String next) {
    assertThat(order("a b c").after(statement, "bank", "t"))
        .isEqualTo(Optional.ofNullable(next).map(ColumnOrderTest::order));
  }

  @Test
  @KnownIssue(
      value = "the order of columns is not followed into a table that is swapped in",
      failsWith = "the order after the swap")
  void aCopyThatIsSwappedInKeepsTheOrder() {
    Optional<ColumnOrder> swapped =
        order("a b c")
            .after("CREATE TABLE bank.next LIKE bank.t", "bank", "t")
            .flatMap(
                same ->
                    same.after(
                        "RENAME TABLE bank.t TO bank.gone, bank.next TO bank.t", "bank", "t"));

    assertThat(swapped).as("the order after the swap").contains(order("a b c"));
  }

  private static ColumnOrder order(String names) {
    return new ColumnOrder(Stream.of(names.split(" ", -1)).map(ColumnOrder::key).toList());
  }
}
