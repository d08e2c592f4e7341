package io.ledgerwatch.cli.node;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.cli.plan.Follower;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A store with one more copy: a downstream system, read through an adapter of its own. */
final class WithFollower extends ForwardingStore {
  private final Store store;
  private final String name;
  private final Store follower;

  /** The follower's one copy, as its own adapter names it. */
  private final String own;

  private final CopyKind kind;

  /** The follower's last answer to a pin. */
  private volatile double share;

  WithFollower(Store store, Follower planned, Store follower) {
    super(store);
    this.store = store;
    this.follower = follower;
    name = planned.name();
    own = follower.copies().get(0);
    CopyKind told = follower.kind(own);
    // An adapter that opens it like any member has said nothing about what feeds it.
    boolean ordered = requireNonNullElse(planned.ordered(), told.downstream() && told.ordered());
    boolean atomic = told.downstream() && told.atomic() && ordered;
    History history = told.history() == History.NONE ? History.NONE : History.OWN;
    kind = new CopyKind(history, told.oldReads(), atomic, true, ordered);
  }

  @Override
  public List<String> copies() {
    return Stream.concat(store.copies().stream(), Stream.of(name)).toList();
  }

  @Override
  public CopyKind kind(String copy) {
    return copy.equals(name) ? kind : store.kind(copy);
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return holder(copy).newest(nameThere(copy));
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return holder(copy).state(nameThere(copy));
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return holder(copy).mishaps(nameThere(copy), after);
  }

  @Override
  public Optional<Drops> drops(String copy) {
    return holder(copy).drops(nameThere(copy));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return holder(copy).read(nameThere(copy), version, keys);
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return holder(copy).scan(nameThere(copy), version, range, pages);
  }

  @Override
  public Optional<RowHistory> history() {
    RowHistory either =
        (copy, range, after, through, pages) ->
            holder(copy)
                .history()
                .orElseThrow()
                .changes(nameThere(copy), range, after, through, pages);
    return store.history().or(follower::history).map(any -> either);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    Snapshots either = copy -> holder(copy).snapshots().orElseThrow().open(nameThere(copy));
    return store.snapshots().or(follower::snapshots).map(any -> either);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    Map<String, Count> all = new HashMap<>(store.spellingCounts());
    follower
        .spellingCounts()
        .forEach((ingredient, count) -> all.merge(ingredient, count, Count::plus));
    return all;
  }

  @Override
  public List<BankStatement> statements() {
    Stream<BankStatement> its =
        follower.statements().stream()
            .filter(one -> own.equals(one.copy()))
            .map(one -> new BankStatement(one.name(), name, one.routine(), one.query()));
    return Stream.concat(store.statements().stream(), its).toList();
  }

  @Override
  public List<OwnTotal> ownTotals() {
    Stream<OwnTotal> its =
        follower.ownTotals().stream()
            .filter(one -> own.equals(one.copy()))
            .map(one -> new OwnTotal(name, one.query()));
    return Stream.concat(store.ownTotals().stream(), its).toList();
  }

  @Override
  public Optional<Pins> pins() {
    return store.pins().or(follower::pins).map(any -> new EitherPins());
  }

  @Override
  public void close() {
    follower.close();
    store.close();
  }

  private Store holder(String copy) {
    return copy.equals(name) ? follower : store;
  }

  private String nameThere(String copy) {
    return copy.equals(name) ? own : copy;
  }

  /** Each side is pinned in its own positions. A follower that is away holds up no pin. */
  private final class EitherPins implements Pins {
    @Override
    public CompletableFuture<Double> pin(String pin, long version, Duration lease) {
      return store.pins().map(pins -> pins.pin(pin, version, lease)).orElse(completedFuture(0.0));
    }

    @Override
    public CompletableFuture<Double> pin(String pin, Map<String, Long> positions, Duration lease) {
      Map<String, Long> others = new LinkedHashMap<>(positions);
      Long position = others.remove(name);
      if (position != null) {
        follower
            .pins()
            .ifPresent(pins -> pins.pin(pin, position, lease).thenAccept(used -> share = used));
      }
      return store
          .pins()
          .filter(pins -> !others.isEmpty())
          .map(pins -> pins.pin(pin, others, lease))
          .orElse(completedFuture(0.0))
          .thenApply(used -> Math.max(used, share));
    }

    @Override
    public CompletableFuture<Void> unpin(String pin) {
      follower.pins().ifPresent(pins -> pins.unpin(pin));
      return store.pins().map(pins -> pins.unpin(pin)).orElse(completedFuture(null));
    }

    @Override
    public Optional<String> trouble() {
      return store
          .pins()
          .flatMap(Pins::trouble)
          .or(() -> follower.pins().flatMap(Pins::trouble).map(why -> name + ": " + why));
    }
  }
}
