package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.mariadb.jdbc.Statement;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;
import org.mariadb.jdbc.message.server.ErrorPacket;

/**
 * The command that makes a server stream its binlog. It is sent on a connection of the JDBC
 * driver's, so it has the same TLS and the same ways to log in as every query.
 */
record BinlogDump(String file, long offset, Events events) implements ClientMessage {
  /** A server sends each commit as it is made, and waking for each costs more than decoding it. */
  static final Duration GATHER = Duration.ofMillis(5);

  private static final int COM_BINLOG_DUMP = 0x12;
  private static final byte ERROR = (byte) 0xFF;

  /** Asks for a heartbeat each second, MariaDB's GTIDs, and no checksum before a file names its. */
  private static final String WISHES =
      """
      SET @master_heartbeat_period = 1000000000, @source_heartbeat_period = 1000000000,
        @mariadb_slave_capability = 4, @master_binlog_checksum = 'NONE', @source_binlog_checksum = 'NONE'""";

  /** Takes each event, and ends the stream by throwing. */
  interface Events {
    void accept(byte[] event) throws IOException;
  }

  /** Ends only by failing, which closes the connection. */
  void run(Connection connection) throws SQLException {
    Sql.execute(connection, WISHES);
    connection.unwrap(org.mariadb.jdbc.Connection.class).getClient().execute(this, false);
  }

  @Override
  public int encode(Writer writer, Context context) throws IOException {
    writer.initPacket();
    writer.writeByte(COM_BINLOG_DUMP);
    writer.writeInt((int) offset);
    writer.writeShort((short) 0);
    // The server ends an earlier reader that has the same id.
    writer.writeInt(ThreadLocalRandom.current().nextInt(1 << 30, Integer.MAX_VALUE));
    writer.writeString(file);
    writer.flush();
    return 1;
  }

  @Override
  public Completion readPacket(
      Statement statement,
      int fetchSize,
      long maxRows,
      int concurrency,
      int type,
      boolean closeOnCompletion,
      Reader reader,
      Writer writer,
      Context context,
      ExceptionFactory errors,
      ClosableLock lock,
      boolean trace,
      ClientMessage message,
      Consumer<String> redirect)
      throws IOException {
    UnreadEvents backlog = new UnreadEvents();
    while (true) {
      long asked = System.nanoTime();
      byte[] packet = reader.readPacket(false);
      if (backlog.isEmptyAfter(packet.length, System.nanoTime() - asked)) {
        LockSupport.parkNanos(GATHER.toNanos());
      }
      if (packet[0] != 0) {
        throw new IOException(
            packet[0] == ERROR
                ? new ErrorPacket(new ReadableByteBuf(packet), context).getMessage()
                : "the server closed the stream");
      }
      events.accept(Arrays.copyOfRange(packet, 1, packet.length));
    }
  }
}
