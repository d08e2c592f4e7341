package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options.Login;
import io.ledgerwatch.jdbc.DialectFile;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Pooler;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.TimedSockets;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/** One PostgreSQL server, and this process's connections to it. */
public final class PostgresServer implements AutoCloseable {
  /** How long a server may be silent: for a question, for a read or write, and for set-up. */
  public static final Duration QUICK = Duration.ofSeconds(2);

  public static final Duration USUAL = Duration.ofSeconds(5);
  public static final Duration SLOW = Duration.ofSeconds(60);

  /** The role of a plan that gives no login, and of every run on a throwaway cluster. */
  public static final String DEFAULT_USER = "postgres";

  /**
   * Plans are made once, often while a table is still empty, so they are tied to the primary key.
   * The timeouts free the locks and snapshots of a node that is paused or gone.
   */
  private static final String SESSION =
      "-c lock_timeout=2s -c idle_in_transaction_session_timeout=20s -c tcp_keepalives_idle=20"
          + " -c client_min_messages=warning -c search_path=pg_catalog -c jit=off"
          + " -c enable_seqscan=off -c enable_bitmapscan=off -c max_parallel_workers_per_gather=0"
          + " -c plan_cache_mode=force_generic_plan";

  /**
   * Once a stream's reader lets this much pile up, the sender's small messages are joined into
   * large packets, which saves it a third of its time. Over a network it would cap the rate.
   */
  private static final int LOCAL_WINDOW_BYTES = 64 << 10;

  /** For all but the load: a snapshot, a feed or the making of a slot may take minutes. */
  private static final String UNLIMITED = " -c statement_timeout=0";

  /** The same settings, for one transaction. */
  private static final String LOCAL =
      (SESSION + UNLIMITED).replaceAll("-c (\\S+)=(\\S+)", "SET LOCAL $1 = '$2';");

  /** No two servers start in the same microsecond. */
  private static final String WHO = DialectFile.bundled("postgresql").text("identity");

  private static final String BACKEND = DialectFile.bundled("postgresql").text("backend");

  private static final String TAKES_NO_CONNECTIONS = "57P03";

  private final Endpoint endpoint;
  private final PostgresOptions options;
  private final SchemaNames layout;
  private final Properties properties = new Properties();
  private final Connections reads;
  private final Connections writes;
  private final Set<Connection> streams = ConcurrentHashMap.newKeySet();
  private volatile long senderBusyAt = System.nanoTime() - SLOW.toNanos();

  /** Whether the last call found it shutting down, or starting. */
  private volatile boolean stopping;

  private volatile boolean pooled;

  public PostgresServer(
      Endpoint endpoint, PostgresOptions options, SchemaNames layout, Optional<Login> login) {
    this.endpoint = endpoint;
    this.options = options;
    this.layout = layout;
    properties.setProperty("user", login.map(Login::user).orElse(DEFAULT_USER));
    login.ifPresent(given -> properties.setProperty("password", given.password()));
    properties.setProperty("ApplicationName", layout.runName());
    properties.setProperty("assumeMinServerVersion", "10");
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("connectTimeout", Long.toString(QUICK.toSeconds()));
    properties.setProperty("socketTimeout", Long.toString(QUICK.toSeconds()));
    properties.setProperty("socketFactory", TimedSockets.class.getName());
    TlsSockets.configure(options.all(), properties);
    reads = connections("read committed", UNLIMITED);
    writes = connections(options.isolation(), "");
  }

  /** The plan's endpoints, in order. Nothing is connected yet. */
  public static List<PostgresServer> all(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    SchemaNames layout = SchemaNames.of(options, settings.prefix());
    Optional<Login> login = options.all().login();
    return Endpoint.parse(settings.endpoints()).stream()
        .map(endpoint -> new PostgresServer(endpoint, options, layout, login))
        .toList();
  }

