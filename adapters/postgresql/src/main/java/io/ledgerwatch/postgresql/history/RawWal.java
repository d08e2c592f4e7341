package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** One server's WAL records, as a standby receives them, from timeline to timeline. */
final class RawWal implements AutoCloseable {
  private static final String FORMAT =
      """
      SELECT pg_size_bytes(current_setting('wal_segment_size')),
        current_setting('server_version_num')::int / 10000
      WHERE current_setting('wal_block_size')::int = ?
        AND current_setting('server_version_num')::int < 200000""";

  record Format(long segmentBytes, int release) {
    /** Empty if it is not known. */
    static Optional<Format> on(Connection connection) throws SQLException {
      return Sql.list(
              connection,
              row -> new Format(row.getLong(1), row.getInt(2)),
              FORMAT,
              WalRecords.PAGE_BYTES)
          .stream()
          .findFirst();
    }
  }

  private final PostgresServer server;
  private final WalRecords records;
  private final Deque<Lineage.Stretch> timelines = new ArrayDeque<>();
  private Sender sender;

  /** {@code from} is where a record or a segment starts. */
  RawWal(PostgresServer server, Format format, long from) throws SQLException {
    this.server = server;
    records = new WalRecords(from, format.segmentBytes());
    sender =
        Sender.open(
            server,
            connection -> {
              findTimelines(connection, format.segmentBytes());
              return command();
            });
  }

  /** The place of the next byte. */
  long position() {
    return records.position();
  }

  /** Every record that starts below this place has been passed on. */
  long next() {
    return records.next();
  }

  /** Waits for the server's next message, and passes on the records that it completes. */
  void read(WalRecords.Sink sink) throws SQLException, NotPlain {
    byte[] message = sender.read();
    if (!Sender.isKeepalive(message)) {
      take(message, sink);
    }
    sender.answer(message, position());
    if (position() == timelines.element().end()) {
      timelines.remove();
      sender.close();
      sender = Sender.open(server, connection -> command());
    }
  }

  /** Keeps the connection alive while nothing is read. */
  void idle() {
    sender.idle(position());
  }

  @Override
  public void close() {
    sender.close();
  }

  private void take(byte[] message, WalRecords.Sink sink) throws NotPlain {
    if (ByteBuffer.wrap(message).getLong(1) != position()) {
      throw new NotPlain("a gap in the stream");
    }
    long count =
        Math.min(message.length - Sender.DATA_HEADER, timelines.element().end() - position());
    records.add(message, Sender.DATA_HEADER, Sender.DATA_HEADER + (int) count, sink);
  }

  /**
   * A segment is read from the last timeline that began in it. That file starts with what the
   * earlier ones had there, and a server that was cloned since has no other.
   */
  private void findTimelines(Connection connection, long segmentBytes) throws SQLException {
    long from = position();
    for (Lineage.Stretch timeline : Lineage.on(connection).timelines()) {
      long end = timeline.end() - timeline.end() % segmentBytes;
      if (end > from) {
        timelines.add(new Lineage.Stretch(timeline.id(), end));
        from = end;
      }
    }
  }

  private String command() {
    return "START_REPLICATION PHYSICAL %s TIMELINE %d"
        .formatted(Lsn.text(position()), timelines.element().id());
  }
}
