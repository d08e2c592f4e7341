package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.LongForks;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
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
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Subscription;
import io.ledgerwatch.postgresql.history.AbandonedWal;
import io.ledgerwatch.postgresql.history.Continuity;
import io.ledgerwatch.postgresql.history.SlotPins;
import io.ledgerwatch.postgresql.history.WalHistory;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlTotals;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A primary and its standbys, or the one server of a follower. */
final class PostgresStore implements Store {
  static final CopyKind MEMBER = new CopyKind(CopyKind.History.SHARED, false, true, false);

  private final CopyKind kind;
  private final Members members;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final PrimaryWriter writer;
  private final Filler filler;
  private final WalHistory history;
  private final AbandonedWal abandoned;
  private final SlotPins pins;
  private final ApplyErrors applyErrors;

  /** Each copy has threads of its own, so one that hangs holds up no other. */
  private record Copy(PostgresServer server, Pool questions, Pool snapshots) {}

  /** The store, with the statements among its ingredients. */
  static Store open(StoreSettings settings, CopyKind kind) {
    PostgresStore store = new PostgresStore(settings, kind);
    return new WithStatements(store, store.members, settings);
  }

  PostgresStore(StoreSettings settings, CopyKind kind) {
    this.kind = kind;
    PostgresOptions options = PostgresOptions.of(settings.options());
    members = new Members(settings);
    for (PostgresServer server : members.servers()) {
      String name = BlockingStore.copyName(copies.size());
      if (kind.downstream() && kind.atomic() && kind.history() == CopyKind.History.NONE) {
        server.reads().watchForABalancer(System::nanoTime);
      }
      copies.put(
          name,
          new Copy(
              server,
              new Pool(name + "-position", 2, PostgresServer.QUICK),
              new Pool(name + "-snapshot", 8, PostgresServer.USUAL)));
    }
    applyErrors = new ApplyErrors(members.servers().get(0));
    writer = new PrimaryWriter(members, options, settings.style(), settings.ingredients());
    filler = new Filler(members);
    history = new WalHistory(members, !settings.owned());
    abandoned = new AbandonedWal(members);
    pins = new SlotPins(members, options.walBudgetBytes(), settings.owned());
  }

  @Override
  public List<String> copies() {
    return List.copyOf(copies.keySet());
  }

  /** Not fresh reads: a primary that was deposed still answers them until it finds out. */
  @Override
  public Set<Promise> promises() {
    return kind.downstream() ? Set.of() : Set.of(Promise.SAME_POSITIONS);
  }

  @Override
  public LongForks longForks() {
    if (kind.history() != CopyKind.History.SHARED || copies.size() == 1) {
      return LongForks.UNSOUGHT;
    }
    return members.servers().get(0).options().asksForOneOrder()
        ? LongForks.FORBIDDEN
        : LongForks.COUNTED;
  }

  @Override
  public CopyKind kind(String copy) {
    return kind;
  }

  @Override
  public boolean takesChains() {
    return true;
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return writer.spellingCounts();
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
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return filler.fill(range, value);
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = copy(name);
    return copy.questions.call(
        () ->
            copy.server.call(
                PostgresServer.QUICK,
                connection ->
                    members.requireCurrent(copy.server, Position.on(connection)).newest()
                        + Publication.of(copy.server.layout()).origin(connection).era()));
  }

  @Override
  public CompletableFuture<CopyState> state(String name) {
    Copy copy = copy(name);
    CompletableFuture<CopyState> own = copy.questions.call(() -> Continuity.of(copy.server));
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
        .questions
        .call(() -> Continuity.withHistory(own, primary.server))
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

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return noOldReads();
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return noOldReads();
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
    writer.close();
    filler.close();
    history.close();
    abandoned.close();
    pins.close();
    for (Copy copy : copies.values()) {
      copy.questions.close();
      copy.snapshots.close();
    }
    members.close();
  }

  private Copy copy(String name) {
    Copy copy = copies.get(name);
    if (copy == null) {
      throw new IllegalArgumentException("no copy is named " + name + "; there are " + copies());
    }
    return copy;
  }

  private static <T> CompletableFuture<T> noOldReads() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Kind.COLLECTED, "PostgreSQL cannot read the past"));
  }
}
