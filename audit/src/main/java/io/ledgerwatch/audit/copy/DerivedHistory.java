package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.borrowed.Recent;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A copy with old reads and no history. Its changes are worked out from reads: heartbeats at their
 * own positions, and all else as one {@link Step} at the end of the stretch that is asked for. A
 * step that does not add up is halved until its first bad commits stand alone. A slot that is asked
 * for by itself has each change at its own position. Thread-safe.
 */
final class DerivedHistory implements Copy {
  /** How many commits of a window are also read just before and at their position. */
  static final int SAMPLES = 32;

  /** Without a position from the log, a sample costs a search. */
  private static final int SEARCHED_SAMPLES = 2;

  private static final int MAX_SINGLED_OUT = 4;
  private static final long HEARTBEAT = WantedRows.HEARTBEAT.range().from();

  private final Copy copy;
  private final Step.Reader steps;
  private final boolean loggedPositions;

  /** A window is asked for piece by piece. Its heartbeat tells it from one of another branch. */
  private final Recent<Window, CompletableFuture<List<Step>>> windows = new Recent<>(16);

  private record Window(long after, long through, String heartbeat) {}

  /**
   * Derives a copy's history.
   *
   * @param loggedPositions whether the positions in the log are this copy's
   */
  DerivedHistory(Step.Reader steps, boolean loggedPositions) {
    this.steps = steps;
    this.loggedPositions = loggedPositions;
    copy = steps.copy();
  }

  @Override
  public CompletableFuture<Long> newest() {
    return copy.newest();
  }

  @Override
  public CompletableFuture<Void> rows(long position, WantedRows wanted, Consumer<Rows> pages) {
    return copy.rows(position, wanted, pages);
  }

  @Override
  public CompletableFuture<Void> changes(
      KeyRange range, long after, long through, Consumer<Changes> pages) {
    if (after >= through) {
      return completedFuture(null);
    }
    if (range.to() - range.from() == 1 && Keys.table(range.from()) != Keys.ACCOUNTS) {
      WantedRows row = WantedRows.keys(range.from());
      return copy.rows(through, row)
          .thenCompose(end -> changesOf(row, after, end))
          .thenAccept(pages);
    }
    Changes out = new Changes(16);
    return copy.rows(through, WantedRows.HEARTBEAT)
        .thenCompose(
            end -> {
              CompletableFuture<Void> done = completedFuture(null);
              if (range.from() < HEARTBEAT) {
                done =
                    window(new Window(after, through, SeenHeartbeat.text(end.values(), 0)))
                        .thenAccept(all -> all.forEach(step -> copy(step.changes(), range, out)));
              }
              return range.contains(HEARTBEAT)
                  ? done.thenCompose(rest -> changesOf(WantedRows.HEARTBEAT, after, end))
                      .thenAccept(beats -> copy(beats, range, out))
                  : done;
            })
        .thenRun(() -> pages.accept(out));
  }

  private static void copy(Changes changes, KeyRange range, Changes out) {
    IntStream.range(0, changes.size())
        .filter(i -> range.contains(changes.keys().get(i)))
        .forEach(i -> out.add(changes, i));
  }

  /** Most stretches end at a heartbeat, so the position before the end is tried first. */
  private CompletableFuture<Changes> changesOf(WantedRows row, long after, Rows end) {
    return copy.rows(after, row)
        .thenCompose(start -> changesOf(row, start, end, end.version() - 1));
  }

  /** Finds each change of one row, which never has the same value twice. */
  private CompletableFuture<Changes> changesOf(WantedRows row, Rows start, Rows end, long guess) {
    Changes whole = Differences.between(start, end, false);
    if (whole.size() == 0 || start.version() + 1 == end.version()) {
      return completedFuture(whole);
    }
    return copy.rows(guess, row)
        .thenCompose(
            middle ->
                changesOf(row, start, middle, (start.version() + guess) >>> 1)
                    .thenCombine(
                        changesOf(row, middle, end, (guess + end.version()) >>> 1),
                        (left, right) -> {
                          copy(right, KeyRange.ALL, left);
                          return left;
                        }));
  }

