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

  /**
   * Whether a history lacks just the one position that marks a crash or a replacement. If no
   * transfer is missing, that is no stretch of commits: a single write cannot both do harm and undo
   * it before the next snapshot.
   */
  static boolean isOnlyABreak(List<Hole> holes) {
    return holes.stream().allMatch(Hole::replaced)
        && holes.stream().mapToLong(hole -> hole.through - hole.after).sum() == 1;
  }

  /** What two copies with the same positions both lack. */
  static List<Hole> common(List<Hole> some, List<Hole> others) {
    return some.stream()
        .flatMap(one -> others.stream().map(one::within))
        .filter(both -> both.after < both.through)
        .toList();
  }

  private Hole within(Hole other) {
    return new Hole(
        Math.max(after, other.after), Math.min(through, other.through), replacement, refusal);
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
