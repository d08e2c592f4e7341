package io.ledgerwatch.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.PostgresSetup;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Seats;
import io.ledgerwatch.postgresql.client.Write;
import io.ledgerwatch.postgresql.client.Write.Kind;
import io.ledgerwatch.sql.SqlTable;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;

/** Some transactions of a batch, sent in one call. The server commits each by itself, in order. */
final class RoundTrip {
  private static final System.Logger LOG = System.getLogger(RoundTrip.class.getName());

  /** The states of the ledger's errors that this process has logged one of. */
  private static final Set<String> LOGGED = ConcurrentHashMap.newKeySet();

  /** A conflict, a deadlock, a lock. The connection stays fit for use. */
  static final Set<String> CONFLICTS = Set.of("40001", "40P01", "55P03");

  /** A server that takes no writes, no such schema or procedure. */
  private static final Set<String> REFUSALS = Set.of("25006", "3F000", "42883");

  /** The classes of errors that may come from a pooler, or after a commit. */
  private static final Pattern DOUBTFUL = Pattern.compile("(08|53|57|58|XX)...|40003");

  /** Beside its writes, a transaction may have a step to enter, 18 to pay, and one to read. */
  private static final int OTHER_STEPS = 20;

  private final List<Integer> transactions;
  private final boolean guest;
  private final int[] ends;
  private final int[] codes;
  private final long[] ids;
  private final @Nullable String[] olds;
  private final @Nullable String[] news;
  private int steps;
  private int tried;
  private boolean failed;

  /** {@code isolation} is given for a connection that has none of the run's settings. */
  RoundTrip(
      Transactions batch, List<Integer> transactions, Style style, Optional<String> isolation) {
    this.transactions = transactions;
    tried = transactions.size();
    guest = isolation.isPresent();
    int room =
        transactions.stream()
            .mapToInt(t -> batch.endWrite(t) - batch.firstWrite(t) + (guest ? OTHER_STEPS : 0))
            .sum();
    ends = new int[transactions.size()];
    codes = new int[room];
    ids = new long[room];
    olds = new String[room];
    news = new String[room];
    for (int i = 0; i < ends.length; i++) {
      isolation.ifPresent(level -> step(Write.ENTER, 0, null, level));
      for (int write : inKeyOrder(batch, transactions.get(i))) {
        add(batch, write, style);
      }
      if (!batch.payments().isEmpty()) {
        pay(batch.payments().get(transactions.get(i)));
      }
      ends[i] = steps;
    }
  }

  /** Whether the server has ended it with an error. */
  boolean failed() {
    return failed;
  }

  /**
   * How many the server has tried, once it has answered. The others are refused, until sent again.
   */
  int tried() {
    return tried;
  }

  /** Sends them once. After an exception, those that may have committed are unknown. */
  void send(Connection connection, SchemaNames layout, PostgresOptions options, Commits answers)
      throws SQLException {
    PostgresServer.limit(connection, PostgresServer.USUAL);
    try (PreparedStatement call =
        connection.prepareStatement(
            Seats.tag(connection) + "CALL " + layout.procedure() + "(?, ?, ?, ?, ?, ?, '{}')")) {
      if (options.waitsForEach() && options.all().text("batch").isPresent()) {
        call.setNull(1, Types.BOOLEAN);
      } else {
        call.setBoolean(1, options.waitsForEach() || ends.length == 1);
      }
      call.setObject(2, ends);
      call.setObject(3, Arrays.copyOf(codes, steps));
      call.setObject(4, Arrays.copyOf(ids, steps));
      call.setObject(5, Arrays.copyOf(olds, steps));
      call.setObject(6, Arrays.copyOf(news, steps));
      call.setQueryTimeout(options.queryTimeout());
      setAll(answers, Status.UNKNOWN);
      try (ResultSet result = call.executeQuery()) {
        result.next();
        Integer[] refused = (Integer[]) result.getArray(1).getArray();
        long now = System.nanoTime();
        transactions.forEach(transaction -> answers.heard(transaction, now));
        if (!isWarned(call.getWarnings()) || options.trustsWarnedCommit()) {
          setAll(answers, Status.COMMITTED);
        }
        for (int number : refused) {
          if (number < 0) {
            tried = -number;
          } else {
            answers.set(transactions.get(number - 1), Status.REFUSED, 0);
          }
        }
        transactions
            .subList(tried, ends.length)
            .forEach(left -> answers.set(left, Status.REFUSED, 0));
      }
    } catch (SQLException e) {
      failed = true;
      answers.noteError(String.valueOf(e.getMessage()));
      String state = String.valueOf(e.getSQLState());
      // Any error can come after a commit in the procedure, which has none for a lone transaction.
      boolean alone = ends.length == 1;
      boolean conflict =
          alone
              && (CONFLICTS.contains(state)
                  || (guest && isFromLedger(e) && !connection.isClosed()));
      if (conflict || (alone && REFUSALS.contains(state))) {
        setAll(answers, Status.REFUSED);
      }
      if (!conflict) {
        throw e;
      }
      if (state.equals(PostgresSetup.DENIED) && layout.columns().setup().isPresent()) {
        answers.confined(transactions.get(0));
      }
    }
  }