  private CompletableFuture<List<Step>> window(Window window) {
    CompletableFuture<List<Step>> mine = new CompletableFuture<>();
    CompletableFuture<List<Step>> known = windows.putIfAbsent(window, mine);
    if (known == null) {
      steps
          .read(window.after(), window.through(), WantedRows.SLOTS, new long[0])
          .thenCompose(this::sample)
          .thenCompose(parts -> singleOut(parts, 0, MAX_SINGLED_OUT))
          .whenComplete(
              (all, failure) -> {
                if (failure == null) {
                  mine.complete(all);
                } else {
                  windows.take(window);
                  mine.completeExceptionally(failure);
                }
              });
    }
    return known == null ? mine : known;
  }

  /** Halves the first step from an index on that is unsound, and so on. */
  private CompletableFuture<List<Step>> singleOut(List<Step> all, int index, int left) {
    if (index == all.size() || left == 0) {
      return completedFuture(all);
    }
    Step step = all.get(index);
    if (step.isSound() || step.after() + 1 == step.through()) {
      return singleOut(all, index + 1, step.isSound() ? left : left - 1);
    }
    return split(all, index, (step.after() + step.through()) >>> 1)
        .thenCompose(more -> singleOut(more, index, left));
  }

  private CompletableFuture<List<Step>> split(List<Step> all, int index, long position) {
    Step step = all.get(index);
    if (position <= step.after() || position >= step.through()) {
      return completedFuture(all);
    }
    WantedRows slots = WantedRows.keys(step.slots());
    return steps
        .read(step.after(), position, slots, step.wrong())
        .thenCombine(
            steps.read(position, step.through(), slots, step.wrong()),
            (first, second) -> {
              List<Step> more = new ArrayList<>(all);
              more.set(index, first);
              more.add(index + 1, second);
              return more;
            });
  }

  /** Splits a window around the first sampled commit that looks torn, which may heal later. */
  private CompletableFuture<List<Step>> sample(Step step) {
    int stride = step.transfers().size() / (loggedPositions ? SAMPLES : SEARCHED_SAMPLES) + 1;
    List<Step.Made> samples =
        IntStream.iterate(
                Math.floorMod(Hash.mix(step.after(), step.through()), stride),
                i -> i < step.transfers().size(),
                i -> i + stride)
            .mapToObj(step.transfers()::get)
            .toList();
    List<TransferColumns.Id> ids =
        samples.stream().filter(any -> loggedPositions).map(Step.Made::id).toList();
    return TransferColumns.logged(steps.ledger(), ids, steps.ring())
        .thenCompose(
            logged -> {
              CompletableFuture<Long> first = completedFuture(Long.MAX_VALUE);
              for (Step.Made made : samples) {
                Transfer known = logged.get(made.id());
                CompletableFuture<Long> position =
                    loggedPositions
                        ? completedFuture(known == null ? 0 : known.version())
                        : find(step, made);
                first =
                    first.thenCombine(
                        position.thenCompose(at -> ifTorn(step, made, at)), Math::min);
              }
              return first;
            })
        .thenCompose(at -> split(List.of(step), 0, at).thenCompose(two -> split(two, 0, at - 1)));
  }

  /** A position at which the transfer's slot took its receipt, or 0. */
  private CompletableFuture<Long> find(Step step, Step.Made made) {
    WantedRows slot = WantedRows.keys(made.slot());
    return copy.rows(step.through(), slot)
        .thenCompose(end -> changesOf(slot, step.after(), end))
        .thenApply(
            turns ->
                IntStream.range(0, turns.size())
                    .filter(i -> made.receipt().equals(Receipt.read(turns.after(), i)))
                    .mapToLong(turns.versions()::get)
                    .findFirst()
                    .orElse(0));
  }

  private CompletableFuture<Long> ifTorn(Step step, Step.Made made, long position) {
    if (position <= step.after() || position > step.through() || made.receipt().repeats()) {
      return completedFuture(Long.MAX_VALUE);
    }
    Receipt receipt = made.receipt();
    long[] keys = receipt.accounts().stream().mapToLong(key -> key).toArray();
    WantedRows accounts = WantedRows.keys(keys);
    return copy.rows(position - 1, accounts)
        .thenCombine(
            copy.rows(position, accounts),
            (was, is) ->
                IntStream.range(0, keys.length)
                        .allMatch(leg -> Step.movedBy(was, is, leg, receipt.move(keys[leg])))
                    ? Long.MAX_VALUE
                    : position);
  }
}
