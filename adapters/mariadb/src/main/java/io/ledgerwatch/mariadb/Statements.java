package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.SqlTable;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL of a transaction's writes, in the plan's style. It holds only numbers and hex. */
record Statements(Database database, Style style) {
  /** A statement, and whether the transaction must fail unless it matches a row. */
  record Step(String sql, boolean mustMatch) {}

  /** Rows go in key order, so that transfers on one node never deadlock. */
  List<Step> of(Transactions batch, int transaction) {
    return IntStream.range(batch.firstWrite(transaction), batch.endWrite(transaction))
        .boxed()
        .sorted(Comparator.comparingLong(batch.keys()::get))
        .flatMap(i -> write(batch.keys().get(i), batch.expected().get(i), batch.values().get(i)))
        .toList();
  }

  /** The whole transaction. An error stops the string, so the server itself tests each match. */
  static String oneString(List<Step> steps) {
    return steps.stream()
        .map(
            step ->
                step.mustMatch()
                    ? step.sql() + "; IF ROW_COUNT() = 0 THEN SIGNAL SQLSTATE '45000'; END IF"
                    : step.sql())
        .collect(Collectors.joining("; ", "START TRANSACTION; ", "; COMMIT"));
  }

  String fill(KeyRange range, byte[] value) {
    SqlTable table = SqlTable.of(range.from());
    String literal = literal(table, value);
    return LongStream.range(range.from(), range.to())
        .mapToObj(key -> "(" + Keys.index(key) + "," + literal + ")")
        .collect(Collectors.joining(",", "INSERT IGNORE" + into(table), ""));
  }

  private Stream<Step> write(long key, byte @Nullable [] expected, byte @Nullable [] value) {
    SqlTable table = SqlTable.of(key);
    String name = database.name(table);
    String row = " WHERE id = " + Keys.index(key);
    if (value == null) {
      throw new IllegalArgumentException("a run deletes no row");
    }
    if (expected == null) {
      String values = "(" + Keys.index(key) + ", " + literal(table, value) + ")";
      return Stream.of(new Step("INSERT" + into(table) + values, false));
    }
    String update = "UPDATE " + name + " SET " + table.column() + " = ";
    if (table != SqlTable.ACCOUNT || style == Style.CONDITIONAL) {
      String holds = " AND " + table.column() + " = " + literal(table, expected);
      return Stream.of(new Step(update + literal(table, value) + row + holds, true));
    }
    String result =
        (style == Style.RELATIVE ? "balance" : "@balance")
            + " + "
            + Math.subtractExact(number(value), number(expected));
    Step write = new Step(update + result + row + " AND " + result + " >= 0", true);
    String read = "SELECT balance INTO @balance FROM " + name + row;
    return switch (style) {
      case READ_WRITE -> Stream.of(new Step(read, false), write);
      case LOCKING -> Stream.of(new Step(read + " FOR UPDATE", false), write);
      default -> Stream.of(write);
    };
  }

  private String into(SqlTable table) {
    return " INTO " + database.name(table) + " (id, " + table.column() + ") VALUES ";
  }

  private static String literal(SqlTable table, byte[] value) {
    return table == SqlTable.ACCOUNT
        ? Long.toString(number(value))
        : "x'" + HexFormat.of().formatHex(value) + "'";
  }

  private static long number(byte[] text) {
    return Long.parseLong(new String(text, UTF_8));
  }
}
