package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * A logical replication slot. The run's own only marks the pin: nobody streams from it, and each
 * reader streams from a temporary copy. So readers never wait for one another, and the leader can
 * move the pin whoever is reading.
 */
public record Slot(String name) {
  /** The second key of the advisory lock under which the slot is made, parked or dropped. */
  static final int LOCK = 2;

  /** A try that is given up would only begin again, and wait for newer transactions. */
  private static final Duration MAKING = Duration.ofMinutes(10);

  private static final String UNDEFINED_FILE = "58P01";
  private static final String INTERNAL_ERROR = "XX000";
  private static final String BEGAN = ", first from ";

  /** Temporary slots that are named after it: the readers' copies, and one that is being made. */
  private static final String TEMPORARY =
      " FROM pg_replication_slots WHERE temporary AND starts_with(slot_name, ? || '_')"
          + " AND slot_type = 'logical' AND wal_status IS DISTINCT FROM 'lost'";

  public static Slot of(SchemaNames layout) {
    return new Slot(layout.runName());
  }

  /**
   * The lowest LSN at which it has commits; empty if it is missing, or has lost its WAL. A slot
   * outlives a recovery that ends too early, and is then ahead of the server.
   */
  public Optional<Long> start(Connection connection) throws SQLException {
    return Sql.text(
            connection,
            """
            SELECT confirmed_flush_lsn::text FROM pg_replication_slots
            WHERE slot_name = ? AND wal_status IS DISTINCT FROM 'lost' AND CASE
              WHEN pg_is_in_recovery() THEN true
              ELSE confirmed_flush_lsn <= pg_current_wal_insert_lsn() END""",
            name)
        .map(Lsn::parse);
  }

  /** Where reading must begin, to see all of the transactions that it has; 0 if it is missing. */
  long restartPoint(Connection connection) throws SQLException {
    return Sql.text(
            connection,
            "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = ?",
            name)
        .map(Lsn::parse)
        .orElse(0L);
  }

