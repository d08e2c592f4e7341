package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Answerers;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.SharedQuestion;
import io.ledgerwatch.sql.SqlSnapshot;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gives positions and a history to a SQL store that lists its commits in a {@link Journal}. That
 * store keeps its own way to write and read rows, and its snapshots must be {@link SqlSnapshot}s.
 */
public final class JournalStore extends ForwardingStore implements Pins {
  /**
   * It has no old reads. The audit makes them from snapshots, and so knows when each was really
   * taken, which the bounds of a finding rest on.
   */
  static final CopyKind KIND = new CopyKind(CopyKind.History.OWN, false, true, false);

  private static final Duration BETWEEN_TIDYINGS = Duration.ofSeconds(2);

  private final JdbcCluster cluster;
  private final Cuts cuts;
  private final CurrentRun run;
  private final JournalWriter heartbeats;
  private final Map<String, Copy> copies = new HashMap<>();
  private final Pool trims = new Pool("trim", 1, JdbcServer.QUICK);
  private long tidiedAt = System.nanoTime();

  /** Each copy has threads of its own, so one that hangs holds up no other. */
  private record Copy(
      JdbcServer server,
      Pool questions,
      Pool history,
      SharedQuestion<Long> newest,
      SharedQuestion<CopyState> state,
      KeptCommits kept,
      ShownRoles roles) {}

  public JournalStore(Store rows, StoreSettings settings, Access access) {
    this(rows, new JdbcCluster(settings, access));
  }

  JournalStore(Store rows, JdbcCluster cluster) {
    super(rows);
    this.cluster = cluster;
    cuts = cluster.tables().cuts();
    run = new CurrentRun(cluster);
    heartbeats = new JournalWriter(cluster, Style.CONDITIONAL, List.of());
    for (String name : rows.copies()) {
      JdbcServer server = cluster.servers().get(copies.size());
      if (!server.balances() && !cluster.options().gateways()) {
        server.reads().watchForABalancer(System::nanoTime);
      }
      Pool questions = new Pool(name + "-position", 2, JdbcServer.QUICK);
      ShownRoles roles = new ShownRoles();
      copies.put(
          name,
          new Copy(
              server,
              questions,
              new Pool(name + "-history", 4, JdbcServer.USUAL),
              new SharedQuestion<>(questions, () -> read(server, JdbcServer.QUICK, cuts::newest)),
              new SharedQuestion<>(
                  questions,
                  () -> read(server, JdbcServer.QUICK, on -> stateOf(server, roles, on))),
              new KeptCommits(cluster, server),
              roles));
    }
  }

  @Override
  public CopyKind kind(String copy) {
    return KIND;
  }

