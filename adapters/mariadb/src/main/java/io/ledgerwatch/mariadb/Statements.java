package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL of a transaction's writes, in the plan's style. It holds only numbers and hex. */
record Statements(Database database, Style style) {
  /** A statement, and whether the transaction must fail unless it matches a row, or gives true. */
  record Step(String sql, boolean mustMatch) {
    /** The condition of a query that must give true; empty for any other statement. */
    Optional<String> condition() {
      return Optional.of(sql)
          .filter(any -> mustMatch && sql.startsWith(ASK))
          .map(any -> sql.substring(ASK.length()));
    }
  }

  private static final String ASK = "SELECT ";

  /** Rows go in key order, so that transfers on one node never deadlock. */
  List<Step> of(Transactions batch, int transaction) {
    Stream<Step> writes =
        IntStream.range(batch.firstWrite(transaction), batch.endWrite(transaction))
            .boxed()
            .sorted(Comparator.comparingLong(batch.keys()::get))
            .flatMap(
                i -> write(batch.keys().get(i), batch.expected().get(i), batch.values().get(i)));
    return Stream.concat(
            writes,
            batch.payments().isEmpty() ? Stream.empty() : pay(batch.payments().get(transaction)))
        .toList();
  }

  /**
   * The transaction holds the locks of its accounts by the last step, so that answer stays true.
   */
  List<Step> of(SpelledTransfer transfer, List<String> spelled) {
    String ids =
        transfer.legs().keySet().stream().map(String::valueOf).collect(Collectors.joining(", "));
    String covered =
        "NOT EXISTS (SELECT 1 FROM %s WHERE id IN (%s) AND balance < 0)"
            .formatted(database.name(SqlTable.ACCOUNT), ids);
    String old = transfer.oldReceipt();
    return Stream.of(
            spelled.stream().map(sql -> new Step(sql, false)),
            write(
                Keys.of(Keys.RECEIPTS, transfer.slot()),
                old == null ? null : old.getBytes(UTF_8),
                transfer.receipt().getBytes(UTF_8)),
            Stream.of(new Step(ASK + covered, true)))
        .flatMap(steps -> steps)
        .toList();
  }

  Stream<Step> pay(Payment payment) {
    LedgerCall other = payment.call();
    String call =
        "%s.%s(%s, %s)"
            .formatted(
                database.quoted(),
                other == null ? "transfer" : other.function().label(),
                text(payment.id()),
                other == null ? arguments(payment) : arguments(other));
    Stream<String> original = Stream.ofNullable(payment.original()).map(this::hasCommitted);
    return Stream.concat(Stream.of(call), original)
        .map(condition -> new Step(ASK + condition, true));
  }

  private String arguments(Payment payment) {
    LedgerAccounts accounts = new LedgerAccounts(database);
    String fee =
        payment.fee() == 0
            ? ""
            : ", " + accounts.argument(payment.feeAccount()) + ", " + payment.fee();
    return accounts.argument(payment.source())
        + ", "
        + accounts.argument(payment.target())
        + ", "
        + payment.amount()
        + fee;
  }

  private String arguments(LedgerCall call) {
    LedgerAccounts accounts = new LedgerAccounts(database);
    if (call.function() == LedgerCall.Function.PAY) {
      return accounts.argument(call.accounts()) + ", '" + call.amounts() + "'";
    }
    return Stream.concat(
            call.accounts().stream().map(accounts::argument),
            call.amounts().stream().map(String::valueOf))
        .collect(Collectors.joining(", "));
  }

  /** Any text as a constant. */
  static String text(String text) {
    return "_utf8mb4 x'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
  }

  /**
   * At repeatable read, the transaction's snapshot may be older than the original's commit. A read
   * with a lock sees that commit. It must not wait, since the original may be waiting for us.
   */
  private String hasCommitted(Payment.Original original) {
    String receipt =
        "SELECT 1 FROM %s WHERE id = %d AND body = %s"
            .formatted(
                database.name(SqlTable.RECEIPT),
                Keys.index(original.key()),
                literal(SqlTable.RECEIPT, original.value().getBytes(UTF_8)));
    return "(EXISTS (%s) OR EXISTS (%1$s %s SKIP LOCKED))"
        .formatted(receipt, database.product().either("LOCK IN SHARE MODE", "FOR SHARE"));
  }

  /** The whole transaction. An error stops the string, so the server itself tests each match. */
  static String oneString(List<Step> steps, TransactionBounds bounds) {
    return steps.stream()
        .map(
            step ->
                step.condition().isPresent()
                    ? "IF "
                        + step.condition().get()
                        + " THEN DO 0; ELSE SIGNAL SQLSTATE '45000'; END IF"
                    : step.mustMatch()
                        ? step.sql() + "; IF ROW_COUNT() = 0 THEN SIGNAL SQLSTATE '45000'; END IF"
                        : step.sql())
        .collect(Collectors.joining("; ", bounds.begin() + "; ", "; " + bounds.commit()));
  }

  String fill(Connection connection, KeyRange range, byte[] value) throws SQLException {
    SqlTable table = SqlTable.of(range.from());
    String literal = literal(table, value);
    if (table == SqlTable.ACCOUNT && database.columns().setup().isPresent()) {
      return new LedgerAccounts(database)
          .open(connection, Keys.index(range.from()), Keys.index(range.to() - 1), literal);
    }
    return LongStream.range(range.from(), range.to())
        .mapToObj(key -> "(" + Keys.index(key) + "," + literal + ")")
        .collect(Collectors.joining(",", "INSERT IGNORE" + into(table), ""));
  }

  private Stream<Step> write(long key, byte @Nullable [] expected, byte @Nullable [] value) {
    SqlTable table = SqlTable.of(key);
    String name = database.name(table);
    String column = database.quotedColumn(table);
    String row = " WHERE " + database.quotedId(table) + " = " + Keys.index(key);
    String holds = expected == null ? "" : " AND " + column + " = " + literal(table, expected);
    if (Arrays.equals(expected, value)) {
      String exists = "EXISTS (SELECT 1 FROM " + name + row + holds + ")";
      return Stream.of(new Step(ASK + (expected == null ? "NOT " : "") + exists, true));
    }
    if (value == null) {
      return Stream.of(new Step("DELETE FROM " + name + row + holds, true));
    }
    if (expected == null) {
      String values = "(" + Keys.index(key) + ", " + literal(table, value) + ")";
      return Stream.of(new Step("INSERT" + into(table) + values, false));
    }
    String update = "UPDATE " + name + " SET " + column + " = ";
    if (table != SqlTable.ACCOUNT || !style.writesDifferences()) {
      return Stream.of(new Step(update + literal(table, value) + row + holds, true));
    }
    String result =
        (style == Style.RELATIVE ? column : "@balance")
            + " + "
            + Math.subtractExact(number(value), number(expected));
    Step write = new Step(update + result + row + " AND " + result + " >= 0", true);
    String read = "SELECT " + column + " INTO @balance FROM " + name + row;
    return switch (style) {
      case READ_WRITE -> Stream.of(new Step(read, false), write);
      case LOCKING -> Stream.of(new Step(read + " FOR UPDATE", false), write);
      default -> Stream.of(write);
    };
  }

  private String into(SqlTable table) {
    return " INTO " + database.name(table) + " (" + database.quotedPair(table) + ") VALUES ";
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
