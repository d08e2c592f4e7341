package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The sessions in which the launcher runs ingredients. Each ingredient has its own on each server,
 * so that what one sets does not reach another. Thread-safe.
 */
public final class IngredientSessions implements AutoCloseable {
  /** The server must end a job's transaction after this, or a stopped launcher would keep it. */
  public static final Duration IDLE_LIMIT = Duration.ofSeconds(20);

  private final Set<Connection> busy = ConcurrentHashMap.newKeySet();
  private final Map<List<Object>, Connections> sessions = new ConcurrentHashMap<>();

  /** {@code dial} is asked once for each ingredient and server. */
  public boolean run(
      String ingredient,
      Object server,
      Supplier<Connections> dial,
      Connections.Work<Boolean> work) {
    Connections own = sessions.computeIfAbsent(List.of(ingredient, server), user -> dial.get());
    Connection connection = own.take();
    busy.add(connection);
    boolean sound = false;
    try {
      boolean ran = work.on(connection);
      sound = true;
      return ran;
    } catch (SQLException e) {
      // Companions conflict all the time, and a new session would cost more than their work.
      sound = String.valueOf(e.getSQLState()).matches("(23|40).*") && rollsBack(connection);
      throw own.failed(e);
    } finally {
      busy.remove(connection);
      own.giveBack(connection, sound);
    }
  }

  /** Also gives up what is under way. */
  @Override
  public void close() {
    busy.forEach(Connections::abort);
    sessions.values().forEach(Connections::close);
  }

  private static boolean rollsBack(Connection connection) {
    try {
      Sql.execute(connection, "ROLLBACK");
      return true;
    } catch (SQLException broken) {
      return false;
    }
  }
}
