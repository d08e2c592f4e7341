package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.sql.Connections;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;

/**
 * A WAL sender's stream. It hands on the protocol's messages, because the driver's own stream hides
 * the keepalives that say how far the server has got.
 *
 * <p>It never reports a flush position. A reader that has done so is a synchronous standby as soon
 * as {@code synchronous_standby_names} has a star, and commits would be acknowledged that no member
 * has.
 */
final class Sender implements AutoCloseable {
  /** A data message starts with its type, two LSNs and a time. */
  static final int DATA_HEADER = 25;

  /**
   * The server drops a reader that is silent this long, and asks for a word after half of it. It
   * does not shut down until each reader has answered or is dropped, so this is the longest that a
   * paused one can hold a switchover up.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * How long a sender may be silent, as while it decodes someone's large transaction. The driver
   * cannot write while it waits to read, so on such a server this replaces {@link #TIMEOUT}.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A sender that only waits for WAL is never silent this long. */
  private static final Duration BUSY = TIMEOUT.multipliedBy(3).dividedBy(4);

  private static final Duration BETWEEN_REPORTS = Duration.ofMillis(200);

  private final PostgresServer server;
  private final Connection connection;
  private final CopyDual stream;
  private long reportedAt = System.nanoTime();

  private Sender(PostgresServer server, Connection connection, String command) throws SQLException {
    this.server = server;
    this.connection = connection;
    stream = connection.unwrap(PGConnection.class).getCopyAPI().copyDual(command);
    server.streams().add(connection);
  }

  /** {@code command} may use the connection first, and gives the command that starts the stream. */
  static Sender open(PostgresServer server, Connections.Work<String> command) throws SQLException {
    Connection connection = server.replication(server.hadBusySender() ? PATIENCE : TIMEOUT);
    try {
      PostgresServer.limit(connection, PATIENCE);
      String start = command.on(connection);
      Room.requireSpareStreams(connection);
      return new Sender(server, connection, start);
    } catch (SQLException | RuntimeException e) {
      Connections.discard(connection);
      throw e;
    }
  }

  static boolean isKeepalive(byte[] message) {
    return message[0] == 'k';
  }

  byte[] read() throws SQLException {
    long since = System.nanoTime();
    try {
      byte[] message = stream.readFromCopy();
      if (message == null) {
        throw new SQLException("the server ended the replication stream");
      }
      return message;
    } finally {
      if (System.nanoTime() - since > BUSY.toNanos()) {
        server.noteBusySender();
      }
    }
  }

  /** Keeps the stream while nothing is read, but fails if a shutdown would wait for it. */
  void idle(long received) {
    try {
      report(received, false);
    } catch (SQLException e) {
      throw server.reads().failed(e);
    }
    server.requireNotStopping();
  }

  /** Says how far the reader has got, if that is due or the message asks for it. */
  void answer(byte[] message, long received) throws SQLException {
    report(received, isKeepalive(message) && message[17] != 0);
  }

  private void report(long received, boolean asked) throws SQLException {
    if (!asked && System.nanoTime() - reportedAt < BETWEEN_REPORTS.toNanos()) {
      return;
    }
    reportedAt = System.nanoTime();
    // Written; and then flushed, applied, the time and whether a reply is wanted, all zero.
    byte[] status = ByteBuffer.allocate(34).put((byte) 'r').putLong(received).array();
    stream.writeToCopy(status, 0, status.length);
    stream.flushCopy();
  }

  @Override
  public void close() {
    server.streams().remove(connection);
    Connections.abort(connection);
  }
}
