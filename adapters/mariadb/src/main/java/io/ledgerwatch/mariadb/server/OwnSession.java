package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.TimedSockets;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Executor;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.client.impl.StandardClient;
import org.mariadb.jdbc.client.util.ClosableLock;

/**
 * A connection whose {@code abort} can end no session but its own. The driver's would send {@code
 * KILL} with the session's number over a new connection, which a balancer, a failover or a restart
 * may lead to a server where that number is somebody else's.
 */
final class OwnSession extends org.mariadb.jdbc.Connection {
  /** The driver makes its socket on the thread that connects, and does not show it. */
  private static final ThreadLocal<Socket> DIALLED = new ThreadLocal<>();

  private static final String IS_OURS =
      """
      SELECT 1 FROM information_schema.processlist
      WHERE id = ? AND user = substring_index(user(), '@', 1) AND host LIKE ?""";

  private final String url;
  private final Properties properties;
  private final Socket socket;

  private OwnSession(String url, Properties properties, Configuration settings, ClosableLock lock)
      throws SQLException {
    super(settings, lock, new StandardClient(settings, settings.addresses().get(0), lock, false));
    this.url = url;
    this.properties = properties;
    socket = Objects.requireNonNull(DIALLED.get());
  }

  static Connection open(String url, Properties given) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(given);
    properties.setProperty("socketFactory", Sockets.class.getName());
    try {
      return new OwnSession(
          url, properties, Configuration.parse(url, properties), new ClosableLock());
    } finally {
      DIALLED.remove();
    }
  }

  /**
   * Closes the socket, which fails the call that is under way. A server does not notice that while
   * it computes, so the session is killed too, if the server that is reached now lists it with this
   * login and this socket's port. Behind a proxy it does not, and the statement is left to its own
   * time limit.
   */
  @Override
  public void abort(Executor unused) throws SQLException {
    if (socket.isClosed()) {
      return;
    }
    int port = socket.getLocalPort();
    try {
      socket.close();
    } catch (IOException e) {
      throw new SQLException(e);
    }
    Properties brief = new Properties();
    brief.putAll(properties);
    brief.setProperty("socketTimeout", properties.getProperty("connectTimeout"));
    try (Connection other = open(url, brief)) {
      if (Sql.text(other, IS_OURS, getThreadId(), "%:" + port).isPresent()) {
        Sql.execute(other, "KILL " + getThreadId());
      }
    }
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed() || super.isClosed();
  }

  /** The driver makes one of these by its name. */
  public static final class Sockets extends TimedSockets {
    @Override
    public Socket createSocket() {
      Socket socket = super.createSocket();
      DIALLED.set(socket);
      return socket;
    }
  }
}
