package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnOrderTest {
  private static final String SWAP = "RENAME TABLE bank.t TO bank.gone, bank.next TO bank.t";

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
          CREATE OR REPLACE TABLE bank.t (b int, `key` int, KEY (b)) COMMENT 'x', a=1  | b key
          ALTER TABLE bank.t MODIFY c int FIRST PARTITION BY HASH(a) PARTITIONS 2      | c a b
          ALTER TABLE bank.t MODIFY a int AFTER b REMOVE PARTITIONING                  | b a c
          CREATE TABLE IF NOT EXISTS bank.t (b int)                                    |
          CREATE OR REPLACE TABLE bank.t (b int) SELECT 1 AS a                         |
          SET STATEMENT a = 1 FOR ALTER TABLE bank.t DROP a                            |
          """)
  void aStatementGivesTheNextOrderUnlessAnUnknownTableTakesThePlace(
      String statement, @Nullable String next) {
    assertThat(after(statement)).isEqualTo(Optional.ofNullable(next).map(ColumnOrderTest::order));
  }

  @Test
  void aCopyThatIsSwappedInKeepsTheOrder() {
    assertThat(after("CREATE TABLE bank.next LIKE bank.t", SWAP))
        .as("the order after the swap")
        .contains(order("a b c"));
  }

  @Test
  void oneFromAnotherDatabaseMayHaveBeenAlteredUnseen() {
    assertThat(
            after(
                "CREATE TABLE scratch.next LIKE bank.t",
                "RENAME TABLE bank.t TO bank.gone, scratch.next TO bank.t"))
        .isEmpty();
  }

  @Test
  void theOrderIsFollowedThroughTwoSwaps() {
    assertThat(
            after(
                "use `bank`; CREATE TABLE `next` (a int, b decimal(9, 2), c int, PRIMARY KEY (a))",
                "ALTER TABLE bank.next MODIFY a int AFTER b",
                SWAP,
                "create /* a tool */ table bank.next like bank.t",
                "ALTER TABLE bank.t RENAME TO bank.former",
                "ALTER TABLE bank.next ADD d int FIRST, RENAME bank.t"))
        .contains(order("d b a c"));
  }

  private static Optional<ColumnOrder> after(String... statements) {
    Table table = new Table("bank", "t");
    return ColumnOrder.after(
        Map.of(table, order("a b c")), TableStatement.changes(List.of(statements)), table);
  }

  private static ColumnOrder order(String names) {
    return new ColumnOrder(Stream.of(names.split(" ", -1)).map(ColumnOrder::key).toList());
  }
}
