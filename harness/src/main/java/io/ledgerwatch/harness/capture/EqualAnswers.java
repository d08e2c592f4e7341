package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tallies once what several copies give alike. Each copy is still read, and every byte of its
 * answer is compared, which costs a small part of a tally. Thread-safe.
 */
final class EqualAnswers {
  private record Question(boolean snapshot, KeyRange range, long after, long through) {}

  /** It holds the rows only if they are packed, so it is of use until they are collected. */
  private record First(WeakReference<Capture> capture, CompletableFuture<Tallied> tallied) {}

  /** {@code packed} is null if the rows are to be kept as they came. */
  record Tallied(PieceTally tally, @Nullable PackedCapture packed) {
    Captures.Reading reading(Capture rows) {
      return new Captures.Reading(packed != null ? packed : new Captures.Whole(rows), tally);
    }
  }

  private interface Comparison<P> {
    boolean same(P page, int from, P other, int otherFrom, int count);
  }

  private final Map<Question, First> firsts = new ConcurrentHashMap<>();

  /** Calls {@code tally} unless another copy gave the same answer, whose rows are then shared. */
  CompletableFuture<Captures.Reading> of(Piece piece, Capture answer, Supplier<Tallied> tally) {
    firsts.values().removeIf(first -> first.capture.refersTo(null));
    First own = new First(new WeakReference<>(answer), new CompletableFuture<>());
    First first =
        firsts.computeIfAbsent(
            new Question(piece.snapshot(), piece.range(), piece.after(), piece.through()),
            none -> own);
    Capture other = first.equals(own) ? null : first.capture.get();
    if (other != null
        && same(other.changes(), answer.changes(), Changes::size, Changes::same)
        && same(other.rows(), answer.rows(), Rows::size, Rows::same)) {
      return first.tallied.thenApply(its -> its.reading(other));
    }
    return own.tallied.completeAsync(tally, Runnable::run).thenApply(its -> its.reading(answer));
  }

  /** Two copies may end their pages in different places. */
  private static <P> boolean same(
      List<P> pages, List<P> others, ToIntFunction<P> size, Comparison<P> comparison) {
    if (pages.stream().mapToInt(size).sum() != others.stream().mapToInt(size).sum()) {
      return false;
    }
    int other = 0;
    int otherFrom = 0;
    for (P page : pages) {
      for (int from = 0, count; from < size.applyAsInt(page); from += count, otherFrom += count) {
        while (otherFrom == size.applyAsInt(others.get(other))) {
          other++;
          otherFrom = 0;
        }
        count =
            Math.min(size.applyAsInt(page) - from, size.applyAsInt(others.get(other)) - otherFrom);
        if (!comparison.same(page, from, others.get(other), otherFrom, count)) {
          return false;
        }
      }
    }
    return true;
  }
}
