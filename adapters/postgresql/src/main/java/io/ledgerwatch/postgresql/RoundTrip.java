package io.ledgerwatch.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Write;
import io.ledgerwatch.postgresql.client.Write.Kind;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Some transactions of a batch, sent in one call. The server commits each by itself, in order. */
final class RoundTrip {
  /** A conflict, a deadlock, a lock. The connection stays fit for use. */
  private static final Set<String> CONFLICTS = Set.of("40001", "40P01", "55P03");

  /** A server that takes no writes, no such schema or procedure. */
  private static final Set<String> REFUSALS = Set.of("25006", "3F000", "42883");

  private final List<Integer> transactions;
  private final int[] ends;
  private final int[] codes;
  private final long[] ids;
  private final @Nullable String[] olds;
  private final @Nullable String[] news;

  RoundTrip(Transactions batch, List<Integer> transactions, Style style) {
    this.transactions = transactions;
    int writes = transactions.stream().mapToInt(t -> batch.endWrite(t) - batch.firstWrite(t)).sum();
    ends = new int[transactions.size()];
    codes = new int[writes];
    ids = new long[writes];
    olds = new String[writes];
    news = new String[writes];
    int at = 0;
    for (int i = 0; i < ends.length; i++) {
      for (int write : inKeyOrder(batch, transactions.get(i))) {
        add(at++, batch, write, style);
      }
      ends[i] = at;
    }
  }

  /** Sends them once. After an exception, those that may have committed are unknown. */
  void send(Connection connection, SchemaNames layout, PostgresOptions options, Commits answers)
      throws SQLException {
    PostgresServer.limit(connection, PostgresServer.USUAL);
    try (PreparedStatement call =
        connection.prepareStatement("CALL " + layout.procedure() + "(?, ?, ?, ?, ?, ?, '{}')")) {
      call.setBoolean(1, options.waitsForEach() || ends.length == 1);
      call.setObject(2, ends);
      call.setObject(3, codes);
      call.setObject(4, ids);
      call.setObject(5, olds);
      call.setObject(6, news);
      call.setQueryTimeout(options.queryTimeout());
      setAll(answers, Status.UNKNOWN);
      try (ResultSet result = call.executeQuery()) {
        result.next();
        Integer[] refused = (Integer[]) result.getArray(1).getArray();
        // A wait for a standby that is cancelled ends in success, with only a warning.
        if (call.getWarnings() == null || options.trustsWarnedCommit()) {
          setAll(answers, Status.COMMITTED);
        }
        for (int number : refused) {
          answers.set(transactions.get(number - 1), Status.REFUSED, 0);
        }
      }
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      // Any error can come after a commit in the procedure, which has none for a lone transaction.
      boolean alone = ends.length == 1;
      boolean conflict = alone && CONFLICTS.contains(state);
      if (conflict || (alone && REFUSALS.contains(state))) {
        setAll(answers, Status.REFUSED);
      }
      if (!conflict) {
        throw e;
      }
    }
  }

  private void setAll(Commits answers, Status status) {
    transactions.forEach(transaction -> answers.set(transaction, status, 0));
  }

  private void add(int at, Transactions batch, int write, Style style) {
    long key = batch.keys().get(write);
    SqlTable table = SqlTable.of(key);
    String old = text(batch.expected(), write);
    String now = text(batch.values(), write);
    Kind kind = Kind.REPLACE;
    if (old == null) {
      kind = now == null ? Kind.STAY_ABSENT : Kind.INSERT;
    } else if (now == null) {
      kind = Kind.DELETE;
    } else if (table == SqlTable.ACCOUNT && style.writesDifferences()) {
      kind = Kind.of(style);
      now = Long.toString(Math.subtractExact(Long.parseLong(now), Long.parseLong(old)));
    }
    codes[at] = new Write(table, kind).code();
    ids[at] = Keys.index(key);
    olds[at] = old;
    news[at] = now;
  }

  /** Transactions that lock their rows in one order cannot deadlock. */
  private static Integer[] inKeyOrder(Transactions batch, int transaction) {
    Integer[] writes = new Integer[batch.endWrite(transaction) - batch.firstWrite(transaction)];
    Arrays.setAll(writes, i -> batch.firstWrite(transaction) + i);
    Arrays.sort(writes, (a, b) -> Long.compare(batch.keys().get(a), batch.keys().get(b)));
    return writes;
  }

  private static @Nullable String text(Values values, int i) {
    return values.isAbsent(i)
        ? null
        : new String(values.array(), values.offset(i), values.length(i), UTF_8);
  }
}
