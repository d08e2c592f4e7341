package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The server's own decoding, streamed from a temporary copy of the run's slot. A {@link Sender}
 * confirms nothing, so that copy never moves, and {@link WalFeed} replaces it from time to time.
 */
final class WalStream implements Feed {
  private static final int BATCH_CHANGES = 4096;

  private final PostgresServer server;
  private final Sender sender;
  private final PgOutput decoder;
  private final Naps naps = new Naps();
  private final String copy;
  private final long after;

  private long slotStart;
  private long complete;
  private long skippedThrough;
  private long received;

  WalStream(PostgresServer server, long after) {
    this.server = server;
    this.after = after;
    decoder = new PgOutput(server.layout().columns());
    complete = after;
    copy =
        server.layout().runName() + "_" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    try {
      sender = Sender.open(server, this::copySlot);
    } catch (SQLException e) {
      throw server.reads().failed(e);
    }
  }

  private String copySlot(Connection connection) throws SQLException {
    String slot = server.layout().runName();
    String copying = "SELECT lsn::text FROM pg_copy_logical_replication_slot(?, ?, true)";
    slotStart = Lsn.parse(Sql.text(connection, copying, slot, copy).orElseThrow());
    requireKept(slotStart, after);
    return "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')"
        .formatted(copy, Lsn.text(after + 1), slot);
  }

  /** The server would silently start at the slot's start instead. */
  static void requireKept(long start, long after) {
    if (after + 1 < start) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          start == Long.MAX_VALUE
              ? "the run has no replication slot on this server"
              : "the replication slot starts at " + Lsn.text(start));
    }
  }

  /** The name of its temporary slot. */
  String slot() {
    return copy;
  }

  /** Leaves out the commits up to an LSN, which another stream has given. */
  void skipThrough(long lsn) {
    skippedThrough = lsn;
    complete = Math.max(complete, lsn);
  }

  /** Waits while the server works its way from the slot's restart point to the first commit. */
  @Override
  public long next(Changes into) throws InterruptedException {
    try {
      long before = complete;
      boolean skips = false;
      naps.takeIfDue();
      while (true) {
        byte[] bytes = sender.read();
        ByteBuffer message = ByteBuffer.wrap(bytes);
        boolean keepalive = Sender.isKeepalive(bytes);
        if (!keepalive) {
          if (bytes[Sender.DATA_HEADER] == 'B') {
            skips = message.getLong(Sender.DATA_HEADER + 1) <= skippedThrough;
          }
          decoder.read(bytes, Sender.DATA_HEADER, skips ? new Changes(1) : into);
        }
        if (!decoder.inTransaction()) {
          naps.note(message.getLong(keepalive ? 9 : 17));
          // Every record that ends at or before this place has been decoded and sent.
          received = Math.max(received, message.getLong(1));
          complete = Math.max(complete, received - 1);
        }
        sender.answer(bytes, received);
        if (!decoder.inTransaction()
            && (keepalive
                ? complete > before || received > after
                : into.size() >= BATCH_CHANGES || naps.isDue())) {
          return complete;
        }
      }
    } catch (SQLException e) {
      Slot.of(server.layout()).dropIfUnreadable(server, slotStart, e);
      throw server.reads().failed(e);
    }
  }

  @Override
  public void idle() {
    sender.idle(received);
  }

  @Override
  public void close() {
    sender.close();
  }
}
