package io.ledgerwatch.harness.check;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.GivenBalances;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.wire.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Clears the {@link GivenBalances} that some member's history has. It convicts none: what is left,
 * for whatever reason, goes on to be judged one by one.
 */
final class BalanceSieve {
  private static final int MAX_ASKING = 8;

  /** A batch is nearly always younger than these, so older history is seldom read. */
  private static final int RECENT_WINDOWS = 10;

  /** A copy's history between two windows. */
  interface Past {
    List<Piece> of(String copy, long after, long through);
  }

  private final Loop loop;
  private final Auditors auditors;
  private final FactKeeper keeper;
  private final Past past;
  private final Set<String> asking = new HashSet<>();

  BalanceSieve(Loop loop, Auditors auditors, FactKeeper keeper, Past past) {
    this.loop = loop;
    this.auditors = auditors;
    this.keeper = keeper;
    this.past = past;
  }

  /** {@code checked} gives the window through which a copy's history has passed every check. */
  void advance(ToLongFunction<String> checked) {
    for (Suspicion one : known().open()) {
      if (one.stage() instanceof GivenBalances given && asking.size() < MAX_ASKING) {
        Layout layout = auditors.layout();
        List<String> witnesses =
            layout.members().stream()
                .filter(layout::listsCommits)
                .filter(copy -> given.through() <= checked.applyAsLong(copy))
                .toList();
        if (!witnesses.isEmpty() && asking.add(one.name())) {
          loop.when(
              sift(given, witnesses),
              (left, failure) -> settle(one, given, failure == null ? left : given.rows()));
        }
      }
    }
  }

  private CompletableFuture<List<Row>> sift(GivenBalances given, List<String> witnesses) {
    String first = witnesses.get(0);
    long through = given.through();
    CompletableFuture<List<Row>> left =
        auditors.notIn(past.of(first, through - RECENT_WINDOWS, through), given.rows());
    for (String copy : witnesses) {
      left = then(left, rows -> auditors.notIn(past.of(copy, 0, through), rows));
    }
    return given.fresh() ? left : then(left, rows -> notInOlder(first, through, rows));
  }

  /** A balance that may be stale can be older than all that the audit keeps, as from a cache. */
  private CompletableFuture<List<Row>> notInOlder(String copy, long through, List<Row> rows) {
    long kept = past.of(copy, 0, through).stream().mapToLong(Piece::after).min().orElse(0);
    return auditors
        .state(copy)
        .thenCompose(
            state ->
                state.historyStart() < kept
                    ? auditors.notIn(older(copy, state.historyStart(), kept), rows)
                    : completedFuture(rows))
        .exceptionally(away -> rows);
  }

  private List<Piece> older(String copy, long after, long through) {
    return auditors
        .layout()
        .split(Piece.history(copy, KeyRange.table(Keys.ACCOUNTS), after, through));
  }

  private static CompletableFuture<List<Row>> then(
      CompletableFuture<List<Row>> left, Function<List<Row>, CompletableFuture<List<Row>>> next) {
    return left.thenCompose(rows -> rows.isEmpty() ? completedFuture(rows) : next.apply(rows));
  }

  private void settle(Suspicion one, GivenBalances given, List<Row> left) {
    asking.remove(one.name());
    if (known().open().contains(one)) {
      keeper.learn(
          Facts.of(
              left.isEmpty() ? known().clearing(one) : known().with(one.at(given.about(left)))));
    }
  }

  private Suspicions known() {
    return keeper.facts().part(Suspicions.NONE);
  }
}
