package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is behind one endpoint, and this process's connections to it. */
final class JdbcServer implements AutoCloseable {
  /** How long the server may be silent: for a question, for a read or write, and for set-up. */
  static final Duration QUICK = Duration.ofSeconds(2);

  static final Duration USUAL = Duration.ofSeconds(5);
  static final Duration SLOW = Duration.ofSeconds(60);

  /** A dialect lets the server end a writer's idle session, which frees a paused node's locks. */
  private static final Duration WRITERS_KEPT = Duration.ofSeconds(3);

  /** The same goes for a reader's, which frees a paused node's snapshot. */
  private static final Duration READERS_KEPT = Duration.ofSeconds(15);

  private final String endpoint;
  private final DialectFile dialect;
  private final String guardedCommit;
  private final Connections.Opener opener;
  private final boolean balances;
  private final IdentityHashMap<Connections, Sessions> sessions = new IdentityHashMap<>();
  private final Connections reads;
  private final Connections bookkeeping;
  private final Connections transfers;

  JdbcServer(
      String endpoint, JournalTables tables, JournalOptions options, Connections.Opener opener) {
    this.endpoint = endpoint;
    DialectFile dialect = tables.dialect();
    guardedCommit = options.gateways() ? "" : tables.spelled("commit");
    // One gateway's name and life say nothing of the store behind them all.
    this.dialect = options.gateways() ? dialect.with("identity", "").with("life", "") : dialect;
    this.opener = opener;
    balances = options.balanced().contains(endpoint);
    reads =
        connections(Connection.TRANSACTION_READ_COMMITTED, "session", "read_session")
            .keptFor(READERS_KEPT, System::nanoTime);
    bookkeeping = forWriting(Connection.TRANSACTION_READ_COMMITTED);
    transfers = forWriting(options.isolation());
  }

  String endpoint() {
    return endpoint;
  }

  /** Who last answered here. If the dialect cannot tell, each endpoint is a server of its own. */
  String identity() {
    return dialect.text("identity").isEmpty() ? endpoint : reads.answerers().last();
  }

  /** Whether the plan says that each connection may reach another reader. */
  boolean balances() {
    return balances;
  }

  /** Whether a read may show less than an earlier one, with no restart between. */
  boolean mayGoBack() {
    return balances || dialect.isSet("stale_reads");
  }

  Connections reads() {
    return reads;
  }

  /** For heartbeats, fences and other markers. */
  Connections bookkeeping() {
    return bookkeeping;
  }

  /** These have the plan's isolation level. */
  Connections transfers() {
    return transfers;
  }

  /** Does work that only reads in one transaction, and ends that. */
  <T extends @Nullable Object> T call(Duration silence, Connections.Work<T> work) {
    return inTransaction(reads, silence, work, Connection::commit);
  }

  /** Like {@link #call}, with no result. */
  void run(Duration silence, Step step) {
    call(silence, step.asWork());
  }

  /** Does work that writes in one transaction, and commits that. */
  void write(Duration silence, Step step) {
    inTransaction(bookkeeping, silence, step.asWork(), this::commit);
  }

  /**
   * Makes or drops something. Such a statement may commit by itself, so the role is asked first.
   */
  void define(String statement) {
    Step step =
        connection -> {
          if (!isWritable(connection)) {
            throw new SQLException("it takes no writes");
          }
          Sql.execute(connection, statement);
        };
    inTransaction(bookkeeping, SLOW, step.asWork(), Connection::commit);
  }

  /** Begins a transaction on a connection that one of this server's sets has lent. */
  void begin(Connections lender, Connection connection) throws SQLException {
    Objects.requireNonNull(sessions.get(lender)).begin(connection);
  }

  /** Sees to it that a snapshot's transaction has the settings of a reader. */
  void settle(Connection snapshot) throws SQLException {
    Objects.requireNonNull(sessions.get(reads)).settle(snapshot);
  }

  /** Commits what has been written, unless the server is read-only, whatever the login may do. */
  void commit(Connection connection) throws SQLException {
    if (guardedCommit.isEmpty()) {
      connection.commit();
      return;
    }
    try {
      Sql.execute(connection, guardedCommit);
    } catch (SQLException e) {
      throw connection.isClosed() ? e : inKey("commit", e);
    }
    connection.setAutoCommit(true); // The statement may have done that behind the driver's back.
  }

