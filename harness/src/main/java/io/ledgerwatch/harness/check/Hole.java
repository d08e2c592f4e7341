package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Piece;
import java.util.List;
import java.util.stream.Stream;

/**
 * The changes that a copy does not serve, above one of its positions and up to another.
 *
 * @param replacement names the new history, or the crash, that explains it; empty for a loss
 * @param refusal the store's own words for why it is gone; empty if it gave none
 */
public record Hole(long after, long through, String replacement, String refusal) {
  boolean replaced() {
    return !replacement.isEmpty();
  }

  /** The rows at either end of a hole can be read, and those between cannot. */
  boolean spoils(Piece piece) {
    return after < piece.through() && piece.after() < through;
  }

  /** What is left to read of some work. */
  List<Piece> cut(List<Piece> pieces) {
    return pieces.stream()
        .flatMap(
            piece ->
                spoils(piece)
                    ? Stream.of(
                            Piece.history(piece.copy(), piece.range(), piece.after(), after),
                            Piece.history(piece.copy(), piece.range(), through, piece.through()))
                        .filter(side -> side.after() < side.through())
                    : Stream.of(piece))
        .toList();
  }
}
