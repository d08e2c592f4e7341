package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows were logged with three columns: two of the type of the id, and then a note. */
class KeptColumnsTest {
  private static final String SWAP = "RENAME TABLE t TO gone, next TO t";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                                   | ALTER TABLE t MODIFY note text FIRST                       | note id balance | 0 1
                                   | ALTER TABLE t DROP note, ADD fee bigint FIRST              | fee id balance  | 0 1
                                   | ALTER TABLE t MODIFY note text FIRST                       | note balance id | 1 0
          CREATE TABLE next LIKE t | SWAP                                                       | id balance note | 0 1
                                   | CREATE TABLE next LIKE t; ALTER TABLE next DROP note; SWAP | id balance      | 0 1
                                   | ALTER TABLE t MODIFY balance bigint FIRST                  | balance id note |
                                   | ALTER TABLE t CHANGE id balance bigint, CHANGE balance id bigint | id balance note |
                                   | ALTER TABLE t DROP note, MODIFY balance bigint             | id balance      |
                                   | ALTER TABLE t DROP SYSTEM VERSIONING                       | id balance note |
                                   | SWAP                                                       | id balance note |
          CREATE TABLE next LIKE t; ALTER TABLE t MODIFY id bigint FIRST    | SWAP              | id balance note |
          CREATE TABLE next LIKE t; ALTER TABLE next MODIFY id bigint FIRST | SWAP              | id balance note |
          """)
  void theIdAndTheBalanceArePlacedOnlyIfNothingElseFits(
      @Nullable String before, String since, String today, @Nullable String places) {
    assertThat(places(before, since, today))
        .isEqualTo(
            Optional.ofNullable(places)
                .map(both -> Stream.of(both.split(" ", -1)).map(Integer::valueOf).toList()));
  }

  @Test
  @KnownIssue(
      value = "a table that was written out anew does not say which order the old one had",
      failsWith = "the places before the swap.*but was empty")
  void soTheyAreBeforeASwapWithATableThatWasWrittenOut() {
    assertThat(
            places(
                "CREATE TABLE next (id bigint, balance bigint, note text)",
                "SWAP",
                "id balance note"))
        .as("the places before the swap")
        .contains(List.of(0, 1));
  }

  private static Optional<List<Integer>> places(
      @Nullable String before, String since, String today) {
    List<String> names = List.of(today.split(" ", -1));
    List<Column> now =
        names.stream()
            .map(name -> new Column(name, name.equals("note") ? "other" : "bigint", false, false))
            .toList();
    return KeptColumns.of(changes(before), changes(since), new Table("", "t"))
        .flatMap(
            kept ->
                kept.places(
                    List.of("bigint", "bigint", "other"),
                    now,
                    List.of(names.indexOf("id"), names.indexOf("balance"))));
  }

  private static List<TableChange> changes(@Nullable String statements) {
    return TableStatement.changes(
        statements == null ? List.of() : List.of(statements.replace("SWAP", SWAP).split(";", -1)));
  }
}
