package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.IngredientSql;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.sql.SqlWriter;
import io.ledgerwatch.sql.WriteEndpoint;
import io.ledgerwatch.sql.Writers;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Writes, and the reads that prepare them, spread over the members that take them. */
final class MariaWriter implements SqlWriter {
  private static final System.Logger LOG = System.getLogger(MariaWriter.class.getName());
  private static final int FILL_ROWS = 5000;
  private static final int FILLERS = 4;
  private static final int FILL_TRIES = 5;
  private static final int CONFLICT = 1213;

  /**
   * A duplicate key, a lock timeout or a lock not waited for, a conflict, a row changed since the
   * snapshot, a signal, a read-only member; and what a setup refuses with: a check, a foreign key,
   * a number out of range.
   */
  private static final Set<Integer> REFUSALS =
      Set.of(
          1062,
          1205,
          3572,
          CONFLICT,
          1020,
          1644,
          TransactionBounds.DECLINED,
          4025,
          3819,
          1452,
          1264,
          1690);

  /** A group's conflict. A member that leaves says the same of commits that the others may keep. */
  private static final int GIVEN_UP = 3101;

  private final Nodes nodes;
  private final Database database;
  private final Statements statements;
  private final Spellings spellings;
  private final IngredientSql spelled;
  private final boolean inTwoPhases;
  private final boolean oneString;

  /** Whether a commit on a read-only member would be that member's alone. */
  private final boolean hasReplicas;

  private final Map<Nodes.Node, TransactionBounds> knownBounds = new ConcurrentHashMap<>();
  private final Route own;

  /** Heartbeats and fences must not wait behind transfers that a pooler holds up. */
  private final Route transfers;

  private final AtomicBoolean toldOfDenial = new AtomicBoolean();
  private final FreshThreads<Pool> reads;
  private final Pool fills = new Pool("fill", FILLERS, Duration.ofMinutes(2));

  private record Route(Nodes nodes, FreshThreads<Writers> commits) {}

  MariaWriter(Arrangement cluster, Database database, StoreSettings settings) {
    List<MariaServer> servers = cluster.servers();
    List<String> session = cluster.session(Arrangement.Purpose.WRITE);
    MariaOptions options = servers.get(0).options();
    this.database = database;
    nodes = new Nodes(servers, cluster.writeTargets(), session);
    reads =
        FreshThreads.of(nodes::takeovers, () -> new Pool("read-latest", 8, Duration.ofSeconds(2)));
    statements = new Statements(database, settings.style());
    spellings = new Spellings(settings.ingredients());
    spelled = MariaIngredients.sql(database, options);
    inTwoPhases = options.twoPhase();
    oneString = options.oneString();
    hasReplicas = options.replication() != ReplicationMode.GALERA;
    own = route(nodes, options);
    transfers =
        servers
            .get(0)
            .pooler()
            .map(pooler -> route(new Nodes(List.of(pooler), () -> List.of(0), session), options))
            .orElse(own);
  }

  private Route route(Nodes to, MariaOptions options) {
    return new Route(
        to,
        new FreshThreads<>(
            nodes::takeovers, writers(options), Writers::withFreshThreads, Writers::close));
  }

