package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.LongForks;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.LedgerCalls;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Query;
import io.ledgerwatch.postgresql.client.Subscription;
import io.ledgerwatch.postgresql.history.AbandonedWal;
import io.ledgerwatch.postgresql.history.Continuity;
import io.ledgerwatch.postgresql.history.SlotPins;
import io.ledgerwatch.postgresql.history.WalHistory;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.SharedQuestion;
import io.ledgerwatch.sql.Shelter;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlStore;
import io.ledgerwatch.sql.SqlTotals;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A primary and its standbys, or the one server of a follower. */
final class PostgresStore extends SqlStore<PostgresStore.Copy> {
  static final CopyKind MEMBER = new CopyKind(CopyKind.History.SHARED, false, true, false);

  private final CopyKind kind;
  private final Members members;

  private final WalHistory history;
  private final AbandonedWal abandoned;
  private final SlotPins pins;
  private final ApplyErrors applyErrors;

  record Copy(
      PostgresServer server,
      Pool questions,
      SharedQuestion<Long> newest,
      SharedQuestion<CopyState> state,
      SharedQuestion<Continuity.History> history,
      Pool snapshots,
      Pool statements)
      implements Closing {
    @Override
    public void close() {
      List.of(questions, snapshots, statements).forEach(Pool::close);
    }
  }

  PostgresStore(StoreSettings settings, CopyKind kind) {
    this(settings, kind, new Members(settings));
  }

  private PostgresStore(StoreSettings settings, CopyKind kind, Members members) {
    super(kind, new PrimaryWriter(members, settings));
    this.kind = kind;
    PostgresOptions options = PostgresOptions.of(settings.options());
    this.members = members;
    for (PostgresServer server : members.servers()) {

      if (kind.downstream() && kind.atomic() && kind.history() == CopyKind.History.NONE) {
        server.reads().watchForABalancer(System::nanoTime);
      }
      String copy = addCopy(name -> connect(name, server));
      for (Ingredient one : settings.ingredients()) {
        // A shelter holds cleanup back, and a race with cleanup is what a drawn statement looks
        // for.
        boolean sheltered = one.routine() || !settings.owned();
        addStatements(
            copy,
            List.of(one),
            server.layout(),
            PostgresIngredients.sql(server.layout()),
            () -> forStatement(copy(copy), sheltered));
      }
      addStatement(copy, new LedgerCalls(server.layout()), () -> forStatement(copy(copy), true));
    }
    applyErrors = new ApplyErrors(members.servers().get(0));

    history = new WalHistory(members, !settings.owned());
    abandoned = new AbandonedWal(members);
    pins = new SlotPins(members, options.walBudgetBytes(), settings.owned());
  }

  private Copy connect(String name, PostgresServer server) {
    Pool questions = new Pool(name + "-position", 2, PostgresServer.QUICK);
    Query<Long> newest =
        Position.QUERY.and(
            Publication.of(server.layout()).origin(),
            (at, origin) -> members.requireCurrent(server, at).newest() + origin.era());
    return new Copy(
        server,
        questions,
        new SharedQuestion<>(questions, () -> server.call(PostgresServer.QUICK, newest::on)),
        new SharedQuestion<>(questions, () -> Continuity.of(server)),
        new SharedQuestion<>(questions, () -> Continuity.History.of(server)),
        new Pool(name + "-snapshot", 8, PostgresServer.USUAL),
        new Pool(name + "-statement", 2, PostgresServer.USUAL));
  }

  /** Not fresh reads: a primary that was deposed still answers them until it finds out. */
  @Override
  public Set<Promise> promises() {
    return kind.downstream() ? Set.of() : Set.of(Promise.SAME_POSITIONS);
  }

  @Override
  public LongForks longForks() {
    if (kind.history() != CopyKind.History.SHARED || copies().size() == 1) {
      return LongForks.UNSOUGHT;
    }
    return members.servers().get(0).options().asksForOneOrder()
        ? LongForks.FORBIDDEN
        : LongForks.COUNTED;
  }

  @Override
  public boolean hasLedgerTables() {
    return members.servers().get(0).layout().columns().setup().isPresent();
  }

  @Override
  public boolean takesChains() {
    return true;
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    return copy(name).newest.ask();
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    Copy copy = copy(name);
    CompletableFuture<CopyState> own = copy.state.ask();
    return kind.history() == CopyKind.History.NONE
        ? own.thenApply(copy.server.reads()::stateOfTheEndpoint)
        : own.thenCompose(this::withHistory);
  }

  /** While there is no primary, a standby cannot tell which history will go on. */
  private CompletableFuture<CopyState> withHistory(CopyState own) {
    OptionalInt found = members.findPrimary();
    if (found.isEmpty()) {
      return CompletableFuture.completedFuture(own);
    }
    Copy primary = copy(BlockingStore.copyName(found.getAsInt()));
    return primary
        .history
        .ask()
        .thenApply(history -> history.addTo(own))
        .exceptionally(silent -> own);
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String name, long after) {
    return kind.downstream()
        ? copy(name).questions.call(applyErrors::ask)
        : CompletableFuture.completedFuture(Mishaps.NONE);
  }

  @Override
  public Optional<Drops> drops(String copy) {
    return Optional.of(applyErrors.missedUpdates(copy(copy).questions))
        .filter(any -> kind.downstream() && kind.history() == CopyKind.History.NONE);
  }

  /** A standby and a subscriber apply one commit at a time. A primary shows them in any order. */
  @Override
  public List<OwnTotal> ownTotals() {
    return SqlTotals.of(this, name -> copy(name).server.layout());
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return Optional.of(
        name -> {
          Copy copy = copy(name);
          return SqlSnapshot.open(
              copy.server.reads(),
              copy.snapshots,
              new Reads(copy.server.layout()),
              connection -> {
                PostgresServer.limit(connection, PostgresServer.USUAL);
                Position at = members.requireCurrent(copy.server, Position.on(connection));
                if (copy.server.options().atomic().equals(PostgresOptions.SUBSCRIPTION)) {
                  new Subscription(copy.server.layout()).requireLoaded(connection);
                }
                return kind.downstream() ? kind.atomic() : !at.writable();
              },
              snapshot -> StandbyShelter.over(snapshot, members));
        });
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.<RowHistory>of(history).filter(any -> kind.history() != CopyKind.History.NONE);
  }

  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return history().map(any -> abandoned);
  }

  @Override
  public Optional<Pins> pins() {
    return history().map(any -> pins);
  }

  @Override
  public void close() {
    super.close();
    history.close();
    abandoned.close();
    pins.close();
    members.close();
  }

  private CompletableFuture<Snapshots.Snapshot> forStatement(Copy copy, boolean sheltered) {
    return SqlSnapshot.open(
        copy.server.reads(),
        copy.statements,
        new Reads(copy.server.layout()),
        connection -> false,
        snapshot -> sheltered ? StandbyShelter.over(snapshot, members) : Shelter.NONE);
  }
}
