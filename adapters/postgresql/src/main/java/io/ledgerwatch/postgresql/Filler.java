package io.ledgerwatch.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.LedgerCalls;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Seats;
import io.ledgerwatch.postgresql.client.TriggerJournal;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Fills the tables on the primary, no faster than the standbys replay that, and lets the run's slot
 * give up the WAL behind it.
 */
final class Filler implements AutoCloseable {
  private static final int PART_ROWS = 20_000;
  private static final int FILLERS = 8;

  /** The longest that one call waits for the standbys. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  /** Another node has made a row meanwhile, or the table has row security. */
  private static final Set<String> NOT_BY_COPY = Set.of("23505", "0A000");

  private final Members members;
  private final Pool fills = new Pool("fill", FILLERS, Duration.ofMinutes(1));
  private final Pool moves = new Pool("fill-slot", 1, Duration.ofMinutes(1));

  /** For each server, in order. */
  private final List<Seats> seats;

  private final AtomicLong lastCall = new AtomicLong();

  /** Where the slot may go. */
  private final AtomicLong needless = new AtomicLong(1);

  Filler(Members members) {
    this.members = members;
    seats = members.servers().stream().map(one -> new Seats(one, one.reads())).toList();
  }

  CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    AtomicLong unfilledAt = new AtomicLong();
    List<CompletableFuture<Void>> parts = new ArrayList<>();
    for (long from = range.from(); from < range.to(); from += PART_ROWS) {
      KeyRange part = new KeyRange(from, Math.min(range.to(), from + PART_ROWS));
      parts.add(fills.run(() -> fillPart(part, new String(value, UTF_8), unfilledAt)));
    }
    CompletableFuture<Void> filled =
        CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new));
    return range.to() - range.from() >= PART_ROWS
        ? filled.thenCompose(done -> fills.run(() -> leaveBehind(unfilledAt.get())))
        : filled;
  }

  @Override
  public void close() {
    fills.close();
    moves.close();
  }

  /** Raises {@code unfilledAt} to a place in the WAL at which some of these rows were missing. */
  private void fillPart(KeyRange part, String value, AtomicLong unfilledAt) {
    int index = members.primaryIndex();
    SqlTable table = SqlTable.of(part.from());
    SchemaNames layout = members.servers().get(index).layout();
    String name = layout.name(table);
    String into = name + " (id, " + table.column() + ")";
    long first = Keys.index(part.from());
    long last = Keys.index(part.to() - 1);
    String any = "SELECT id FROM " + name + " WHERE id BETWEEN ? AND ? ORDER BY id LIMIT 1";
    String insert =
        "INSERT INTO %s SELECT generate_series(?, ?), ?::%s ON CONFLICT DO NOTHING"
            .formatted(into, table == SqlTable.ACCOUNT ? "bigint" : "text");
    seats
        .get(index)
        .run(
            FILLERS,
            connection -> {
              PostgresServer.limit(connection, PostgresServer.USUAL);
              long at = Position.on(connection).newest();
              if (table == SqlTable.ACCOUNT && layout.columns().setup().isPresent()) {
                if (open(connection, layout, first, last, Long.parseLong(value))) {
                  unfilledAt.accumulateAndGet(at, Math::max);
                }
                return;
              }
              begin(connection);
              boolean copied =
                  table == SqlTable.ACCOUNT
                      && Sql.text(connection, any, first, last).isEmpty()
                      && copy(connection, into, first, last, Long.parseLong(value));
              boolean added = copied || Sql.update(connection, insert, first, last, value) > 0;
              Sql.execute(connection, "COMMIT");
              if (added) {
                unfilledAt.accumulateAndGet(at, Math::max);
              }
            });
  }

  private static void begin(Connection connection) throws SQLException {
    Sql.execute(
        connection, PostgresServer.begin(connection, "READ COMMITTED") + TriggerJournal.FILLING);
  }

  /** A setup's triggers must fire once for each account, and may make the fillers take turns. */
  private static boolean open(
      Connection connection, SchemaNames layout, long first, long last, long balance)
      throws SQLException {
    PostgresServer.limit(connection, PostgresServer.SLOW);
    begin(connection);
    Sql.execute(connection, "SET LOCAL lock_timeout = 0");
    boolean opened = new LedgerCalls(layout).open(connection, first, last, balance);
    Sql.execute(connection, "COMMIT");
    return opened;
  }

  /** Takes a third of the time of an insert that looks for conflicts, and half the WAL. */
  private static boolean copy(
      Connection connection, String into, long first, long last, long balance) throws SQLException {
    StringBuilder rows = new StringBuilder();
    for (long id = first; id <= last; id++) {
      rows.append(id).append('\t').append(balance).append('\n');
    }
    byte[] bytes = rows.toString().getBytes(UTF_8);
    try {
      CopyIn copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + into + " FROM STDIN");
      copy.writeToCopy(bytes, 0, bytes.length);
      copy.endCopy();
      return true;
    } catch (SQLException e) {
      if (!NOT_BY_COPY.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK");
      begin(connection);
      return false;
    }
  }

  /**
   * A bank opens only once it has all its rows, so no audit needs history from a place at which
   * some were missing. A standby may: the slot stays behind every server.
   */
  private void leaveBehind(long unfilledAt) throws InterruptedException {
    // The standbys are left this call's rows, so that they never run out of work.
    long due = Math.min(unfilledAt, lastCall.getAndSet(unfilledAt));
    long deadline = System.nanoTime() + MAX_WAIT.toNanos();
    Collection<Long> reached = reached();
    while (reached.stream().anyMatch(at -> at < due) && System.nanoTime() - deadline < 0) {
      Thread.sleep(10);
      reached = reached();
    }
    if (reached.size() == members.servers().size()) {
      needless.set(Math.max(1, reached.stream().reduce(unfilledAt, Math::min)));
    }
    if (members.servers().get(0).options().keepsJournal()) {
      return;
    }
    try {
      // Otherwise every feed in the next half minute would first decode all the rows of the fill.
      PostgresServer primary = members.primary();
      Slot slot = Slot.of(primary.layout());
      primary.run(PostgresServer.QUICK, slot::noteRestartPoint);
      var unused =
          moves.run(() -> primary.run(PostgresServer.SLOW, on -> slot.advance(on, needless.get())));
    } catch (StoreException ignored) {
      // The next call makes up for it, or the audit's pin.
    }
  }

  /** Of the servers that answer. */
  private Collection<Long> reached() {
    return Pool.askEach(members.servers(), server -> Position.of(server).newest()).values();
  }
}
