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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Clears the {@link GivenBalances} that some member's history has. It convicts none: what is left,
 * for whatever reason, goes on to be judged one by one.
 */
final class BalanceSieve {
  private static final int MAX_PASSES = 4;

  /** History that waits this long for its checks, as for a copy that is away, is used unchecked. */
  private static final int UNCHECKED_WINDOWS = 8;

  private static final long ANY_AGE = -1;

  /** A batch is nearly always younger than these, so older history is seldom read. */
  private static final int RECENT_WINDOWS = 10;

  private static final String RELEASED =
      "A worker node was out of touch until the history of its last reads had been released, so some balances that it had been given were not judged.";

  /** A copy's history between two windows. */
  interface Past {
    List<Piece> of(String copy, long after, long through);
  }

  private record Balance(long account, @Nullable String got) {
    Balance(Row read) {
      this(read.key(), read.got());
    }
  }

  private record Batch(Suspicion suspicion, GivenBalances given, List<Row> rows) {}

  private final Loop loop;
  private final Windows windows;
  private final LongSupplier keptAfter;
  private final Auditors auditors;
  private final FactKeeper keeper;
  private final Past past;
  private final Set<String> asking = new HashSet<>();

  private int passes;

  /** {@code keptAfter} gives the window at which the {@code past} begins. */
  BalanceSieve(
      Loop loop,
      Auditors auditors,
      Windows windows,
      FactKeeper keeper,
      Past past,
      LongSupplier keptAfter) {
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.keeper = keeper;
    this.past = past;
    this.keptAfter = keptAfter;
  }

  /**
   * Looks in one pass for all the batches whose history has been read, and begins at the same
   * window.
   *
   * @param checked gives the window through which a copy's history has passed every check
   */
  void advance(ToLongFunction<String> checked) {
    List<Suspicion> waiting =
        known().open().stream()
            .filter(one -> one.stage() instanceof GivenBalances && !asking.contains(one.name()))
            .toList();
    if (waiting.isEmpty() || passes >= MAX_PASSES) {
      return;
    }
    Layout layout = auditors.layout();
    Map<String, Long> known = new LinkedHashMap<>();
    layout.members().stream()
        .filter(layout::listsCommits)
        .forEach(
            copy ->
                known.put(
                    copy,
                    Math.max(checked.applyAsLong(copy), readThrough(copy) - UNCHECKED_WINDOWS)));
    long furthest = known.values().stream().reduce(0L, Math::max);
    List<Batch> batches = new ArrayList<>();
    for (Suspicion one : waiting) {
      if (one.stage() instanceof GivenBalances given
          && given.through() <= furthest
          && (batches.isEmpty() || after(given) == after(batches.get(0).given))) {
        asking.add(one.name());
        batches.add(new Batch(one, given, given.rows()));
      }
    }
    if (!batches.isEmpty()) {
      long through = batches.stream().mapToLong(one -> one.given.through()).max().orElseThrow();
      known.values().removeIf(window -> window < through);
      pass(batches, List.copyOf(known.keySet()), through);
    }
  }

  /** A fresh read cannot give a balance that a verified commit had replaced. */
  private static long after(GivenBalances given) {
    return given.fresh() ? given.before().window() : ANY_AGE;
  }

  private long readThrough(String copy) {
    return windows.reach(Window::isSound, window -> window.histories.containsKey(copy)).ordinal();
  }

  private void pass(List<Batch> batches, List<String> witnesses, long through) {
    Set<Balance> distinct = new HashSet<>();
    List<Row> all =
        batches.stream()
            .flatMap(one -> one.rows.stream())
            .filter(row -> distinct.add(new Balance(row)))
            .toList();

    passes++;
    loop.when(
        sift(all, after(batches.get(0).given), witnesses, through),
        (left, failure) -> {
          passes--;
          settle(batches, failure == null ? left : all);
        });
  }

  private CompletableFuture<List<Row>> sift(
      List<Row> all, long after, List<String> witnesses, long through) {
    String first = witnesses.get(0);
    CompletableFuture<List<Row>> left =
        auditors.notIn(past.of(first, Math.max(after, through - RECENT_WINDOWS), through), all);
    left = then(left, this::notInTheSnapshot);
    for (String copy : witnesses) {
      left =
          then(
              left,
              rows ->
                  auditors.notIn(
                      past.of(copy, after, Math.max(through, windows.verified().ordinal())), rows));
    }
    return after == ANY_AGE ? then(left, rows -> notInOlder(first, through, rows)) : left;
  }

  /** An account at rest is in no history. The member has given such a one as the worker had it. */
  private CompletableFuture<List<Row>> notInTheSnapshot(List<Row> rows) {
    long[] atRest = rows.stream().filter(row -> !row.holds()).mapToLong(Row::key).toArray();
    List<Piece> pieces =
        windows.verified().snapshots.values().stream()
            .limit(1)
            .flatMap(snapshot -> snapshot.pieces().stream())
            .filter(piece -> LongStream.of(atRest).anyMatch(piece.range()::contains))
            .toList();
    return auditors.notIn(pieces, rows);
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

  private void settle(List<Batch> batches, List<Row> left) {
    Set<Balance> unfound = left.stream().map(Balance::new).collect(Collectors.toSet());
    Suspicions all = known();
    for (Batch batch : batches) {
      Suspicion one = batch.suspicion;
      asking.remove(one.name());
      if (!all.open().contains(one)) {
        continue;
      }
      List<Row> its =
          batch.rows.stream().filter(row -> unfound.contains(new Balance(row))).toList();
      boolean released =
          batch.given.late() && batch.given.before().window() < keptAfter.getAsLong() - 1;
      if (released && !its.isEmpty()) {
        keeper.learn(Facts.excluding(RELEASED));
      }
      all =
          its.isEmpty() || released ? all.clearing(one) : all.with(one.at(batch.given.about(its)));
    }
    keeper.learn(Facts.of(all));
  }

  private Suspicions known() {
    return keeper.facts().part(Suspicions.NONE);
  }
}
