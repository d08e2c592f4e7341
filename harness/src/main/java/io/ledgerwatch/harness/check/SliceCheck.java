package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds each slice of a {@link SlicedScan} against the last snapshot and the history since, as soon
 * as it comes. The last snapshot is never read again, as that would take as long as this one does.
 *
 * <p>This only makes a check fail sooner. The whole snapshot is judged as ever, so a slice whose
 * past is not at hand is simply left to that.
 */
final class SliceCheck {
  /** Some slices, by their indices, and the tally of their rows. */
  private record Part(List<Integer> slices, Tally rows) {}

  private final Loop loop;
  private final Auditors auditors;
  private final List<Piece> slices;
  private final Map<Piece, TalliedRead> read = new HashMap<>();
  private final List<Part> expected = new ArrayList<>();
  private boolean askedForThePast;

  /** Takes the slices in key order. */
  SliceCheck(Loop loop, Auditors auditors, List<Piece> slices) {
    this.loop = loop;
    this.auditors = auditors;
    this.slices = slices;
  }

  void take(TalliedRead slice) {
    read.put(slice.pieces().get(0), slice);
  }

  /** Hands on each part so far that is wrong. The copy's history must be read through the end. */
  void judge(Windows windows, Window end, Runnable moved, Consumer<TalliedRead> wrong) {
    if (!askedForThePast) {
      askedForThePast = true;
      Window start = windows.lastSnapshot(end, copy());
      expect(start, windows.between(start, end, copy()), moved);
    }
    for (Part part : List.copyOf(expected)) {
      List<TalliedRead> its = part.slices.stream().map(slices::get).map(read::get).toList();
      if (its.stream().allMatch(Objects::nonNull)) {
        expected.remove(part);
        its.stream()
            .reduce(TalliedRead::plus)
            .filter(all -> !all.total().rows().equals(part.rows))
            .ifPresent(wrong);
      }
    }
  }

  private String copy() {
    return slices.get(0).copy();
  }

  private void expect(Window start, TalliedRead history, Runnable moved) {
    if (history.isGap()) {
      return;
    }
    TalliedRead base = Objects.requireNonNull(start.snapshots.get(copy()));
    Tally whole = base.total().rows().plus(history.total().rows());
    loop.when(
        earlier(start, base).thenCompose(parts -> after(history, parts)),
        (parts, failure) -> {
          // Second answers count only if they add up to the first.
          if (failure == null
              && parts.stream().map(Part::rows).reduce(Tally.ZERO, Tally::plus).equals(whole)) {
            expected.addAll(parts);
            moved.run();
          }
        });
  }

  /** The history may have to be read again, which is of no use without parts to add it to. */
  private CompletableFuture<List<Part>> after(TalliedRead history, List<Part> earlier) {
    return earlier.size() < 2
        ? CompletableFuture.completedFuture(List.of())
        : bySlice(inFewCalls(history)).thenApply(since -> plus(earlier, since));
  }

  private static List<Part> plus(List<Part> earlier, List<Part> since) {
    return earlier.stream()
        .map(
            part ->
                new Part(
                    part.slices,
                    part.slices.stream()
                        .map(slice -> since.get(slice).rows)
                        .reduce(part.rows, Tally::plus)))
        .toList();
  }

  /**
   * The last snapshot, in the smallest parts that are at hand. The tallies of its calls outlast the
   * auditors that have its rows.
   */
  private CompletableFuture<List<Part>> earlier(Window start, TalliedRead base) {
    List<Part> calls =
        base.calls().stream().map(call -> new Part(within(call), call.total().rows())).toList();
    return withEqualRows(start, base)
        .filter(pieces -> calls.size() < slices.size() && auditors.holds(pieces))
        .findFirst()
        .map(this::bySlice)
        .orElseGet(() -> CompletableFuture.completedFuture(calls));
  }

  /** Its own pieces, and then those of the copies that had the same rows. */
  private Stream<List<Piece>> withEqualRows(Window start, TalliedRead base) {
    return Stream.concat(Stream.of(base), start.snapshots.values().stream())
        .filter(other -> other.total().rows().equals(base.total().rows()))
        .map(other -> auditors.asHeld(other.pieces()));
  }

  private List<Integer> within(TalliedRead call) {
    return IntStream.range(0, slices.size())
        .filter(i -> call.meets(slices.get(i)))
        .boxed()
        .toList();
  }

  private CompletableFuture<List<Part>> bySlice(List<Piece> pieces) {
    long[] starts = slices.stream().mapToLong(slice -> slice.range().from()).toArray();
    return auditors
        .parts(pieces, KeyRange.table(Keys.ACCOUNTS), starts)
        .thenApply(
            rows ->
                IntStream.range(0, rows.size())
                    .mapToObj(i -> new Part(List.of(i), rows.get(i)))
                    .toList());
  }

  /** History that a copy can list again is not kept, and need not be asked for window by window. */
  private List<Piece> inFewCalls(TalliedRead history) {
    Layout layout = auditors.layout();
    return layout.kind(copy()).oldReads() && layout.listsCommits(copy())
        ? layout.split(
            Piece.history(
                copy(), KeyRange.table(Keys.ACCOUNTS), history.after(), history.through()))
        : history.pieces();
  }
}
