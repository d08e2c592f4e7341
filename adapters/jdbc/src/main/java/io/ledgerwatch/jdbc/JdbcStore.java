package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlStatements;
import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The rows of any SQL database, as they are now. A {@link JournalStore} adds their history. */
final class JdbcStore implements Store {
  private final JdbcCluster cluster;
  private final Style style;
  private final CopyKind kind;
  private final List<BankStatement> statements = new ArrayList<>();
  private final Map<String, Count> statementCounts = new ConcurrentHashMap<>();
  private final JournalTables tables;
  private final JournalWriter writer;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Pool latestReads = new Pool("read-latest", 4, JdbcServer.QUICK);

  /** Each copy has threads of its own, so one that hangs holds up no other. */
  private record Copy(JdbcServer server, Pool snapshots) {}

  JdbcStore(JdbcCluster cluster, StoreSettings settings, CopyKind kind) {
    this.kind = kind;
    this.cluster = cluster;
    style = settings.style();
    tables = cluster.tables();
    writer = new JournalWriter(cluster, style, settings.ingredients());
    for (JdbcServer server : cluster.servers()) {
      String name = BlockingStore.copyName(copies.size());
      copies.put(name, new Copy(server, new Pool(name + "-snapshot", 8, JdbcServer.USUAL)));
      new SqlStatements(
              cluster.access().snapshots(),
              cluster.access().blanks(),
              () -> snapshot(name),
              statementCounts)
          .among(settings.ingredients(), name)
          .forEach(statements::add);
    }
  }

  @Override
  public List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  /** A commit gets its position only at the next heartbeat, so no reply can give it. */
  @Override
  public Set<Promise> promises() {
    return kind.downstream() ? Set.of() : Set.of(Promise.SAME_POSITIONS);
  }

  @Override
  public CopyKind kind(String copy) {
    return kind;
  }

  @Override
  public List<String> blindSpots() {
    if (kind.downstream()) {
      return List.of();
    }
    List<String> notes = new ArrayList<>();
    notes.add(
        "A write by anyone else is in no journal row, so it is found only by its effect, and no commit is named for it.");
    if (style == Style.RELATIVE || writer.spells()) {
      notes.add(
          "The journal worked out each old balance from the new one, so a dropped leg cannot be tied to its transfer.");
    }
    return notes;
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return latestReads.call(
        () -> {
          Rows found =
              cluster
                  .writer()
                  .call(JdbcServer.USUAL, connection -> new Reads(tables).read(connection, keys));
          LatestRows rows = new LatestRows(keys.length);
          for (int i = 0; i < keys.length; i++) {
            rows.add(found.values().get(i), 0, 0);
          }
          return rows;
        });
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return writer.commit(batch);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return writer.fill(range, value);
  }

  /** Rows alone have no positions. */
  @Override
  public CompletableFuture<Long> newest(String name) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return noOldReads();
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return noOldReads();
  }

  /** A member's is the {@link JournalStore}'s. */
  @Override
  public CompletableFuture<CopyState> state(String name) {
    JdbcServer server = copy(name).server;
    return latestReads.call(
        () -> {
          String life = server.call(JdbcServer.QUICK, connection -> server.ask(connection, "life"));
          return server
              .reads()
              .stateOfTheEndpoint(new CopyState(life, life, "", 0, server.mayGoBack()));
        });
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(this::snapshot);
  }

  @Override
  public List<BankStatement> statements() {
    return List.copyOf(statements);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    Map<String, Count> all = new HashMap<>(writer.spellingCounts());
    all.putAll(statementCounts);
    return all;
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return copies().stream()
        .map(
            name ->
                new OwnTotal(
                    name,
                    unwanted ->
                        copy(name)
                            .snapshots
                            .call(() -> copy(name).server.call(OwnTotal.LIMIT, this::total))))
        .toList();
  }

  @Override
  public void close() {
    writer.close();
    latestReads.close();
    copies.values().forEach(copy -> copy.snapshots.close());
    cluster.close();
  }

  /** A reader applies one commit at a time. A writer may show them in any order. */
  private CompletableFuture<Snapshots.Snapshot> snapshot(String name) {
    JdbcServer server = copy(name).server;
    return SqlSnapshot.open(
        server.reads(),
        copy(name).snapshots,
        new Reads(cluster.access().snapshots()),
        connection -> {
          JdbcServer.limit(connection, JdbcServer.USUAL);
          return kind.downstream() ? kind.atomic() : !server.isWritable(connection);
        });
  }

  /** Not every database takes a subquery beside an aggregate, or gives one statement one view. */
  private OwnTotal.Answer total(Connection connection) throws SQLException {
    String query =
        "SELECT accounts, total, (SELECT body FROM %s WHERE id = 0) FROM (SELECT count(*) AS accounts, sum(balance) AS total FROM %s) sums"
            .formatted(tables.name(SqlTable.MARKER), tables.name(SqlTable.ACCOUNT));
    cluster.access().snapshots().beginSnapshot(connection);
    return Sql.list(
            connection,
            row ->
                new OwnTotal.Answer(
                    query,
                    0,
                    row.getLong(1),
                    Objects.requireNonNullElse(row.getBigDecimal(2), BigDecimal.ZERO),
                    row.getString(3)),
            query)
        .get(0);
  }

  private Copy copy(String name) {
    return Objects.requireNonNull(copies.get(name), name);
  }

  private static <T> CompletableFuture<T> noOldReads() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.COLLECTED, "this adapter cannot read the past"));
  }
}