  public static void limit(Connection connection, Duration silence) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, (int) silence.toMillis());
  }

  /** The statements that begin a transaction with the run's settings. More may be appended. */
  public static String begin(Connection connection, String isolation) throws SQLException {
    return "BEGIN ISOLATION LEVEL " + isolation + "; " + localSettings(connection);
  }

  /**
   * The statements that give a transaction the run's settings. They are needed only behind a {@link
   * Pooler}, which drops a connection's options, and where the driver names no statement.
   */
  public static String localSettings(Connection connection) throws SQLException {
    if (connection.unwrap(PGConnection.class).getPrepareThreshold() != 0) {
      return "";
    }
    return LOCAL + (hasTransactionTimeout(connection) ? "SET LOCAL transaction_timeout = 0;" : "");
  }

  /** Whether a connection has found the endpoint to be a {@link Pooler}. */
  public boolean isPooled() {
    return pooled;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  public PostgresOptions options() {
    return options;
  }

  public SchemaNames layout() {
    return layout;
  }

  /** The connections for everything but the load. */
  public Connections reads() {
    return reads;
  }

  /** The connections that have the plan's isolation level. */
  public Connections writes() {
    return writes;
  }

  /** Connections of the caller's own, with the settings that any client gets. */
  public Connections asGuest() {
    return new Connections("PostgreSQL at " + endpoint, WHO, this::dialPlainly);
  }

  /** One new connection, with the settings that any client gets. */
  public Connection dialPlainly() throws SQLException {
    return dialEndpoint(new Properties(), connection -> {});
  }

  /** Connections through a pooler, which may give each transaction another session. */
  public Connections through(Endpoint pooler) {
    Properties own = new Properties();
    own.setProperty("prepareThreshold", "0");
    return new Connections("store.write_endpoint " + pooler, WHO, () -> dialPooler(pooler, own));
  }

  /**
   * The driver asks for the date style "ISO", which the server spells "ISO, MDY". PgBouncer 1.18
   * then sets it again before every transaction, until it has seen it change for this client.
   */
  private Connection dialPooler(Endpoint pooler, Properties own) throws SQLException {
    Connection connection = dial(pooler, own);
    try {
      Sql.execute(connection, "BEGIN; SET LOCAL DateStyle = 'ISO, YMD'");
      Sql.execute(connection, "SET LOCAL DateStyle = 'ISO, DMY'");
      Sql.execute(connection, "COMMIT");
      return connection;
    } catch (SQLException e) {
      Connections.discard(connection);
      return dial(pooler, own); // A pool of statements takes no BEGIN.
    }
  }

  /** Connections of the caller's own, each of which the server ends after two idle minutes. */
  public Connections expiring() {
    return connections("read committed", UNLIMITED + " -c idle_session_timeout=2min");
  }

  public <T extends @Nullable Object> T call(Duration silence, Connections.Work<T> work) {
    try {
      T result =
          reads.call(
              connection -> {
                limit(connection, silence);
                return work.on(connection);
              });
      stopping = false;
      return result;
    } catch (StoreException e) {
      stopping = Connections.state(e).equals(TAKES_NO_CONNECTIONS);
      throw e;
    }
  }

  /** Asks nothing: {@link Members} calls each server several times a second. */
  public void requireNotStopping() {
    if (stopping) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, endpoint + " is shutting down");
    }
  }

  /** Takes note that one of its WAL senders has been silent for long. */
  public void noteBusySender() {
    senderBusyAt = System.nanoTime();
  }

  /** Whether that was in the last minute. */
  public boolean hadBusySender() {
    return System.nanoTime() - senderBusyAt < SLOW.toNanos();
  }

  /** Like {@link #call}, with no result. */
  public void run(Duration silence, Step step) {
    call(
        silence,
        connection -> {
          step.on(connection);
          return true;
        });
  }

  /** A new connection that speaks the replication protocol, and SQL too. */
  public Connection replication(Duration senderTimeout) throws SQLException {
    Properties own = new Properties();
    own.setProperty("replication", "database");
    own.setProperty("preferQueryMode", "simple");
    InetAddress address = new InetSocketAddress(endpoint.host(), endpoint.port()).getAddress();
    if (address != null && address.isLoopbackAddress()) {
      own.setProperty("receiveBufferSize", Integer.toString(LOCAL_WINDOW_BYTES));
    }
    return connect(
        own,
        " -c default_transaction_isolation=read\\ committed"
            + UNLIMITED
            + " -c wal_sender_timeout="
            + senderTimeout.toMillis());
  }

  /**
   * The replication connections that are being read. They are cut when this is closed, as their
   * readers would otherwise wait for the server's next message.
   */
  public Set<Connection> streams() {
    return streams;
  }

  @Override
  public void close() {
    streams.forEach(Connections::abort);
    reads.close();
    writes.close();
  }

  private Connections connections(String isolation, String more) {
    String session = " -c default_transaction_isolation=" + isolation.replace(" ", "\\ ") + more;
    return new Connections(
        "PostgreSQL at " + endpoint, WHO, () -> connect(new Properties(), session));
  }

  private Connection dial(Endpoint to, Properties own) throws SQLException {
    own.putAll(properties);
    String url = "jdbc:postgresql://" + to + "/" + URLEncoder.encode(layout.database(), UTF_8);
    return Objects.requireNonNull(new Driver().connect(url, own));
  }

  private Connection connect(Properties own, String session) throws SQLException {
    own.setProperty("options", SESSION + session);
    return dialEndpoint(
        own,
        connection -> {
          // An earlier release would refuse it among the options.
          if (session.contains(UNLIMITED) && hasTransactionTimeout(connection)) {
            Sql.execute(connection, "SET transaction_timeout = 0");
          }
        });
  }

  private static boolean hasTransactionTimeout(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 17;
  }

  /** Only a run with a journal can have a pooler as its endpoint, since it reads no WAL. */
  private Connection dialEndpoint(Properties own, Step onItsOwnSession) throws SQLException {
    Connection connection = dial(endpoint, own);
    try {
      if (options.keepsJournal() && Pooler.notice(connection, BACKEND)) {
        pooled = true;
      } else {
        onItsOwnSession.on(connection);
      }
      return connection;
    } catch (SQLException e) {
      Connections.discard(connection);
      throw e;
    }
  }

  /** Work with no result. */
  public interface Step {
    void on(Connection connection) throws SQLException;
  }
}
