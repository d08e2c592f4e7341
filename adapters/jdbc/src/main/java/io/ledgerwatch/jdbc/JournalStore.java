package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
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
import io.ledgerwatch.sql.SqlTotals;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A SQL database whose history is a {@link JournalHistory}. Each endpoint is one copy. */
final class JournalStore implements Store, Pins {
  /**
   * It has no old reads. The audit makes them from snapshots, and so knows when each was really
   * taken, which the bounds of a finding rest on.
   */
  private static final CopyKind KIND = new CopyKind(CopyKind.History.OWN, false, true, false);

  private final JdbcCluster cluster;
  private final Style style;
  private final JournalTables tables;
  private final JournalHistory journal;
  private final JournalWriter writer;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Pool latestReads = new Pool("read-latest", 4, JdbcServer.QUICK);
  private final Pool trims = new Pool("trim", 1, JdbcServer.QUICK);

  /** Each copy has threads of its own, so one that hangs holds up no other. */
  private record Copy(JdbcServer server, Pool questions, Pool history, Pool snapshots) {}

  JournalStore(JdbcCluster cluster, Style style) {
    this.cluster = cluster;
    this.style = style;
    tables = cluster.tables();
    journal = new JournalHistory(tables);
    writer = new JournalWriter(cluster, style);
    for (JdbcServer server : cluster.servers()) {
      String name = BlockingStore.copyName(copies.size());
      copies.put(
          name,
          new Copy(
              server,
              new Pool(name + "-position", 2, JdbcServer.QUICK),
              new Pool(name + "-history", 4, JdbcServer.USUAL),
              new Pool(name + "-snapshot", 8, JdbcServer.USUAL)));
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
    return KIND;
  }

  @Override
  public List<String> blindSpots() {
    List<String> notes = new ArrayList<>();
    notes.add(
        "The history is a journal that the run keeps in the database's own tables, and positions are the journal's. A write by anyone else is in no journal row, so it is found only by its effect, and no commit is named for it.");
    notes.add(
        "A replica's journal says what the writer did, and not what that replica applied. A wrong row that healed between two snapshots can have been missed.");
    notes.add(
        "A transfer that is lost before the next heartbeat never has a position. Damage to a journal row before that heartbeat cannot be told from damage to the rows that it lists.");
    notes.add(
        "Rows were read by their keys, and were not compared with a scan that uses no index.");
    if (style == Style.RELATIVE) {
      notes.add(
          "The journal worked out each old balance from the new one, so a dropped leg cannot be tied to its transfer.");
    }
    copies.forEach(
        (name, copy) -> {
          if (copy.server.balances()) {
            notes.add(
                "The copy %s is whichever reader %s chose for each connection. The readers were not checked one by one, and some may never have been read."
                    .formatted(name, copy.server.endpoint()));
          }
        });
    if (copies.size() == 1) {
      notes.add("The plan has one endpoint, so no replica behind it was checked by itself.");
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

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = copy(name);
    return copy.questions.call(() -> copy.server.call(JdbcServer.QUICK, journal::extent).newest());
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    Copy copy = copy(name);
    return copy.questions.call(
        () -> copy.server.call(JdbcServer.QUICK, connection -> stateOf(copy.server, connection)));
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

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (name, range, after, through, pages) -> {
          Copy copy = copy(name);
          return copy.history.run(
              () ->
                  copy.server.run(
                      JdbcServer.USUAL,
                      connection -> journal.changes(connection, range, after, through, pages)));
        });
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(
        name -> JournalSnapshot.open(copy(name).server, tables, copy(name).snapshots));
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
  public Optional<Pins> pins() {
    return Optional.of(this);
  }

  /** Nothing but a pin deletes history, so there is no lease to keep and no budget to use up. */
  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return trims
        .run(
            () ->
                cluster
                    .writer()
                    .run(JdbcServer.USUAL, connection -> journal.trim(connection, version)))
        .thenApply(done -> 0.0);
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    writer.close();
    List.of(latestReads, trims).forEach(Pool::close);
    copies
        .values()
        .forEach(
            copy -> List.of(copy.questions, copy.history, copy.snapshots).forEach(Pool::close));
    cluster.close();
  }

  /** The journal is replicated like any table, so no failover or restart replaces a history. */
  private CopyState stateOf(JdbcServer server, Connection connection) throws SQLException {
    String life = server.balances() ? "" : server.ask(connection, "life");
    String tail = life.isEmpty() ? "" : life + " " + server.term(connection).orElse(-1);
    return new CopyState(
            life,
            tail,
            JournalTables.JOURNAL,
            journal.extent(connection).start(),
            server.balances())
        .begunAt(0);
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
