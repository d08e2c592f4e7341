package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlStore;
import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The rows of any SQL database, as they are now. A {@link JournalStore} adds their history. */
final class JdbcStore extends SqlStore<JdbcStore.Copy> {
  private final JdbcCluster cluster;
  private final CopyKind kind;
  private final JournalTables tables;
  private final boolean infersOldBalances;

  record Copy(JdbcServer server, Pool questions, Pool snapshots) implements Closing {
    @Override
    public void close() {
      questions.close();
      snapshots.close();
    }
  }

  JdbcStore(JdbcCluster cluster, StoreSettings settings, CopyKind kind) {
    super(kind, new JournalWriter(cluster, settings.style(), settings.ingredients()));
    this.kind = kind;
    this.cluster = cluster;
    tables = cluster.tables();
    infersOldBalances =
        settings.style() == Style.RELATIVE
            || settings.ingredients().stream()
                .anyMatch(one -> one.kind() == Ingredient.Kind.SPELLING);
    for (JdbcServer server : cluster.servers()) {
      String copy =
          addCopy(
              name ->
                  new Copy(
                      server,
                      new Pool(name + "-state", 4, JdbcServer.QUICK),
                      new Pool(name + "-snapshot", 8, JdbcServer.USUAL)));
      addStatements(
          copy,
          settings.ingredients(),
          cluster.access().snapshots(),
          cluster.access().blanks(),
          () -> snapshot(copy));
    }
  }

  /** A commit gets its position only at the next heartbeat, so no reply can give it. */
  @Override
  public Set<Promise> promises() {
    return kind.downstream() ? Set.of() : Set.of(Promise.SAME_POSITIONS);
  }

  @Override
  public List<String> blindSpots() {
    if (kind.downstream()) {
      return List.of();
    }
    List<String> notes = new ArrayList<>();
    notes.add(
        "A write by anyone else is in no journal row, so it is found only by its effect, and no commit is named for it.");
    if (infersOldBalances) {
      notes.add(
          "The journal worked out each old balance from the new one, so a dropped leg cannot be tied to its transfer.");
    }
    return notes;
  }

  /** Rows alone have no positions. */
  @Override
  public CompletableFuture<Long> newest(String name) {
    return CompletableFuture.completedFuture(0L);
  }

  /** A member's is the {@link JournalStore}'s. */
  @Override
  public CompletableFuture<CopyState> state(String name) {
    JdbcServer server = copy(name).server;
    return copy(name)
        .questions
        .call(
            () -> {
              String life =
                  server.call(JdbcServer.QUICK, connection -> server.ask(connection, "life"));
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
  public List<OwnTotal> ownTotals() {
    return copies().stream()
        .map(
            name ->
                new OwnTotal(
                    name, unwanted -> copy(name).snapshots.call(() -> total(copy(name).server))))
        .toList();
  }

  @Override
  public void close() {
    super.close();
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
          server.settle(connection); // This is asked again once the snapshot has begun.
          return kind.downstream() ? kind.atomic() : !server.isWritable(connection);
        });
  }

  private OwnTotal.Answer total(JdbcServer server) {
    return server.call(
        OwnTotal.LIMIT,
        connection -> {
          cluster.access().snapshots().beginSnapshot(connection);
          server.settle(connection);
          return total(connection);
        });
  }

  /** Not every database takes a subquery beside an aggregate, or gives one statement one view. */
  private OwnTotal.Answer total(Connection connection) throws SQLException {
    String query =
        "SELECT accounts, total, (SELECT body FROM %s WHERE id = 0) FROM (SELECT count(*) AS accounts, sum(balance) AS total FROM %s) sums"
            .formatted(tables.name(SqlTable.MARKER), tables.name(SqlTable.ACCOUNT));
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
}
