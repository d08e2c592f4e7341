package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.util.List;
import java.util.stream.Stream;

/**
 * One copy's history since its last heartbeat, or its snapshot, tallied.
 *
 * @param pieces what the copy served, which is not all if there are {@code holes}
 * @param calls what each call tallied of it; none if that is not known
 */
public record TalliedRead(
    List<Piece> pieces, PieceTally total, List<Hole> holes, List<TalliedRead> calls) {
  static final TalliedRead GAP = new TalliedRead(List.of(), PieceTally.ZERO);

  public TalliedRead(List<Piece> pieces, PieceTally total, List<Hole> holes) {
    this(pieces, total, holes, List.of());
  }

  TalliedRead(List<Piece> pieces, PieceTally total) {
    this(pieces, total, List.of());
  }

  /** Whether something is missing, so that it cannot be compared with anything. */
  public boolean isGap() {
    return pieces.isEmpty() || !holes.isEmpty();
  }

  /** The copy that served it. With the next two, it needs a piece. */
  public String copy() {
    return pieces.get(0).copy();
  }

  /** The position above which its history begins. */
  public long after() {
    return pieces.stream().mapToLong(Piece::after).min().orElseThrow();
  }

  public long through() {
    return pieces.stream().mapToLong(Piece::through).max().orElseThrow();
  }

  /** Whether it has some keys of a piece. */
  boolean meets(Piece other) {
    return pieces.stream().anyMatch(piece -> piece.range().intersect(other.range()).isPresent());
  }

  /** Those of its calls that have keys of some pieces. */
  public TalliedRead around(List<Piece> others) {
    List<TalliedRead> near =
        calls.stream().filter(call -> others.stream().anyMatch(call::meets)).toList();
    return near.size() == calls.size()
        ? this
        : near.stream().reduce(TalliedRead::plus).orElse(this);
  }

  /** Whether nothing is missing but what the store has replaced. */
  boolean covers() {
    return holes.stream().allMatch(Hole::replaced);
  }

  TalliedRead plus(TalliedRead later) {
    return isGap() || later.isGap()
        ? GAP
        : new TalliedRead(
            Stream.concat(pieces.stream(), later.pieces.stream()).toList(),
            total.plus(later.total),
            List.of(),
            calls.isEmpty() || later.calls.isEmpty()
                ? List.of()
                : Stream.concat(calls.stream(), later.calls.stream()).toList());
  }
}
