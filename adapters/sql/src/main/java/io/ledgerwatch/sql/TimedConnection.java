package io.ledgerwatch.sql;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A connection of any driver, whose every call ends in time. JDBC's own limits are optional, none
 * covers logging in, and a driver may carry out {@code abort} by killing a session's number on
 * whichever server the address leads to by then. So the driver is called on a {@link DriverThread},
 * and a call is given up by no longer waiting for it.
 */
public final class TimedConnection {
  /** A driver's own limit tells silence from a long answer, so it is given the first turn. */
  private static final Duration BEHIND_THE_DRIVER = Duration.ofMinutes(1);

  /** One call may take several round trips, and only the driver sees each of their answers. */
  private static final int SILENCES_IN_A_CALL = 3;

  /** What a call may give that can talk to the server too. */
  private static final Set<Class<?>> TIMED =
      Set.of(Statement.class, PreparedStatement.class, ResultSet.class, DatabaseMetaData.class);

  private final DriverThread thread;
  private final Connection driver;
  private volatile int silenceMillis;
  private volatile Duration limit;

  private TimedConnection(DriverThread thread, Connection driver, Duration limit) {
    this.thread = thread;
    this.driver = driver;
    this.limit = limit;
    silenceMillis = (int) limit.toMillis();
  }

  /** The limit is for connecting, and for each call until {@code setNetworkTimeout} changes it. */
  public static Connection open(Connections.Opener opener, Duration limit) throws SQLException {
    DriverThread thread = new DriverThread();
    TimedConnection timed = new TimedConnection(thread, thread.connect(opener, limit), limit);
    return (Connection) timed.proxy(Connection.class, timed.driver);
  }

  /** Hands on all rows of any connection's result, without a change of threads for each value. */
  static void drain(ResultSet rows, Sql.RowSink sink) throws SQLException {
    if (Proxy.isProxyClass(rows.getClass())
        && Proxy.getInvocationHandler(rows) instanceof Timed timed) {
      timed.drain(sink);
      return;
    }
    while (rows.next()) {
      sink.take(rows);
    }
  }

  private Object proxy(Class<?> type, Object target) {
    return Proxy.newProxyInstance(
        TimedConnection.class.getClassLoader(), new Class<?>[] {type}, new Timed(target));
  }

  private void limitSilence(int millis) throws SQLException {
    if (millis == silenceMillis && limit.toMillis() > millis) {
      return;
    }
    boolean driverKeepsIt =
        thread.call(
            limit,
            () -> {
              Sql.limit(driver, millis);
              return Sql.limit(driver, millis) == millis;
            });
    silenceMillis = millis;
    limit =
        driverKeepsIt
            ? BEHIND_THE_DRIVER.plusMillis(millis)
            : Duration.ofMillis(millis).multipliedBy(SILENCES_IN_A_CALL);
  }

  private final class Timed implements InvocationHandler {
    private final Object target;

    Timed(Object target) {
      this.target = target;
    }

    void drain(Sql.RowSink sink) throws SQLException {
      ResultSet rows = (ResultSet) target;
      thread.call(
          limit,
          () -> {
            while (rows.next()) {
              thread.noteProgress();
              sink.take(rows);
            }
            return true;
          });
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A proxy is equal only to itself.
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws SQLException {
      return switch (method.getName()) {
        case "equals" -> proxy == arguments[0];
        case "hashCode" -> System.identityHashCode(proxy);
        case "toString" -> "timed " + target.getClass().getName();
        case "getNetworkTimeout" -> silenceMillis;
        case "setNetworkTimeout" -> {
          limitSilence((Integer) arguments[1]);
          yield null;
        }
        case "abort" -> {
          thread.giveUp();
          yield null;
        }
        case "close" -> {
          close(method, arguments);
          yield null;
        }
        case "isClosed" -> thread.isGivenUp() || Objects.equals(timed(method, arguments), true);
        default -> onlyBinds(method) ? direct(method, arguments) : timed(method, arguments);
      };
    }

    private void close(Method method, Object[] arguments) throws SQLException {
      try {
        if (!thread.isGivenUp()) {
          timed(method, arguments);
        }
      } finally {
        if (target instanceof Connection) {
          thread.giveUp();
        }
      }
    }

    /** Parameters stay in the client until their statement is run, and a batch has thousands. */
    private boolean onlyBinds(Method method) {
      return method.getDeclaringClass() == PreparedStatement.class
          && (method.getName().startsWith("set") || method.getName().equals("addBatch"))
          && !thread.isGivenUp();
    }

    private @Nullable Object timed(Method method, Object[] arguments) throws SQLException {
      Object result =
          thread.call(limit, () -> Optional.ofNullable(direct(method, arguments))).orElse(null);
      return result != null && TIMED.contains(method.getReturnType())
          ? proxy(method.getReturnType(), result)
          : result;
    }

    private @Nullable Object direct(Method method, Object[] arguments) throws SQLException {
      try {
        return method.invoke(target, arguments);
      } catch (InvocationTargetException e) {
        throw DriverThread.rethrown(e);
      } catch (IllegalAccessException e) {
        throw new LinkageError("JDBC's methods are public", e);
      }
    }
  }
}