  /**
   * Makes the slot unless it is there and sound or can be {@link #restore restored}, and says
   * whether it did. That waits for the write transactions that are open in any database, for as
   * long as the connection's timeout allows. The slot is temporary until then, so a caller that has
   * gone leaves none. It exports no snapshot: on some releases, reading through a slot's snapshot
   * damages the tables.
   */
  public boolean ensure(Connection connection) throws SQLException {
    if (restore(connection)) {
      return false;
    }
    if (Sql.text(connection, "SELECT 1" + TEMPORARY + " AND confirmed_flush_lsn IS NULL", name)
        .isPresent()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "the making of the replication slot waits for a transaction that is open");
    }
    rename(connection);
    String draft = name + "_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    Sql.execute(
        connection,
        "BEGIN; SET LOCAL lock_timeout = 0; SET LOCAL statement_timeout = "
            + connection.getNetworkTimeout() * 9L / 10);
    Sql.text(connection, "SELECT pg_create_logical_replication_slot(?, 'pgoutput', true)", draft);
    restoreInTransaction(connection);
    Sql.text(connection, "SELECT pg_drop_replication_slot(?)", draft);
    Sql.execute(connection, "COMMIT");
    return true;
  }

  /** Fails if it is missing, and cannot be made before someone ends a prepared transaction. */
  void requireNotHeldUp(Connection connection) throws SQLException {
    Optional<String> prepared =
        Sql.text(
            connection,
            """
            SELECT format('%L in the database %I', gid, database) FROM pg_prepared_xacts
            WHERE prepared < now() - interval '2 seconds'
              AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)
            ORDER BY prepared""",
            name);
    if (prepared.isPresent()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "no replication slot can be made until the prepared transaction %s is committed or rolled back"
              .formatted(prepared.get().replaceAll("\\p{Cntrl}", "?")));
    }
  }

  /** Sees to it in mid-run that the slot is there, and that its {@link SlotGuard} is if wanted. */
  void keep(PostgresServer primary, boolean guarded) {
    // The publication goes when the run ends, and nobody would drop a later slot.
    if (primary.call(PostgresServer.USUAL, new Publication(name)::exists)
        && !primary.call(PostgresServer.USUAL, this::restore)) {
      primary.call(MAKING, this::ensure);
    }
    if (guarded) {
      SlotGuard.ensure(primary);
    }
  }

  /**
   * Says whether the slot is there and sound. If someone has dropped it, it is first copied back
   * from the oldest temporary one, and so loses nothing that a reader still holds.
   */
  private boolean restore(Connection connection) throws SQLException {
    if (start(connection).isPresent() && began(note(connection)).isPresent()) {
      return true;
    }
    Sql.execute(connection, "BEGIN");
    boolean sound = restoreInTransaction(connection);
    Sql.execute(connection, "COMMIT");
    return sound;
  }

  private boolean restoreInTransaction(Connection connection) throws SQLException {
    lock(connection);
    if (start(connection).isEmpty()) {
      dropItself(connection);
      Sql.text(
          connection,
          "SELECT pg_copy_logical_replication_slot(slot_name, ?, false, 'pgoutput')"
              + " FROM (SELECT slot_name"
              + TEMPORARY
              + " AND confirmed_flush_lsn IS NOT NULL ORDER BY confirmed_flush_lsn LIMIT 1) oldest",
          name,
          name);
    }
    Optional<Long> start = start(connection);
    String note = note(connection);
    if (start.isPresent() && began(note).isEmpty()) {
      new Publication(name).note(connection, note + BEGAN + Lsn.text(start.get()));
    }
    return start.isPresent();
  }

  /**
   * The server keeps nothing that tells one slot from the next, so the next is named beforehand.
   */
  private void rename(Connection connection) throws SQLException {
    Sql.execute(connection, "BEGIN");
    lock(connection);
    String note = note(connection);
    String now = Sql.text(connection, "SELECT clock_timestamp()::text").orElseThrow();
    new Publication(name)
        .note(connection, "slot of " + now + note.substring(identity(note).length()));
    Sql.execute(connection, "COMMIT");
  }

  /** No note waits for a standby, which may need this slot before it can be cloned. */
  void lock(Connection connection) throws SQLException {
    Sql.execute(connection, "SET LOCAL synchronous_commit = local");
    Sql.text(connection, "SELECT pg_advisory_xact_lock(hashtext(?), ?)", name, LOCK);
  }

  /** What its publication has on record for {@link #identity} and {@link #began}. */
  String note(Connection connection) throws SQLException {
    return new Publication(name).note().on(connection);
  }

  /** Text that is new each time that {@link #ensure} makes the slot. */
  static String identity(String note) {
    return note.split(BEGAN, 2)[0];
  }

  /** The {@link #start} of the first slot that the run had in this cluster. */
  static Optional<Long> began(String note) {
    return Stream.of(note.split(BEGAN, 2)).skip(1).findFirst().map(Lsn::parse);
  }

  /** A file is missing, or the sender finds no record where the slot says that one begins. */
  static boolean walIsGone(SQLException failure) {
    return UNDEFINED_FILE.equals(failure.getSQLState()) || isRaisedIn("XLogSendLogical", failure);
  }

  /** The decoder finds no table for a change, as the table's old row in the catalog is gone. */
  private static boolean catalogIsGone(SQLException failure) {
    return INTERNAL_ERROR.equals(failure.getSQLState())
        && isRaisedIn("ReorderBufferProcessTXN", failure);
  }

  private static boolean isRaisedIn(String routine, SQLException failure) {
    ServerErrorMessage said =
        failure instanceof PSQLException own ? own.getServerErrorMessage() : null;
    return said != null && routine.equals(said.getRoutine());
  }

  /**
   * Takes the failure of a read from the slot, which then had this {@link #start}. After {@code
   * pg_resetwal}, or a restore without the old WAL, the server lists a slot as sound though its WAL
   * is gone. It does the same with a slot whose old catalog rows have been removed. Only reading
   * shows that, and the slot is dropped, so that {@link #ensure} replaces it.
   */
  void dropIfUnreadable(PostgresServer server, long start, SQLException failure) {
    if (walIsGone(failure) || catalogIsGone(failure)) {
      // Another reader may have replaced it already.
      String drop =
          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
              + " WHERE slot_name = ? AND confirmed_flush_lsn = ?::pg_lsn";
      server.run(PostgresServer.USUAL, on -> Sql.text(on, drop, name, Lsn.text(start)));
    }
  }

  /**
   * Notes in the WAL which transactions are running, as the server does every 15 s. Decoding can
   * restart only at such a note. Making a slot writes one, and needs no further privilege.
   */
  public void noteRestartPoint(Connection connection) throws SQLException {
    Sql.text(
        connection,
        "SELECT pg_drop_replication_slot(slot_name)"
            + " FROM pg_create_logical_replication_slot(? || '_' || pg_backend_pid(), 'pgoutput', true)",
        name);
  }

  /** Gives up the commits below an LSN. It never moves back, or past what the server has. */
  public void advance(Connection connection, long lsn) throws SQLException {
    // A move takes the restart point only one step beyond where the slot stood before the move.
    move(connection, lsn - 1);
    move(connection, lsn);
  }

  private void move(Connection connection, long lsn) throws SQLException {
    Sql.text(
        connection,
        """
        SELECT pg_replication_slot_advance(slot_name, goal) FROM pg_replication_slots,
          least(?::pg_lsn, CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() END) AS goal
        WHERE slot_name = ? AND confirmed_flush_lsn < goal AND NOT active""",
        Lsn.text(lsn),
        name);
  }

  /** Drops the slot, after ending this role's sessions that hold it or a copy of it. */
  public void drop(Connection connection) throws SQLException {
    Sql.text(
        connection,
        """
        SELECT pg_terminate_backend(pid, 5000) FROM pg_replication_slots
          JOIN pg_stat_activity ON pid = active_pid
        WHERE starts_with(slot_name, ?) AND pg_has_role(usesysid, 'USAGE')""",
        name);
    Sql.execute(connection, "BEGIN");
    lock(connection);
    dropItself(connection);
    Sql.execute(connection, "COMMIT");
  }

  private void dropItself(Connection connection) throws SQLException {
    Sql.text(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }
}
