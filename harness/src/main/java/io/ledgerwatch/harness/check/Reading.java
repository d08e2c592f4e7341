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
public record Reading(List<Piece> pieces, PieceTally total) {
  static final Reading GAP = new Reading(List.of(), PieceTally.ZERO);

  public boolean isGap() {
    return pieces.isEmpty();
  }

  Reading plus(Reading later) {
    return isGap() || later.isGap()
        ? GAP
        : new Reading(
            Stream.concat(pieces.stream(), later.pieces.stream()).toList(),
            total.plus(later.total));
  }
}