  @Override
  public List<String> blindSpots() {
    List<String> notes = new ArrayList<>();
    notes.add(
        "The history is a journal that the run keeps in the database's own tables, and positions are the journal's. A transfer that is lost before the next heartbeat never has a position.");
    notes.add(
        "A replica's journal says what the writer did, and not what that replica applied. A wrong row that healed between two snapshots can have been missed.");
    notes.addAll(super.blindSpots());
    for (String name : copies()) {
      if (copy(name).server.balances()) {
        notes.add(
            "The copy %s is whichever reader %s chose for each connection. The readers were not checked one by one, and some may never have been read."
                .formatted(name, copy(name).server.endpoint()));
      }
    }
    if (cluster.tables().dialect().isSet("untried")) {
      notes.add(
          "The dialect was written from the database's manual, and its authors have never run it.");
    }
    if (cluster.options().gateways()) {
      notes.add(
          "The copy primary is the whole store, as its gateways showed it: %s. The replicas behind them were not checked one by one, nor were they counted."
              .formatted(cluster.servers().get(0).endpoint()));
    } else if (copies.size() == 1) {
      notes.add("The plan has one endpoint, so no replica behind it was checked by itself.");
    }
    return notes;
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    boolean hasHeartbeat =
        IntStream.range(0, batch.keys().size())
            .anyMatch(write -> batch.keys().get(write) == JournalWriter.HEARTBEAT);
    return hasHeartbeat ? heartbeats.commit(batch) : super.commit(batch);
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = copy(name);
    return copy.newest
        .ask()
        .thenApply(
            newest -> {
              copy.kept.hear(newest);
              return newest;
            });
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    return copy(name).state.ask();
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (name, range, after, through, pages) -> {
          Copy copy = copy(name);
          JdbcServer.Step list =
              connection -> cuts.changes(connection, range, after, through, pages);
          return copy.history.run(() -> read(copy.server, JdbcServer.USUAL, list.asWork()));
        });
  }

  /** A former writer's log knows nothing of the journal's positions. */
  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return Optional.empty();
  }

  @Override
  public Optional<Snapshots> snapshots() {
    Snapshots raw = super.snapshots().orElseThrow();
    return Optional.of(
        name ->
            raw.open(name)
                .thenCompose(snapshot -> ifOfTheSameServer(copy(name), (SqlSnapshot) snapshot))
                .thenApply(snapshot -> inItsRole(copy(name), snapshot)));
  }

  private Snapshots.Snapshot inItsRole(Copy copy, SqlSnapshot rows) {
    synchronized (copy.roles) {
      copy.roles.noteSnapshot(!rows.isPrefix());
    }
    return JournalSnapshot.of(rows, cluster.journal(), copy.kept);
  }

  /** The opening waits for each listed server, but cannot wait for all behind a balancer. */
  private <T> T read(JdbcServer server, Duration silence, Connections.Work<T> work) {
    return server.call(
        silence,
        connection -> {
          if (server.balances()) {
            run.requireOn(server, connection);
          }
          return work.on(connection);
        });
  }

  /**
   * Rows may come on other connections than the copy's state does, and so from another server. They
   * are given only if the state tells of that server. Otherwise their connection is given up.
   */
  private static CompletableFuture<SqlSnapshot> ifOfTheSameServer(Copy copy, SqlSnapshot rows) {
    Answerers told = copy.server.reads().answerers();
    if (copy.server.balances() || rows.server().equals(told.last())) {
      return CompletableFuture.completedFuture(rows);
    }
    return copy.state
        .ask()
        .handle(
            (state, failure) -> {
              if (rows.server().equals(told.last())) {
                return rows;
              }
              rows.cancel();
              rows.close();
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE,
                  copy.server.endpoint() + ": two connections led to different servers");
            });
  }

  @Override
  public Optional<Pins> pins() {
    return Optional.of(this);
  }

  /** Nothing but a pin deletes history, so there is no lease to keep and no budget to use up. */
  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return trims.call(
        () -> {
          cluster.writer().write(JdbcServer.USUAL, connection -> cuts.trim(connection, version));
          if (System.nanoTime() - tidiedAt > BETWEEN_TIDYINGS.toNanos()) {
            tidiedAt = System.nanoTime();
            cluster.writer().maintain(cluster.tables(), "tidy");
          }
          return 0.0;
        });
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    heartbeats.close();
    trims.close();
    copies.values().forEach(copy -> List.of(copy.questions, copy.history).forEach(Pool::close));
    super.close();
    cluster.close();
  }

  /**
   * The journal is replicated like any table, so no failover or restart replaces a history. A
   * writer that becomes a reader legally goes back to its last cut, and so begins a new life.
   */
  private CopyState stateOf(JdbcServer server, ShownRoles roles, Connection connection)
      throws SQLException {
    String start = server.balances() ? "" : server.ask(connection, "life");
    OptionalLong term = server.term(connection);
    String life = term.isPresent() && !start.isEmpty() ? start + " writing" : start;
    String tail = life.isEmpty() ? "" : life + " " + term.orElse(-1);
    CopyState own =
        new CopyState(
            life, tail, JournalTables.JOURNAL, cuts.start(connection), server.mayGoBack());
    synchronized (roles) {
      if (roles.hidesAChange(start, term.isPresent())) {
        server.reads().waver();
      }
      return server.reads().stateOfAMember(own.begunAt(0));
    }
  }

  private Copy copy(String name) {
    return Objects.requireNonNull(copies.get(name), name);
  }
}
