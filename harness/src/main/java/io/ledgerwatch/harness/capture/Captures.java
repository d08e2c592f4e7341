package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work that one auditor has done or is doing. A piece is read once, however often and by
 * whichever leader it is asked for. Its tally outlasts its rows, so a new leader reads nothing
 * again. Thread-safe.
 */
final class Captures {
  /** The store's first answer to a piece, with no capture if that was too large to hold. */
  record Reading(@Nullable Kept capture, PieceTally tally) {}

  /** A capture, in the form in which it is held. */
  interface Kept {
    long bytes();

    /** It may have other keys too. */
    Capture including(KeyRange range);
  }

  /** A capture as it came. */
  record Whole(Capture capture) implements Kept {
    @Override
    public long bytes() {
      return capture.bytes();
    }

    @Override
    public Capture including(KeyRange range) {
      return capture;
    }
  }

  private final long budgetBytes;
  private final Map<Piece, CompletableFuture<PieceTally>> tallies = new HashMap<>();
  private final Map<Piece, Kept> rows = new HashMap<>();
  private long bytes;

  Captures(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** The piece's tally. It is read only if it has not been, and no reading is under way. */
  CompletableFuture<PieceTally> tally(Piece piece, Supplier<CompletableFuture<Reading>> read) {
    CompletableFuture<PieceTally> tally = new CompletableFuture<>();
    synchronized (this) {
      CompletableFuture<PieceTally> first = tallies.putIfAbsent(piece, tally);
      if (first != null) {
        return first;
      }
    }
    CompletableFuture.completedFuture(piece)
        .thenCompose(asked -> read.get())
        .whenComplete(
            (reading, failure) -> {
              if (failure == null) {
                keep(piece, reading.capture);
                tally.complete(reading.tally);
              } else {
                forget(piece, tally);
                tally.completeExceptionally(failure);
              }
            });
    return tally;
  }

  synchronized @Nullable Kept rows(Piece piece) {
    return rows.get(piece);
  }

  /** The tally of a piece whose rows are kept. */
  synchronized @Nullable PieceTally tallyOfRows(Piece piece) {
    CompletableFuture<PieceTally> tally = tallies.get(piece);
    return tally == null || !rows.containsKey(piece) ? null : tally.getNow(null);
  }

  synchronized List<Piece> pieces() {
    return List.copyOf(tallies.keySet());
  }

  /** A tally without its rows is of use only while the copy can give them again. */
  synchronized void forgetBareTallies(String copy) {
    tallies.keySet().removeIf(piece -> piece.copy().equals(copy) && !rows.containsKey(piece));
  }

  synchronized void release(Map<String, Released> released) {
    tallies.keySet().removeIf(piece -> Released.coversTally(released, piece));
    rows.keySet().removeIf(piece -> Released.coversRows(released, piece));
    bytes = rows.values().stream().mapToLong(Kept::bytes).sum();
  }

  /** When full it drops the new, not the old: the first rows that went wrong matter most. */
  private synchronized void keep(Piece piece, @Nullable Kept capture) {
    if (capture != null
        && bytes + capture.bytes() <= budgetBytes
        && rows.putIfAbsent(piece, capture) == null) {
      bytes += capture.bytes();
    }
  }

  private synchronized void forget(Piece piece, CompletableFuture<PieceTally> failed) {
    tallies.remove(piece, failed);
  }
}
