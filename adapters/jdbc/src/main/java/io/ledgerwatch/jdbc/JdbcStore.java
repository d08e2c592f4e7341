package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlTotals;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The rows of any SQL database, as they are now. A {@link JournalStore} adds their history. */
final class JdbcStore implements Store {
  private final JdbcCluster cluster;
  private final Style style;
  private final JournalTables tables;
  private final JournalWriter writer;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Pool latestReads = new Pool("read-latest", 4, JdbcServer.QUICK);

  /** Each copy has threads of its own, so one that hangs holds up no other. */
  private record Copy(JdbcServer server, Pool snapshots) {}

  JdbcStore(JdbcCluster cluster, Style style) {
    this.cluster = cluster;
    this.style = style;
    tables = cluster.tables();
    writer = new JournalWriter(cluster, style);
    for (JdbcServer server : cluster.servers()) {
      String name = BlockingStore.copyName(copies.size());
      copies.put(name, new Copy(server, new Pool(name + "-snapshot", 8, JdbcServer.USUAL)));
    }
  }

  @Override
  public List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  /** A commit gets its position only at the next heartbeat, so no reply can give it. */
  @Override
  public Set<Promise> promises() {
    return Set.of(Promise.SAME_POSITIONS);
  }

  @Override
  public CopyKind kind(String copy) {
    return JournalStore.KIND.with(CopyKind.History.NONE);
  }

  @Override
  public List<String> blindSpots() {
    List<String> notes = new ArrayList<>();
    notes.add(
        "A write by anyone else is in no journal row, so it is found only by its effect, and no commit is named for it.");
    notes.add(
        "Rows were read by their keys, and were not compared with a scan that uses no index.");
    if (style == Style.RELATIVE) {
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

  /** A reader applies one commit at a time. A writer may show them in any order. */
  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(
        name -> {
          JdbcServer server = copy(name).server;
          return SqlSnapshot.open(
              server.reads(),
              copy(name).snapshots,
              new Reads(tables),
              connection -> {
                JdbcServer.limit(connection, JdbcServer.USUAL);
                return !server.isWritable(connection);
              });
        });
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

  private OwnTotal.Answer total(Connection connection) throws SQLException {
    String query = SqlTotals.query(tables);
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
