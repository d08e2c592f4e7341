package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.HistoryEdges;
import io.ledgerwatch.audit.copy.Waits;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the members' histories for balances of which an auditor cannot tell whether their
 * accounts have had them: it has taken over from another, has met a gap, or has had no room for
 * them all.
 */
final class BalanceSearch {
  record Balance(long account, long amount) {}

  private final Store store;
  private final Set<Balance> missing = ConcurrentHashMap.newKeySet();
  private final BiConsumer<Longs, Values> ofThisRun;

  /** {@code seen} is given the recent rows that the search comes across, on any thread. */
  BalanceSearch(Store store, Collection<Balance> sought, BiConsumer<Longs, Values> seen) {
    this.store = store;
    ofThisRun = seen.andThen(this::find);
    missing.addAll(sought);
  }

  /**
   * Gives one that is nowhere, or fails if a member that may have it does not answer. A follower's
   * late rows are in the history since it was last verified, so all that is kept is read last.
   *
   * @param position one at which the lender can be read, for accounts that have not changed since
   * @param verified gives a member's position that was last verified
   */
  CompletableFuture<Optional<Balance>> run(
      Copy lender, long position, ToLongFunction<String> verified) {
    List<String> members =
        Copies.names(store, kind -> !kind.downstream() && kind.history() != CopyKind.History.NONE);
    List<Supplier<CompletableFuture<Void>>> looks = new ArrayList<>();
    Consumer<String> recently =
        member -> looks.add(() -> history(member, verified.applyAsLong(member), ofThisRun));
    members.stream().limit(1).forEach(recently);
    looks.add(
        () ->
            lender.rows(
                position, accounts(), page -> ofThisRun.accept(page.keys(), page.values())));
    members.stream().skip(1).forEach(recently);
    members.forEach(member -> looks.add(() -> history(member, 0, this::find)));
    return inTurn(looks.iterator(), null);
  }

  private CompletableFuture<Optional<Balance>> inTurn(
      Iterator<Supplier<CompletableFuture<Void>>> looks, @Nullable Throwable silence) {
    if (missing.isEmpty() || (!looks.hasNext() && silence == null)) {
      return completedFuture(missing.stream().min(Comparator.comparing(Balance::toString)));
    }
    if (!looks.hasNext()) {
      return CompletableFuture.failedFuture(silence);
    }
    return looks
        .next()
        .get()
        .handle(
            (done, failure) ->
                inTurn(looks, failure == null || Waits.isCollected(failure) ? silence : failure))
        .thenCompose(Function.identity());
  }

  /** Reads what a member still serves of its history after a position. */
  private CompletableFuture<Void> history(String name, long after, BiConsumer<Longs, Values> rows) {
    Copy member = new Copy.Plain(store, name);
    HistoryEdges edges =
        new HistoryEdges((from, to) -> member.changes(WantedRows.HEARTBEAT, from, to));
    Consumer<Changes> pages =
        page -> {
          rows.accept(page.keys(), page.before());
          rows.accept(page.keys(), page.after());
        };
    return member
        .newest()
        .thenCompose(
            newest ->
                store
                    .state(name)
                    .thenCompose(
                        state ->
                            edges.firstServed(
                                Math.min(Math.max(after, state.historyStart()), newest - 1),
                                newest))
                    .thenCompose(
                        from -> member.changes(WantedRows.ACCOUNTS.range(), from, newest, pages)));
  }

  private WantedRows accounts() {
    return WantedRows.distinct(missing.stream().mapToLong(Balance::account));
  }

  private void find(Longs keys, Values values) {
    for (int i = 0; i < keys.size(); i++) {
      missing.remove(new Balance(keys.get(i), Decimal.read(values, i)));
    }
  }
}
