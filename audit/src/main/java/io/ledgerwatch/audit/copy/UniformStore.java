package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Sends each call to what stands in for its copy. A plain member's calls go straight through. */
public final class UniformStore extends ForwardingStore {
  private final Store store;
  private final Map<String, Copy> standIns;

  private final Notebook notebook;

  /** Makes a borrower anew, with the history of a member. */
  private final BiFunction<String, String, Copy> lent;

  UniformStore(
      Store store,
      Map<String, Copy> standIns,
      Notebook notebook,
      BiFunction<String, String, Copy> lent) {
    super(store);
    this.lent = lent;
    this.notebook = notebook;
    this.store = store;
    this.standIns = standIns;
  }

  UniformStore lentBy(String borrower, String member) {
    Map<String, Copy> others = new HashMap<>(standIns);
    others.put(borrower, lent.apply(borrower, member));
    return new UniformStore(store, others, notebook, lent);
  }

  /** The store as its adapters give it. */
  public Store plain() {
    return store;
  }

  @Override
  public CopyKind kind(String copy) {
    return store.kind(copy);
  }

  @Override
  public CompletableFuture<Long> newest(String name) {
    Copy copy = standIns.get(name);
    return copy == null ? store.newest(name) : copy.newest();
  }

  @Override
  public CompletableFuture<Rows> read(String name, long version, long[] keys) {
    Copy copy = standIns.get(name);
    return copy == null
        ? store.read(name, version, keys)
        : copy.rows(version, WantedRows.keys(keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String name, long version, KeyRange range, Consumer<Rows> pages) {
    Copy copy = standIns.get(name);
    return copy == null
        ? store.scan(name, version, range, pages)
        : copy.rows(version, WantedRows.all(range), pages);
  }

  @Override
  public Optional<RowHistory> history() {
    return Optional.of(
        (name, range, after, through, pages) ->
            standIns
                .getOrDefault(name, new Copy.Plain(store, name))
                .changes(range, after, through, pages));
  }

  @Override
  public Optional<Pins> pins() {
    return store.pins().map(LendersPins::new);
  }

  /**
   * What a copy with a borrowed history needs kept is the lender's history, and its own unchecked
   * writes. One that is {@link Ungrouped} also needs the transaction at its position.
   */
  private final class LendersPins implements Pins {
    private final Pins pins;

    LendersPins(Pins pins) {
      this.pins = pins;
    }

    @Override
    public CompletableFuture<Double> pin(String name, long version, Duration lease) {
      return pins.pin(name, version, lease);
    }

    @Override
    public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
      Map<String, Long> own = new LinkedHashMap<>();
      positions.forEach(
          (copy, position) ->
              own.merge(
                  Copies.borrows(store.kind(copy)) ? Copies.historySource(store, copy) : copy,
                  Copies.mayGroup(store.kind(copy)) ? Math.max(0, position - 1) : position,
                  Math::min));
      for (String copy : positions.keySet()) {
        notebook
            .mark(copy)
            .filter(mark -> mark.own().written() > 0)
            .ifPresent(mark -> own.put(copy, mark.own().written()));
      }
      return pins.pin(name, own, lease);
    }

    @Override
    public CompletableFuture<Void> unpin(String name) {
      return pins.unpin(name);
    }
  }
}
