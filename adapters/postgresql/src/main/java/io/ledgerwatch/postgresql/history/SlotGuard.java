package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;

/**
 * A loop in the server that drops the run's slot once no session of the run is left. A slot keeps
 * WAL for ever, and a run that is killed cannot drop its own. The server does not notice that a
 * busy session's client has gone, so the loop needs nobody.
 *
 * <p>The run may only be cut off, so the loop first parks the slot: it swaps it for a temporary
 * copy, and swaps back if a session comes within 20 s. That copy ends with the loop, so neither a
 * restart nor a cancel in that time leaves a slot behind. It does not park in its own first
 * seconds, in which the nodes are still starting.
 */
public final class SlotGuard {
  private static final String LOOP =
      """
      DECLARE
        began timestamptz := clock_timestamp();
        needed timestamptz := began;
        parked boolean := false;
        there boolean;
      BEGIN
        IF NOT pg_try_advisory_lock(hashtext('{slot}'), 1) THEN
          RETURN;
        END IF;
        SET application_name = '{slot}_guard';
        SET client_connection_check_interval = 0;
        LOOP
          IF pg_try_advisory_xact_lock(hashtext('{slot}'), {lock}) THEN
            there := EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{slot}');
            EXIT WHEN NOT there AND NOT parked;
            IF EXISTS (SELECT FROM pg_stat_activity WHERE application_name = '{slot}') THEN
              needed := clock_timestamp();
              IF parked THEN
                PERFORM pg_copy_logical_replication_slot('{slot}_parked', '{slot}', false)
                  WHERE NOT there;
                PERFORM pg_drop_replication_slot('{slot}_parked');
                parked := false;
              END IF;
            ELSIF clock_timestamp() > needed + interval '20 seconds' THEN
              RAISE LOG 'dropping the slot {slot}: its Ledgerwatch run is gone';
              PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
                WHERE slot_name IN ('{slot}', '{slot}_parked');
              RETURN;
            ELSIF NOT parked AND clock_timestamp() > began + interval '3 seconds' THEN
              BEGIN
                PERFORM pg_copy_logical_replication_slot('{slot}', '{slot}_parked', true);
                parked := true;
                PERFORM pg_drop_replication_slot('{slot}');
              EXCEPTION WHEN configuration_limit_exceeded OR object_not_in_prerequisite_state
                  OR object_in_use THEN
                NULL; -- No slot is free, or this one has lost its WAL or is being moved.
              END;
            END IF;
          END IF;
          COMMIT;
          PERFORM pg_sleep(0.1);
        END LOOP;
      END""";

  /** Beyond the loop's own wait, so a slot that is still there is in use. */
  private static final Duration TO_BE_GONE = Duration.ofSeconds(30);

  private static final String NOT_OF_THE_RUN = "SET application_name = ledgerwatch_reaper;";

  private SlotGuard() {}

  /**
   * For a run that may be gone: keeps the loop going until the slot has gone too, and says whether
   * it has. A standby cannot run the loop, and loses the slot as soon as the run has no session.
   */
  public static boolean seeOut(PostgresServer server) {
    long began = System.nanoTime();
    while (server.call(PostgresServer.USUAL, on -> stays(on, Slot.of(server.layout())))) {
      if (System.nanoTime() - began > TO_BE_GONE.toNanos()) {
        return false;
      }
      if (Position.of(server).writable()) {
        ensure(server);
      }
      server.run(
          PostgresServer.USUAL, on -> Sql.execute(on, NOT_OF_THE_RUN + "SELECT pg_sleep(0.2)"));
    }
    return true;
  }

  private static boolean stays(Connection connection, Slot slot) throws SQLException {
    Sql.execute(connection, NOT_OF_THE_RUN);
    Optional<String> stray =
        Sql.text(
            connection,
            """
            SELECT (pg_is_in_recovery() AND NOT EXISTS (
              SELECT FROM pg_stat_activity WHERE application_name = slot_name))::text
            FROM pg_replication_slots WHERE slot_name = ?""",
            slot.name());
    if (stray.equals(Optional.of("true"))) {
      slot.drop(connection);
    }
    return stray.isPresent();
  }

  /** Starts the loop unless it runs, or there is no slot. */
  public static void ensure(PostgresServer server) {
    String slot = server.layout().runName();
    String unguarded =
        """
        SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND NOT EXISTS (
          SELECT FROM pg_stat_activity WHERE application_name = slot_name || '_guard')""";
    if (server.call(PostgresServer.QUICK, on -> Sql.text(on, unguarded, slot)).isEmpty()) {
      return;
    }
    String loop = LOOP.replace("{slot}", slot).replace("{lock}", Integer.toString(Slot.LOCK));
    Connections connections = server.reads();
    Connection connection = connections.take();
    try {
      PostgresServer.limit(connection, Duration.ofMillis(100));
      Sql.execute(connection, "DO " + SchemaNames.literal(loop));
    } catch (SQLException e) {
      if (!(e.getCause() instanceof SocketTimeoutException)) {
        throw connections.failed(e);
      }
    } finally {
      connections.giveBack(connection, false);
    }
  }
}
