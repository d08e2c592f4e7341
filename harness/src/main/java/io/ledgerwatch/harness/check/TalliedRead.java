package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import java.util.List;
import java.util.stream.Stream;

/**
 * One copy's history since its last heartbeat, or its snapshot, tallied.
 *
 * @param pieces none if the copy could not give that history
 */
public record TalliedRead(List<Piece> pieces, PieceTally total) {
  static final TalliedRead GAP = new TalliedRead(List.of(), PieceTally.ZERO);

  public boolean isGap() {
    return pieces.isEmpty();
  }

  TalliedRead plus(TalliedRead later) {
    return isGap() || later.isGap()
        ? GAP
        : new TalliedRead(
            Stream.concat(pieces.stream(), later.pieces.stream()).toList(),
            total.plus(later.total));
  }
}
