package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.postgresql.client.Lsn;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * The subscriber's way to whichever member is the primary. It holds each commit back until a
 * standby has flushed it, so that no failover undoes what the subscriber has applied. That is what
 * {@code synchronized_standby_slots} does from PostgreSQL 17 on; earlier releases have nothing like
 * it. It runs in a process of its own beside the subscriber, and shares that node's faults.
 */
public final class SubscriberRelay {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int POLL_MILLIS = 10;

  /** Patroni promotes the one synchronous standby, though the other may have more. */
  private static final String FLUSHED =
      "SELECT coalesce(max(flush_lsn), '0/0')::text FROM pg_stat_replication"
          + " WHERE (sync_state IN ('sync', 'quorum')"
          + " OR current_setting('synchronous_standby_names') = '')"
          + " AND application_name LIKE 'member-_'";

  private final Control control;
  private final boolean holds;
  private final Socket subscriber;

  private SubscriberRelay(Control control, boolean holds, Socket subscriber) {
    this.control = control;
    this.holds = holds;
    this.subscriber = subscriber;
  }

  /** Arguments: the control folder, the port to listen on, and whether to hold commits back. */
  public static void main(String[] args) throws IOException {
    Control control = new Control(Path.of(args[0]));
    try (ServerSocket listener = new ServerSocket(Integer.parseInt(args[1]), 16, LOOPBACK)) {
      while (true) {
        SubscriberRelay gate =
            new SubscriberRelay(control, Boolean.parseBoolean(args[2]), listener.accept());
        new Thread(gate::serve).start();
      }
    }
  }

  private void serve() {
    String port = control.read(Control.PRIMARY);
    try (subscriber;
        Socket primary = new Socket(LOOPBACK, Integer.parseInt(port));
        Connection questions =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?socketTimeout=3&sslmode=disable",
                Configuration.SUPERUSER,
                control.read(Control.PASSWORD));
        PreparedStatement flushed = questions.prepareStatement(FLUSHED)) {
      primary.setTcpNoDelay(true);
      subscriber.setTcpNoDelay(true);
      new Thread(() -> passUp(primary)).start();
      passDown(primary, flushed);
    } catch (IOException | SQLException | InterruptedException | NumberFormatException ended) {
      // One end hung up, or there is no primary. The subscriber dials again.
    }
  }

  private void passUp(Socket primary) {
    try (primary;
        subscriber) {
      subscriber.getInputStream().transferTo(primary.getOutputStream());
    } catch (IOException ended) {
      // Both sockets are closed, which ends the other direction too.
    }
  }

  /**
   * A message is a type, a length and a body. Replication data comes between the types W and Z, and
   * starts with a letter and an LSN. Other data is a table's first copy.
   */
  private void passDown(Socket primary, PreparedStatement flushed)
      throws IOException, SQLException, InterruptedException {
    var in = new DataInputStream(new BufferedInputStream(primary.getInputStream(), 1 << 16));
    var out = new DataOutputStream(new BufferedOutputStream(subscriber.getOutputStream(), 1 << 16));
    long safe = holds ? 0 : Long.MAX_VALUE;
    boolean streams = false;
    while (true) {
      byte type = in.readByte();
      byte[] body = new byte[in.readInt() - Integer.BYTES];
      in.readFully(body);
      streams = type == 'W' || (streams && type != 'Z');
      while (streams && type == 'd' && ByteBuffer.wrap(body).getLong(1) > safe) {
        out.flush();
        Thread.sleep(POLL_MILLIS);
        if (primary.isClosed()) {
          return;
        }
        try (ResultSet row = flushed.executeQuery()) {
          row.next();
          safe = Math.max(safe, Lsn.parse(row.getString(1)));
        }
      }
      out.writeByte(type);
      out.writeInt(body.length + Integer.BYTES);
      out.write(body);
      if (in.available() == 0) {
        out.flush();
      }
    }
  }
}
