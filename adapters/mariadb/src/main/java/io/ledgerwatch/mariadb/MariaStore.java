package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.replica.GroupSnapshots;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.mariadb.server.ServerTokens;
import io.ledgerwatch.mariadb.server.VotedOut;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlStatements;
import io.ledgerwatch.sql.SqlTotals;
import java.time.Duration;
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
import java.util.function.Supplier;

/** A cluster: each member is a copy, with its own binlog and its own snapshots. */
final class MariaStore implements Store {
  private static final Duration READ_LIMIT = Duration.ofSeconds(5);
  private static final int THREADS = 16;
  private static final String REPEATABLE =
      "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ";
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Pool abandoned = new Pool("abandoned-binlog", 1, READ_LIMIT);
  private final Arrangement cluster;
  private final Database database;
  private final MariaWriter writer;
  private final Reads reads;
  private final boolean freshReads;
  private final CopyKind kind;
  private final List<Ingredient> ingredients;
  private final Map<String, IngredientSupport.Count> statementCounts = new ConcurrentHashMap<>();

  private record Copy(
      MariaServer server,
      Connections connections,
      VotedOut votedOut,
      Binlog binlog,
      Pool reads,
      Pool history) {
    boolean is(ReplicationMode mode) {
      return server.options().replication() == mode;
    }
  }

  MariaStore(Arrangement cluster, StoreSettings settings, CopyKind.History history) {
    this.cluster = cluster;
    ingredients = settings.ingredients();
    List<MariaServer> servers = cluster.servers();
    database = Database.of(servers.get(0).product(), settings);
    writer = new MariaWriter(cluster, database, settings);
    reads = new Reads(database);
    freshReads = servers.get(0).options().freshReads();
    kind = new CopyKind(history, false, true, false);
    for (MariaServer server : servers) {
      String name = BlockingStore.copyName(copies.size());
      List<String> session = new ArrayList<>(List.of(REPEATABLE));
      if (history != CopyKind.History.NONE) {
        session.addAll(cluster.session(Arrangement.Purpose.AUDIT));
      }
      Connections connections = server.forTransactions(READ_LIMIT, IDLE_LIMIT, session);
      if (history == CopyKind.History.NONE && server.options().atomic()) {
        connections.watchForABalancer(System::nanoTime);
      }
      copies.put(
          name,
          new Copy(
              server,
              connections,
              new VotedOut(
                  server.forTransactions(
                      READ_LIMIT,
                      IDLE_LIMIT,
                      List.of(
                          REPEATABLE, "SET SESSION wsrep_dirty_reads = ON, wsrep_sync_wait = 0"))),
              cluster.binlog(name, server, connections),
              new Pool(name + "-read", THREADS, READ_LIMIT),
              new Pool(name + "-history", THREADS, READ_LIMIT)));
    }
  }

  @Override
  public List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  /**
   * Positions should be the same on every member, but a crash or an errant commit can shift them.
   */
  @Override
  public Set<Promise> promises() {
    return freshReads ? Set.of(Promise.FRESH_READS) : Set.of();
  }

  @Override
  public CopyKind kind(String copy) {
    return kind;
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return writer.readLatest(keys);
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return writer.commit(batch);
  }

  @Override
  public Map<String, IngredientSupport.Count> spellingCounts() {
    Map<String, IngredientSupport.Count> all = new HashMap<>(writer.spellingCounts());
    all.putAll(statementCounts);
    return all;
  }

  @Override
  public List<BankStatement> statements() {
    return copies.entrySet().stream()
        .flatMap(named -> statementsOf(named.getValue()).among(ingredients, named.getKey()))
        .toList();
  }

  /** Any snapshot will do for them, also one that is no prefix of the commits. */
  private SqlStatements statementsOf(Copy copy) {
    return new SqlStatements(
        database,
        MariaIngredients.sql(database, copy.server.options()),
        () -> SqlSnapshot.open(copy.connections, copy.reads, reads, on -> false),
        statementCounts);
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return writer.fill(range, value);
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = copy(name);
    return copy.reads.call(copy.binlog::checkedNewest);
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    Copy copy = copy(name);
    return copy.reads.call(
        () ->
            kind.history() == CopyKind.History.NONE
                ? copy.connections.stateOfTheEndpoint(
                    copy.connections.call(
                        on -> ServerTokens.of(on, copy.connections, database, List.of())))
                : copy.binlog.state());
  }

  /** A follower may be any MariaDB server, and has neither a cluster nor a binlog that is read. */
  @Override
  public CompletableFuture<Mishaps> mishaps(String name, long after) {
    Copy copy = copy(name);
    Connections.Work<Mishaps> ask =
        on ->
            kind.history() == CopyKind.History.NONE
                ? HaltedReplica.mishaps(on, database)
                : new Mishaps(
                    copy.is(ReplicationMode.GALERA)
                        ? copy.votedOut.halt(on)
                        : HaltedReplica.haltOfMember(on, database.product()),
                    copy.binlog.localCommit(on, after),
                    NodeSettings.on(on, copy.server).unfit(on, database).orElse(""));
    return copy.history.call(() -> copy.connections.call(ask));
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
    RowHistory binlogs =
        (name, range, after, through, pages) -> {
          Copy copy = copy(name);
          return copy.history.run(() -> copy.binlog.changes(range, after, through, pages));
        };
    return kind.history() == CopyKind.History.NONE ? Optional.empty() : Optional.of(binlogs);
  }

  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return history()
        .map(
            any ->
                (range, after, pages) ->
                    abandoned.run(() -> cluster.readAbandoned(range, after, pages)));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return SqlTotals.of(this, name -> reads.dialect());
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(
        name -> {
          Copy copy = copy(name);
          Connections.Work<Boolean> isPrefix =
              on -> kind.history() == CopyKind.History.NONE || copy.binlog.showsAPrefix(on);
          Supplier<CompletableFuture<Snapshots.Snapshot>> plain =
              () -> SqlSnapshot.open(copy.connections, copy.reads, reads, isPrefix);
          return copy.is(ReplicationMode.GROUP) && kind.history() != CopyKind.History.NONE
              ? copy.history.call(new GroupSnapshots(copy.connections, reads, plain)::open)
              : copy.votedOut.snapshot(copy.reads, reads).orElseGet(plain);
        });
  }

  @Override
  public void close() {
    writer.close();
    abandoned.close();
    for (Copy copy : copies.values()) {
      copy.reads.close();
      copy.history.close();
      copy.binlog.close();
      copy.votedOut.close();
      copy.connections.close();
    }
  }

  private Copy copy(String name) {
    return Objects.requireNonNull(copies.get(name), name);
  }

  private static <T> CompletableFuture<T> noOldReads() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.UNAVAILABLE, "InnoDB cannot read the past"));
  }
}
