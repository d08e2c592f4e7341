package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where one server is, and how to log in to it.
 *
 * @param tls whom to trust, if the plan asks for TLS
 * @param prefersTls whether, failing that, to encrypt unverified if the server offers it
 * @param countsChangedRows whether {@code ROW_COUNT()} leaves out rows that matched and stayed the
 *     same, as a ledger's own function expects. Where we update balances, a count of 0 must mean no
 *     match, or an update that the store swallowed would pass for a conflict.
 */
public record MariaServer(
    Endpoint endpoint,
    Options.Login login,
    Optional<ClientTls> tls,
    boolean prefersTls,
    MariaOptions options,
    boolean countsChangedRows) {

  static final String SQL_MODE = "'STRICT_ALL_TABLES,NO_ENGINE_SUBSTITUTION,NO_AUTO_VALUE_ON_ZERO'";

  /**
   * Undoes each default of a server's that would cut an answer short, refuse or end a statement or
   * a session, or change what a statement means. What is in a comment runs only on a release that
   * is supported, so that another can be refused by its name. The time zone stays the server's own,
   * because a replica works out generated columns again in that zone.
   */
  public static final List<String> SESSION =
      List.of(
          """
      SET SESSION sql_mode = %s, autocommit = ON,
        sql_select_limit = 18446744073709551615, max_join_size = 18446744073709551615,
        sql_big_selects = ON, sql_safe_updates = OFF, completion_type = NO_CHAIN,
        unique_checks = ON, foreign_key_checks = ON, group_concat_max_len = 1048576,
        lc_messages = 'en_US', wait_timeout = 28800, net_read_timeout = 30,
        net_write_timeout = 60, lock_wait_timeout = 86400, innodb_lock_wait_timeout = 50
        /*M!101100 , max_statement_time = 0, query_cache_type = OFF,
        idle_transaction_timeout = 0, idle_readonly_transaction_timeout = 0,
        idle_write_transaction_timeout = 0, max_session_mem_used = 9223372036854775807,
        tmp_disk_table_size = 18446744073709551615, sql_buffer_result = OFF */
        /*!80026 , max_execution_time = 0, sql_buffer_result = OFF */"""
              .formatted(SQL_MODE),
          "SET SESSION TRANSACTION READ WRITE");

  /**
   * Goes before a query for the {@code unix_timestamp} of an object's creation. MariaDB gives that
   * as a local time, which is ambiguous in the hour that the end of summer time repeats.
   */
  public static final String IN_UTC = "/*M! SET STATEMENT time_zone = '+00:00' FOR */ ";

  /** It needs no table, so a node that is not ready answers too. */
  private static final String WHO =
      "SELECT left(sha2(concat_ws(' ', @@hostname, @@port, @@datadir), 256), 32)";

  private static final int CONNECT_MILLIS = 2000;

  static {
    // The driver would log every refused transaction.
    System.setProperty("mariadb.logging.disable", "true");
  }

  public static List<MariaServer> all(Product product, StoreSettings settings) {
    MariaOptions options = MariaOptions.of(product, settings.options());
    Options.Login login = options.all().login().orElse(new Options.Login("root", ""));
    Optional<ClientTls> tls = settings.owned() ? Optional.empty() : ClientTls.of(options.all());
    boolean prefersTls = !settings.owned() && options.all().text("tls").isEmpty();
    boolean countsChangedRows = settings.style() == Style.CUSTOM;
    return Endpoint.parse(settings.endpoints()).stream()
        .map(
            endpoint ->
                new MariaServer(endpoint, login, tls, prefersTls, options, countsChangedRows))
        .toList();
  }

  public Product product() {
    return options.product();
  }

  /**
   * Whether its binlog may come unencrypted. It holds every database's rows, so over a network that
   * takes the plan's {@code tls = false}.
   */
  public boolean mayStreamInClear() {
    try {
      return tls.isEmpty()
          && (!prefersTls || InetAddress.getByName(endpoint.host()).isLoopbackAddress());
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Connections whose calls end within {@code limit}, and which begin with these statements. */
  public Connections connections(Duration limit, String... setUp) {
    return connections(limit, List.of(setUp));
  }

  /**
   * The same, and the server ends a transaction that has been idle for so long. MySQL can only end
   * any idle session, so there a connection that nears that age is not used again.
   */
  public Connections forTransactions(Duration limit, Duration idle, List<String> setUp) {
    List<String> all = new ArrayList<>(setUp);
    if (product() == Product.MARIADB) {
      all.add("SET SESSION idle_transaction_timeout = " + idle.toSeconds());
      return connections(limit, all);
    }
    all.add("SET SESSION wait_timeout = " + (idle.toSeconds() + 1));
    return connections(limit, all).keptFor(idle, System::nanoTime);
  }

  private Connections connections(Duration limit, List<String> setUp) {
    List<String> statements = new ArrayList<>(SESSION);
    statements.addAll(setUp);
    Connections.Opener opener =
        () -> {
          Connection connection = connect(limit);
          try {
            for (String statement : statements) {
              Sql.execute(connection, statement);
            }
            return connection;
          } catch (SQLException e) {
            Connections.discard(connection);
            throw e;
          }
        };
    return new Connections(endpoint.toString(), WHO, new Backoff(opener, System::nanoTime));
  }

  /** One new connection, with the server's default settings. */
  public Connection dialPlainly() throws SQLException {
    return connect(Duration.ofMillis(CONNECT_MILLIS));
  }

  /** The plan's write endpoint, with the same login. */
  public Optional<MariaServer> pooler() {
    return options
        .all()
        .writeEndpoint()
        .map(other -> new MariaServer(other, login, tls, prefersTls, options, countsChangedRows));
  }

  public MariaServer as(Options.Login other) {
    return new MariaServer(endpoint, other, tls, prefersTls, options, countsChangedRows);
  }

  /** Does some work on a connection of its own. */
  public <T extends @Nullable Object> T once(Duration limit, Connections.Work<T> work) {
    try (Connections connections = connections(limit)) {
      return connections.call(work);
    }
  }

  /**
   * The status variables whose names match a LIKE pattern. It works on a node that is not ready.
   */
  public static Map<String, String> status(Connection connection, String like) throws SQLException {
    return pairs(connection, "SHOW GLOBAL STATUS LIKE '" + like + "'");
  }

  /** The server's settings. */
  public static Map<String, String> variables(Connection connection) throws SQLException {
    return pairs(connection, "SHOW GLOBAL VARIABLES");
  }

  /** Whether a node is in the primary component, and has caught up with it. */
  public static boolean isReady(Connection connection) throws SQLException {
    return status(connection, "wsrep_ready").containsValue("ON");
  }

  /** A failure's message. The server names the user whom it denies, and reports must not. */
  public static String withoutUser(Exception failure) {
    return String.valueOf(failure.getMessage()).replaceAll("user '.*'@'", "this login at '");
  }

  private static Map<String, String> pairs(Connection connection, String sql) throws SQLException {
    return Sql.list(
            connection,
            row -> Map.entry(row.getString(1), Objects.toString(row.getString(2), "")),
            sql)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (one, other) -> one));
  }

  private Connection connect(Duration limit) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", login.user());
    properties.setProperty("password", login.password());
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_MILLIS));
    properties.setProperty("socketTimeout", Long.toString(limit.toMillis()));
    properties.setProperty("allowMultiQueries", Boolean.toString(options.oneString()));
    properties.setProperty("allowLocalInfile", "false");
    properties.setProperty("useAffectedRows", Boolean.toString(countsChangedRows));
    // Without TLS, MySQL's default login sends the password under a key that the server gives.
    properties.setProperty("allowPublicKeyRetrieval", Boolean.toString(mayStreamInClear()));
    if (tls.isPresent()) {
      PemTls.configure(properties, options.values());
    }
    return tls.isEmpty() && prefersTls
        ? OfferedTls.of(endpoint)
            .connect(
                encrypted -> {
                  properties.setProperty("sslMode", encrypted ? "trust" : "disable");
                  return dial(properties);
                })
        : dial(properties);
  }

  private Connection dial(Properties properties) throws SQLException {
    try {
      return OwnSession.open("jdbc:mariadb://" + endpoint + "/", properties);
    } catch (SQLException e) {
      throw new SQLException(withoutUser(e), e.getSQLState(), e.getErrorCode());
    }
  }
}
