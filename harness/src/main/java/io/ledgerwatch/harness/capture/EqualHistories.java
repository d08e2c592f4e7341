package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Tallies once what several copies list alike. Each copy is still read, and every byte of its
 * answer is compared, which costs a small part of a tally. Thread-safe.
 */
final class EqualHistories {
  private record Stretch(KeyRange range, long after, long through) {}

  /** It holds no rows itself, so it is of use for as long as they are kept. */
  private record First(WeakReference<Capture> capture, CompletableFuture<PieceTally> tally) {}

  private final Map<Stretch, First> firsts = new ConcurrentHashMap<>();

  /** Calls {@code tally} unless another copy gave the same answer, whose rows are then shared. */
  CompletableFuture<Captures.Reading> of(Piece piece, Capture answer, Supplier<PieceTally> tally) {
    firsts.values().removeIf(first -> first.capture.refersTo(null));
    First own = new First(new WeakReference<>(answer), new CompletableFuture<>());
    First first =
        firsts.computeIfAbsent(
            new Stretch(piece.range(), piece.after(), piece.through()), none -> own);
    Capture other = first.equals(own) ? null : first.capture.get();
    if (other != null && same(other, answer)) {
      return reading(other, first.tally);
    }
    return reading(answer, own.tally.completeAsync(tally, Runnable::run));
  }

  private static CompletableFuture<Captures.Reading> reading(
      Capture rows, CompletableFuture<PieceTally> tally) {
    return tally.thenApply(its -> new Captures.Reading(new Captures.Whole(rows), its));
  }

  private static boolean same(Capture one, Capture other) {
    return one.changes().size() == other.changes().size()
        && IntStream.range(0, one.changes().size())
            .allMatch(page -> one.changes().get(page).same(other.changes().get(page)));
  }
}
