package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreSettings;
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
import io.ledgerwatch.sql.SqlStore;
import io.ledgerwatch.sql.SqlTotals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A cluster: each member is a copy, with its own binlog and its own snapshots. */
final class MariaStore extends SqlStore<MariaStore.Copy> {
  private static final Duration READ_LIMIT = Duration.ofSeconds(5);
  private static final int THREADS = 16;
  private static final String REPEATABLE =
      "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ";
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

  private final Pool abandoned = new Pool("abandoned-binlog", 1, READ_LIMIT);
  private final Arrangement cluster;
  private final Database database;

  private final Reads reads;
  private final boolean freshReads;
  private final CopyKind kind;

  record Copy(
      MariaServer server,
      Connections connections,
      VotedOut votedOut,
      Binlog binlog,
      Pool reads,
      Pool history)
      implements Closing {
    @Override
    public void close() {
      reads.close();
      history.close();
      binlog.close();
      votedOut.close();
      connections.close();
    }

    boolean is(ReplicationMode mode) {
      return server.options().replication() == mode;
    }
  }

  MariaStore(Arrangement cluster, StoreSettings settings, CopyKind.History history) {
    this(
        cluster,
        settings,
        new CopyKind(history, false, true, false),
        Database.of(cluster.servers().get(0).product(), settings));
  }

  private MariaStore(
      Arrangement cluster, StoreSettings settings, CopyKind kind, Database database) {
    super(kind, new MariaWriter(cluster, database, settings));
    this.cluster = cluster;
    this.kind = kind;
    this.database = database;
    CopyKind.History history = kind.history();

    List<MariaServer> servers = cluster.servers();

    reads = new Reads(database);
    freshReads = servers.get(0).options().freshReads();

    for (MariaServer server : servers) {

      List<String> session = new ArrayList<>(List.of(REPEATABLE));
      if (history != CopyKind.History.NONE) {
        session.addAll(cluster.session(Arrangement.Purpose.AUDIT));
      }
      Connections connections = server.forTransactions(READ_LIMIT, IDLE_LIMIT, session);
      if (history == CopyKind.History.NONE && server.options().atomic()) {
        connections.watchForABalancer(System::nanoTime);
      }
      String copy =
          addCopy(
              name ->
                  new Copy(
                      server,
                      connections,
                      new VotedOut(
                          server.forTransactions(
                              READ_LIMIT,
                              IDLE_LIMIT,
                              List.of(
                                  REPEATABLE,
                                  "SET SESSION wsrep_dirty_reads = ON, wsrep_sync_wait = 0"))),
                      cluster.binlog(name, server, connections),
                      new Pool(name + "-read", THREADS, READ_LIMIT),
                      new Pool(name + "-history", THREADS, READ_LIMIT)));
      // Any snapshot will do for a statement, also one that is no prefix of the commits.
      Supplier<CompletableFuture<Snapshots.Snapshot>> snapshots =
          () -> SqlSnapshot.open(connections, copy(copy).reads, reads, on -> false);
      addStatements(
          copy,
          settings.ingredients(),
          database,
          MariaIngredients.sql(database, server.options()),
          snapshots);
      addStatement(copy, new LedgerAccounts(database), snapshots);
    }
  }

  /**
   * Positions should be the same on every member, but a crash or an errant commit can shift them.
   */
  @Override
  public Set<Promise> promises() {
    return freshReads ? Set.of(Promise.FRESH_READS) : Set.of();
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
  public boolean hasLedgerTables() {
    return database.columns().setup().isPresent();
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
    super.close();
    abandoned.close();
  }
}
