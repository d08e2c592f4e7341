import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Driver;
import java.sql.DriverPropertyInfo;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ignite.client.IgniteClient;
import org.apache.ignite.client.IgniteClientConnectionException;
import org.apache.ignite.sql.BatchedArguments;
import org.apache.ignite.table.Tuple;
import org.apache.ignite.tx.Transaction;
import org.apache.ignite.tx.TransactionOptions;

/**
 * As much of JDBC as Ledgerwatch's SQL adapter uses, over Ignite 3's thin client.
 *
 * <p>Ignite's transactions lock whatever they read. So a plain query runs beside the open
 * transaction, and sees what is committed, as it would at the level read committed. It does not see
 * that transaction's own writes, so only the style "conditional" works.
 */
public final class ClientDriver implements Driver {
  private static final String SCHEME = "jdbc:ignite-client://";
  private static final List<Logger> LOGS =
      List.of(Logger.getLogger("org.apache.ignite"), Logger.getLogger("io.netty"));
  private static final Map<String, IgniteClient> CLIENTS = new ConcurrentHashMap<>();

  /** Ignite may plan this as a scan, which locks the whole table. */
  private static final Pattern REPLACE =
      Pattern.compile("UPDATE (\\w+) SET (\\w+) = \\? WHERE id = \\? AND \\2 = \\?");

  /** So would this, which is therefore done one row at a time. */
  private static final Pattern TRIM = Pattern.compile("DELETE FROM (\\w+) WHERE id < \\?");

  @Override
  public Connection connect(String url, Properties info) throws SQLException {
    LOGS.forEach(log -> log.setLevel(Level.OFF));
    Session session = new Session(url.substring(SCHEME.length()));
    Connection connection = as(Connection.class, session.watched(session::answer));
    connection.createStatement().execute("SELECT 1");
    return connection;
  }

  private static final class Session {
    private final String address;
    private Transaction open;
    private boolean autoCommit = true;
    private boolean closed;
    private boolean gone;

    Session(String address) {
      this.address = address;
    }

    Object answer(String method, Object[] arguments) throws SQLException {
      switch (method) {
        case "createStatement":
          return statement(null);
        case "prepareStatement":
          return statement((String) arguments[0]);
        case "getMetaData":
          return as(
              DatabaseMetaData.class,
              (name, none) -> name.endsWith("Name") ? "Apache Ignite" : "3");
        case "isClosed":
          return closed;
        case "setAutoCommit":
          autoCommit = (Boolean) arguments[0];
          return null;
        case "commit":
          end(true);
          return null;
        case "rollback":
          end(false);
          // The adapter keeps a connection that can roll back, and would stay with a dead gateway.
          if (gone) {
            throw new SQLException("the gateway is gone", "08006");
          }
          return null;
        case "close", "abort":
          closed = true;
          end(false);
          return null;
        case "setTransactionIsolation", "clearWarnings", "getWarnings":
          return null;
        default:
          throw new SQLFeatureNotSupportedException(method);
      }
    }

    Methods watched(Methods methods) {
      return (method, arguments) -> {
        try {
          return methods.call(method, arguments);
        } catch (IgniteClientConnectionException e) {
          gone = true;
          throw e;
        }
      };
    }

    private void end(boolean commit) {
      Transaction ending = open;
      open = null;
      if (ending != null && commit) {
        ending.commit();
      } else if (ending != null) {
        ending.rollbackAsync(); // If that never arrives, the transaction's timeout ends it.
      }
    }

    private PreparedStatement statement(String prepared) {
      SortedMap<Integer, Object> values = new TreeMap<>();
      BatchedArguments batch = BatchedArguments.create();
      return as(
          PreparedStatement.class,
          watched(
              (method, arguments) -> {
                if (method.matches("execute(Query|Update)?")) {
                  String sql = prepared == null ? (String) arguments[0] : prepared;
                  List<Object[]> rows = run(sql, values.values().toArray());
                  return switch (method) {
                    case "executeQuery" -> results(rows);
                    case "executeUpdate" -> count(rows);
                    default -> true;
                  };
                } else if (method.equals("executeBatch")) {
                  return Arrays.stream(client().sql().executeBatch(writing(), prepared, batch))
                      .mapToInt(Math::toIntExact)
                      .toArray();
                } else if (method.equals("addBatch")) {
                  batch.add(values.values().toArray());
                } else if (method.matches("set(Long|Object)")) {
                  values.put((Integer) arguments[0], arguments[1]);
                }
                return null;
              }));
    }