  private Writers writers(MariaOptions options) {
    return new Writers(
        options.inFlight(),
        added ->
            options.sizesWriters()
                ? MariaRoom.moreWriters(
                    nodes.leastOf(on -> MariaRoom.free(on, options.product())), added)
                : 0,
        Duration.ofSeconds(1));
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return reads
        .get()
        .call(
            () -> {
              Nodes.Node node = nodes.next();
              Rows rows = node.call(connection -> new Reads(database).read(connection, keys));
              LatestRows latest = new LatestRows(keys.length);
              for (int i = 0; i < keys.length; i++) {
                latest.add(rows.values().get(i), 0, 0);
                latest.sources().add(node.index);
              }
              return latest;
            });
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    Route route = WriteEndpoint.isFor(batch) ? transfers : own;
    CompletableFuture<?>[] tries = new CompletableFuture<?>[batch.size()];
    for (int i = 0; i < batch.size(); i++) {
      int transaction = i;
      answers.set(transaction, Commits.Status.REFUSED, 0); // Stands unless a COMMIT is sent.
      answers.heard(transaction, System.nanoTime());
      tries[i] = route.commits.get().run(() -> send(route, batch, transaction, answers));
    }
    return CompletableFuture.allOf(tries).handle((done, failure) -> answers);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  /** Says how many were committed. */
  private int send(Route route, Transactions batch, int transaction, Commits answers) {
    boolean marker =
        SqlTable.of(batch.keys().get(batch.firstWrite(transaction))) == SqlTable.MARKER;
    Nodes.Node node = route.nodes.next();
    if (route.equals(own)) {
      answers.sentTo(transaction, node.index);
    }
    Optional<TwoPhase> xa = inTwoPhases ? TwoPhase.of(batch, transaction) : Optional.empty();
    boolean allWrite = nodes.isMultiPrimary();
    if (allWrite) {
      answers.showsEarly(transaction);
    }
    Consumer<Commits.Status> outcome =
        status -> {
          answers.set(transaction, status, 0);
          answers.heard(transaction, System.nanoTime());
        };
    Runnable confined = () -> answers.confined(transaction);
    Function<List<Statements.Step>, Count> once =
        steps -> {
          Connections.Work<Count> attempt =
              on -> attempt(on, bounds(node, on, batch, xa), steps, marker, outcome, confined);
          Count ending =
              node.call(
                  marker ? nodes.inCommonOrder(allWrite ? inTurn(attempt) : attempt) : attempt);
          if (!ending.error().isEmpty()) {
            answers.noteError(ending.error());
          }
          return ending;
        };
    spellings
        .transferOf(batch, transaction)
        .ifPresentOrElse(
            transfer ->
                spellings.use(
                    transfer,
                    way ->
                        once.apply(
                            statements.of(transfer, spelled.transfer(way, transfer.legs())))),
            () -> {
              var unused = once.apply(statements.of(batch, transaction));
            });
    return answers.status(transaction).isCommitted() ? 1 : 0;
  }

  /**
   * A snapshot is placed by the heartbeat that it shows, so no member may show one before the
   * commits that precede it. Transfers keep the server's own consistency, which is what is being
   * tested.
   */
  private static <T> Connections.Work<T> inTurn(Connections.Work<T> write) {
    return on -> {
      Sql.execute(
          on,
          "SET SESSION group_replication_consistency = IF(@@group_replication_consistency LIKE '%AFTER', @@group_replication_consistency, 'BEFORE')");
      T ending = write.on(on);
      Sql.execute(on, "SET SESSION group_replication_consistency = DEFAULT");
      return ending;
    };
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    Nodes.Node node = nodes.next();
    long parts = 1 + (range.to() - range.from() - 1) / FILL_ROWS;
    long share = FILL_ROWS * (1 + (parts - 1) / FILLERS);
    return CompletableFuture.allOf(
        LongStream.iterate(range.from(), from -> from < range.to(), from -> from + share)
            .mapToObj(from -> new KeyRange(from, Math.min(range.to(), from + share)))
            .map(own -> fills.run(() -> fill(node, own, value)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Each filler has a stretch of its own, so that they meet on no page of the table. */
  private void fill(Nodes.Node node, KeyRange range, byte[] value) {
    for (long from = range.from(); from < range.to(); from += FILL_ROWS) {
      KeyRange some = new KeyRange(from, Math.min(range.to(), from + FILL_ROWS));
      node.call(on -> insert(on, bounds(node, on), statements.fill(on, some, value)));
    }
  }

  @Override
  public void close() {
    for (Route route : List.of(own, transfers)) {
      route.commits.close();
      route.nodes.close();
    }
    reads.close();
    fills.close();
  }

  /** A transfer has the bounds of its XA transaction, and a fence first ends that transaction. */
  private TransactionBounds bounds(
      Nodes.Node node, Connection connection, Transactions batch, Optional<TwoPhase> xa)
      throws SQLException {
    if (xa.isPresent()) {
      if (WriteEndpoint.isFor(batch)) {
        return xa.get().bounds();
      }
      xa.get().rollBackIfPrepared(connection);
    }
    return bounds(node, connection);
  }

  private TransactionBounds bounds(Nodes.Node node, Connection connection) throws SQLException {
    TransactionBounds bounds = knownBounds.get(node);
    if (bounds == null) {
      bounds =
          hasReplicas && new Grants(database).overridesReadOnly(connection)
              ? TransactionBounds.ofSuperuser(database)
              : TransactionBounds.PLAIN;
      knownBounds.put(node, bounds);
    }
    return bounds;
  }

  private Count attempt(
      Connection connection,
      TransactionBounds bounds,
      List<Statements.Step> steps,
      boolean marker,
      Consumer<Commits.Status> outcome,
      Runnable confined)
      throws SQLException {
    String refusal = "";
    boolean mayBePrepared = false;
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (oneString || prepared(statement, bounds, steps)) {
        outcome.accept(Commits.Status.UNKNOWN);
        for (String sql : bounds.prepare()) {
          mayBePrepared = true;
          statement.execute(sql);
        }
        statement.execute(oneString ? Statements.oneString(steps, bounds) : bounds.commit());
        outcome.accept(Commits.Status.COMMITTED);
        return Count.WORKED;
      }
    } catch (SQLException e) {
      if (mayBePrepared) {
        throw e;
      }
      refusal = MariaServer.withoutUser(e);
      if (e.getErrorCode() == GIVEN_UP) {
        bounds.rollBack(connection);
        return Count.failure(refusal);
      }
      boolean lacksTable = Database.namesNoTable(e);
      if (isConfined(e)) {
        confined.run();
      } else if (!lacksTable && !REFUSALS.contains(e.getErrorCode())) {
        throw e;
      }
      outcome.accept(Commits.Status.REFUSED);
      if (lacksTable && marker) {
        // A cluster that lost everything must take a heartbeat, which is what proves the loss.
        bounds.rollBack(connection);
        requireWritable(connection);
        if (database.lacksTable(connection, e)) { // Or it would take a swapped table's name.
          new MariaSchema(database).create(connection, OptionalLong.empty(), Map.of());
        }
      }
    }
    bounds.rollBack(connection);
    requireWritable(connection);
    return Count.failure(refusal);
  }

  /** Whether the server has kept a ledger from leaving the run's database. */
  private boolean isConfined(SQLException failure) {
    boolean is =
        database.columns().setup().isPresent()
            && MariaSetup.DENIED.contains(failure.getErrorCode());
    if (is && !toldOfDenial.getAndSet(true)) {
      LOG.log(
          Level.WARNING,
          "The ledger lacks a privilege, so a transfer was refused: {0}",
          MariaServer.withoutUser(failure));
    }
    return is;
  }

  /** Failing gives the connection up, and a pooler may lead the next one to the source. */
  private void requireWritable(Connection connection) throws SQLException {
    if (hasReplicas
        && Sql.text(connection, "SELECT 1 FROM dual WHERE " + Product.WRITABLE).isEmpty()) {
      throw new SQLException("it is read-only");
    }
  }

  private static boolean prepared(
      Statement statement, TransactionBounds bounds, List<Statements.Step> steps)
      throws SQLException {
    statement.execute(bounds.begin());
    for (Statements.Step step : steps) {
      boolean holds =
          statement.execute(step.sql())
              ? isTrue(statement.getResultSet())
              : statement.getUpdateCount() > 0;
      if (step.mustMatch() && !holds) {
        return false;
      }
    }
    return true;
  }

  private static boolean isTrue(ResultSet answer) throws SQLException {
    return answer.next() && answer.getLong(1) != 0;
  }

  /** Two nodes that fill the same rows at once conflict, and the second try finds them there. */
  private boolean insert(Connection connection, TransactionBounds bounds, String sql)
      throws SQLException {
    requireWritable(connection);
    for (int tries = 1; ; tries++) {
      try {
        for (String statement : List.of(bounds.begin(), sql, bounds.commit())) {
          Sql.execute(connection, statement);
        }
        return true;
      } catch (SQLException e) {
        if (!Set.of(CONFLICT, GIVEN_UP).contains(e.getErrorCode()) || tries == FILL_TRIES) {
          throw e;
        }
      }
    }
  }
}