  /** A wait for a standby that is cancelled ends in success, with only a warning. */
  static boolean isWarned(@Nullable SQLWarning first) {
    for (SQLWarning each = first; each != null; each = each.getNextWarning()) {
      if (!(each instanceof PSQLWarning said
          && "exec_stmt_raise".equals(said.getServerErrorMessage().getRoutine()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is the server's error for a statement, as a function or a constraint causes one. */
  private static boolean isFromLedger(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    boolean is =
        failure instanceof PSQLException own
            && own.getServerErrorMessage() != null
            && !DOUBTFUL.matcher(state).matches()
            && !REFUSALS.contains(state);
    if (is && LOGGED.add(state)) {
      LOG.log(
          Level.WARNING,
          "The ledger refused a transfer with the error {0}: {1}",
          state,
          failure.getMessage());
    }
    return is;
  }

  private void setAll(Commits answers, Status status) {
    transactions.forEach(transaction -> answers.set(transaction, status, 0));
  }

  private void add(Transactions batch, int write, Style style) {
    long key = batch.keys().get(write);
    SqlTable table = SqlTable.of(key);
    String old = text(batch.expected(), write);
    String now = text(batch.values(), write);
    Kind kind = Kind.REPLACE;
    if (old == null) {
      kind = now == null ? Kind.STAY_ABSENT : Kind.INSERT;
    } else if (old.equals(now)) {
      kind = Kind.HOLD;
    } else if (now == null) {
      kind = Kind.DELETE;
    } else if (table == SqlTable.ACCOUNT && style.writesDifferences()) {
      kind = Kind.of(style);
      now = Long.toString(Math.subtractExact(Long.parseLong(now), Long.parseLong(old)));
    }
    step(new Write(table, kind).code(), Keys.index(key), old, now);
  }

  private void pay(Payment payment) {
    LedgerCall call = payment.call();
    if (call == null) {
      LongStream.of(
              payment.source(),
              payment.target(),
              payment.amount(),
              payment.feeAccount(),
              payment.fee())
          .forEach(number -> step(Write.PAY, number, null, payment.id()));
    } else {
      Write.ids(call).forEach(id -> step(Write.CALL, id, call.function().label(), payment.id()));
    }
    Payment.Original original = payment.original();
    if (original != null) {
      step(
          new Write(SqlTable.RECEIPT, Kind.HOLD).code(),
          Keys.index(original.key()),
          original.value(),
          null);
    }
  }

  private void step(int code, long id, @Nullable String old, @Nullable String now) {
    codes[steps] = code;
    ids[steps] = id;
    olds[steps] = old;
    news[steps++] = now;
  }

  /** Transactions that lock their rows in one order cannot deadlock. */
  private static Integer[] inKeyOrder(Transactions batch, int transaction) {
    Integer[] writes = new Integer[batch.endWrite(transaction) - batch.firstWrite(transaction)];
    Arrays.setAll(writes, i -> batch.firstWrite(transaction) + i);
    Arrays.sort(writes, (a, b) -> Long.compare(batch.keys().get(a), batch.keys().get(b)));
    return writes;
  }

  static @Nullable String text(Values values, int i) {
    return values.isAbsent(i)
        ? null
        : new String(values.array(), values.offset(i), values.length(i), UTF_8);
  }
}