    /** A statement that is no query gives one row, with the number of rows that it changed. */
    private List<Object[]> run(String sql, Object[] values) {
      Matcher replace = REPLACE.matcher(sql);
      Matcher trim = TRIM.matcher(sql);
      if (sql.equals("ROLLBACK")) {
        end(false);
        return List.of();
      } else if (sql.equals("BEGIN SNAPSHOT")) {
        open = caughtUp().transactions().begin(new TransactionOptions().readOnly(true));
        return List.of();
      } else if (sql.matches("(?s)(CREATE|DROP) .*")) {
        try (IgniteClient patient = IgniteClient.builder().addresses(address).build()) {
          patient.sql().executeScript(sql);
          return List.of();
        }
      } else if (replace.matches()) {
        boolean replaced =
            client()
                .tables()
                .table(replace.group(1))
                .keyValueView()
                .replace(
                    writing(),
                    Tuple.create().set("id", values[1]),
                    Tuple.create().set(replace.group(2), values[2]),
                    Tuple.create().set(replace.group(2), values[0]));
        return List.<Object[]>of(new Object[] {replaced ? 1 : 0});
      } else if (trim.matches()) {
        BatchedArguments ids = BatchedArguments.create();
        rows(client(), null, "SELECT id FROM " + trim.group(1) + " WHERE id < ?", values)
            .forEach(id -> ids.add(id));
        if (!ids.isEmpty()) {
          client()
              .sql()
              .executeBatch(writing(), "DELETE FROM " + trim.group(1) + " WHERE id = ?", ids);
        }
        return List.<Object[]>of(new Object[] {ids.size()});
      } else if (!sql.startsWith("SELECT") || sql.endsWith(" FOR UPDATE")) {
        return rows(client(), writing(), sql.replace(" FOR UPDATE", ""), values);
      }
      return open != null && open.isReadOnly()
          ? rows(client(), open, sql, values)
          : rows(caughtUp(), null, sql, values);
    }

    private Transaction writing() {
      if (open == null && !autoCommit) {
        open = client().transactions().begin(new TransactionOptions().timeoutMillis(20_000));
      }
      return open;
    }

    /**
     * A read may lag, but never behind this client's own last commit. So this makes an empty one.
     */
    private IgniteClient caughtUp() {
      Transaction empty = client().transactions().begin();
      rows(client(), empty, "SELECT 1", new Object[0]);
      empty.commit();
      return client();
    }

    private IgniteClient client() {
      return CLIENTS.computeIfAbsent(
          address,
          key ->
              IgniteClient.builder()
                  .addresses(key)
                  .retryPolicy(tried -> false)
                  .connectTimeout(5_000)
                  .heartbeatTimeout(15_000)
                  .operationTimeout(15_000)
                  .build());
    }
  }

  private static List<Object[]> rows(
      IgniteClient client, Transaction in, String sql, Object[] values) {
    try (var result = client.sql().execute(in, sql, values)) {
      if (!result.hasRowSet()) {
        return List.<Object[]>of(new Object[] {result.affectedRows()});
      }
      List<Object[]> rows = new ArrayList<>();
      result.forEachRemaining(
          row -> {
            Object[] columns = new Object[row.columnCount()];
            Arrays.setAll(columns, row::value);
            rows.add(columns);
          });
      return rows;
    }
  }

  private static int count(List<Object[]> rows) {
    return ((Number) rows.get(0)[0]).intValue();
  }

  private static ResultSet results(List<Object[]> rows) {
    int[] at = {-1};
    return as(
        ResultSet.class,
        (method, arguments) -> {
          if (!method.startsWith("get")) {
            return method.equals("next") ? ++at[0] < rows.size() : null;
          }
          Object value = rows.get(at[0])[(Integer) arguments[0] - 1];
          if (method.equals("getLong")) {
            return value == null ? 0L : ((Number) value).longValue();
          }
          return value == null || method.equals("getString")
              ? Objects.toString(value, null)
              : new BigDecimal(value.toString());
        });
  }

  private interface Methods {
    Object call(String method, Object[] arguments) throws SQLException;
  }

  /** An object of a JDBC interface, which turns Ignite's exceptions into JDBC's. */
  private static <T> T as(Class<T> type, Methods methods) {
    return type.cast(
        Proxy.newProxyInstance(
            ClientDriver.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return methods.call(method.getName(), arguments);
              } catch (SQLException e) {
                throw e;
              } catch (Exception e) {
                String said =
                    String.valueOf(e.getMessage()).replaceAll("TraceId:\\S+ | \\[locker=.*", "");
                throw new SQLException(said, state(e, said), e);
              }
            }));
  }

  /** On a state that begins with 08, the adapter gives up its connections to a dead gateway. */
  private static String state(Exception failure, String said) {
    if (failure instanceof IgniteClientConnectionException) {
      return "08006";
    }
    return said.matches("(?s).*Object '\\w+' not found.*") ? "42S02" : "HY000";
  }

  @Override
  public boolean acceptsURL(String url) {
    return url.startsWith(SCHEME);
  }

  @Override
  public DriverPropertyInfo[] getPropertyInfo(String url, Properties info) {
    return new DriverPropertyInfo[0];
  }

  @Override
  public int getMajorVersion() {
    return 1;
  }

  @Override
  public int getMinorVersion() {
    return 0;
  }

  @Override
  public boolean jdbcCompliant() {
    return false;
  }

  @Override
  public Logger getParentLogger() {
    return LOGS.get(0);
  }
}