  private <T extends @Nullable Object> T inTransaction(
      Connections connections, Duration silence, Connections.Work<T> work, Step commit) {
    Connection connection = connections.take();
    boolean sound = false;
    try {
      limit(connection, silence);
      begin(connections, connection);
      T result = work.on(connection);
      commit.on(connection);
      limit(connection, USUAL);
      sound = true;
      return result;
    } catch (SQLException e) {
      StoreException failure = connections.failed(e);
      throw dialect.lists("missing_table", e)
          ? new StoreException(
              StoreException.Kind.NO_TABLES, String.valueOf(failure.getMessage()), e)
          : failure;
    } finally {
      connections.giveBack(connection, sound || rollBack(connection));
    }
  }

  /**
   * Ends a transaction for good, and says whether its connection can be used again. One that cannot
   * roll back is cut off, because some drivers commit when they are closed in the ordinary way.
   */
  static boolean rollBack(Connection connection) {
    try {
      connection.rollback();
      return true;
    } catch (SQLException e) {
      Connections.abort(connection);
      return false;
    }
  }

  static void limit(Connection connection, Duration silence) throws SQLException {
    Sql.limit(connection, (int) silence.toMillis());
  }

  /** Runs the statements of a key in no transaction, as such a one as {@code VACUUM} needs. */
  void maintain(JournalTables tables, String key) {
    if (dialect.text(key).isEmpty()) {
      return;
    }
    bookkeeping.call(
        connection -> {
          connection.setAutoCommit(true);
          for (String statement : tables.statements(key)) {
            Sql.execute(connection, statement);
          }
          return true;
        });
  }

  boolean isWritable(Connection connection) throws SQLException {
    return !balances
        && (dialect.text("writable").isEmpty() || DialectFile.isYes(ask(connection, "writable")));
  }

  /** The server's term as the writer, which is 0 in a dialect with no terms. Empty for a reader. */
  OptionalLong term(Connection connection) throws SQLException {
    if (!isWritable(connection)) {
      return OptionalLong.empty();
    }
    String term = ask(connection, "term");
    if (!term.matches("[0-9]{0,18}")) {
      throw new SQLException("the dialect's query term must give a whole number");
    }
    return OptionalLong.of(term.isEmpty() ? 0 : Long.parseLong(term));
  }

  /** The answer to one of the dialect's queries. It is empty if the dialect has no such query. */
  String ask(Connection connection, String key) throws SQLException {
    String query = dialect.text(key);
    try {
      return query.isEmpty() ? "" : Sql.text(connection, query).orElse("");
    } catch (SQLException e) {
      throw inKey(key, e);
    }
  }

  @Override
  public void close() {
    List.of(reads, bookkeeping, transfers).forEach(Connections::close);
  }

  private Connections forWriting(int isolation) {
    return connections(isolation, "session", "write_session")
        .keptFor(WRITERS_KEPT, System::nanoTime);
  }

  /** Servers are told apart by the best query that the dialect has. */
  private Connections connections(int isolation, String... sessionKeys) {
    String who =
        Stream.of("identity", "life", "writable")
            .map(dialect::text)
            .filter(query -> !query.isEmpty())
            .findFirst()
            .orElse("");
    Sessions theirs = new Sessions(dialect, isolation, sessionKeys);
    Connections connections = new Connections(endpoint, who, () -> open(theirs));
    sessions.put(connections, theirs);
    return connections;
  }

  private Connection open(Sessions its) throws SQLException {
    Connection connection = opener.open();
    try {
      limit(connection, USUAL);
      its.setUp(connection);
      return connection;
    } catch (SQLException e) {
      Connections.discard(connection);
      throw e;
    }
  }

  static SQLException inKey(String key, SQLException e) {
    return new SQLException(
        e.getMessage() + " (in the dialect's key " + key + ")",
        e.getSQLState(),
        e.getErrorCode(),
        e);
  }

  /** Work with no result. */
  interface Step {
    void on(Connection connection) throws SQLException;

    default Connections.Work<Boolean> asWork() {
      return connection -> {
        on(connection);
        return true;
      };
    }
  }
}
