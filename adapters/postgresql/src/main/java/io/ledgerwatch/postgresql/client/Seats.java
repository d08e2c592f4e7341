package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.PGConnection;

/**
 * Bounds the backends that write for one process on one server. A backend whose commit waits for a
 * standby does not notice that its client has given up, so it keeps its seat until the server says
 * that it is done. To end it would show others a commit that no standby has.
 */
public final class Seats {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** A deposed primary that still acknowledges commits is heard: they are what a run looks for. */
  private static final Duration LAST_WORD = Duration.ofMillis(250);

  private static final String STILL_BUSY =
      """
      SELECT seat FROM pg_stat_activity, unnest(?) AS seat
      WHERE (pid = seat OR starts_with(query, '/*' || seat || '*/')) AND NOT starts_with(state, 'idle')
        AND starts_with(application_name, current_setting('application_name')) AND pid <> pg_backend_pid()""";

  private final PostgresServer server;
  private final Connections connections;
  private final Set<Integer> abandoned = new HashSet<>();

  /** The connections that wait for an answer, and since when. */
  private final Map<Connection, Long> waiting = new ConcurrentHashMap<>();

  private int calls;
  private boolean looking;
  private long lookedAt = System.nanoTime() - BETWEEN_LOOKS.toNanos();

  public Seats(PostgresServer server, Connections connections) {
    this.server = server;
    this.connections = connections;
  }

  /** The start of a statement, which tells its backend where a pooler gives out made-up ids. */
  public static String tag(Connection connection) throws SQLException {
    return "/*" + backend(connection) + "*/";
  }

  /** Fails before anything is sent if abandoned backends leave none of these seats free. */
  public void run(int seats, PostgresServer.Step step) {
    call(
        seats,
        connection -> {
          step.on(connection);
          return true;
        });
  }

  /** The same, with a result. */
  public <T> T call(int seats, Connections.Work<T> work) {
    forgetFinished();
    sit(seats);
    try {
      return connections.call(connection -> watched(connection, work));
    } finally {
      leave();
    }
  }

  /** Fails the calls that hang, as if they had timed out, so that their threads are free. */
  public void giveUp() {
    waiting.forEach(
        (connection, since) -> {
          if (System.nanoTime() - since > LAST_WORD.toNanos()) {
            Connections.abort(connection);
          }
        });
  }

  /**
   * If all calls hang, fails the latest, unless the server is at work on it. Its thread then tries
   * whether a pooler leads here yet. To fail them all would pile backends up wherever they went.
   */
  public void giveUpOneAstray() {
    waiting.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(call -> System.nanoTime() - call.getValue() > LAST_WORD.toNanos())
        .filter(call -> isAstray(call.getKey()) && waiting.remove(call.getKey(), call.getValue()))
        .ifPresent(call -> Connections.abort(call.getKey()));
  }

  private boolean isAstray(Connection connection) {
    try {
      return busy(new int[] {backend(connection)}).isEmpty();
    } catch (SQLException | StoreException unknown) {
      return false;
    }
  }

  private List<Integer> busy(int[] backends) {
    return server.call(
        PostgresServer.QUICK, on -> Sql.list(on, row -> row.getInt(1), STILL_BUSY, backends));
  }

  private static int backend(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  public void close() {
    connections.close();
  }

  private <T> T watched(Connection connection, Connections.Work<T> work) throws SQLException {
    int backend = backend(connection);
    waiting.put(connection, System.nanoTime());
    try {
      return work.on(connection);
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).startsWith("08")) {
        abandon(backend);
      }
      throw e;
    } finally {
      waiting.remove(connection);
    }
  }

  /** One caller asks at a time, and the others go by the last answer. */
  private void forgetFinished() {
    int[] asked = beginLook();
    if (asked.length == 0) {
      return;
    }
    try {
      List<Integer> busy = busy(asked);
      for (int backend : asked) {
        if (!busy.contains(backend)) {
          forget(backend);
        }
      }
    } finally {
      endLook();
    }
  }

  private synchronized int[] beginLook() {
    if (abandoned.isEmpty() || looking || System.nanoTime() - lookedAt < BETWEEN_LOOKS.toNanos()) {
      return new int[0];
    }
    looking = true;
    return abandoned.stream().mapToInt(Integer::intValue).toArray();
  }

  private synchronized void endLook() {
    looking = false;
    lookedAt = System.nanoTime();
  }

  private synchronized void sit(int seats) {
    if (!abandoned.isEmpty() && calls + abandoned.size() >= seats) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "PostgreSQL at " + server.endpoint() + " is still busy with writes that timed out");
    }
    calls++;
  }

  private synchronized void leave() {
    calls--;
  }

  private synchronized void abandon(int backend) {
    abandoned.add(backend);
  }

  private synchronized void forget(int backend) {
    abandoned.remove(backend);
  }
}
