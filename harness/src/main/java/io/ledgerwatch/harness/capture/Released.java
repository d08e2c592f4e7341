package io.ledgerwatch.harness.capture;

import io.ledgerwatch.audit.capture.Piece;
import java.util.Map;

/**
 * Which of a copy's captures the audit no longer needs, by the copy's own positions.
 *
 * @param history those of history through this position
 * @param snapshots those of snapshots below this position
 */
public record Released(long history, long snapshots) {
  static boolean covers(Map<String, Released> byCopy, Piece piece) {
    Released released = byCopy.get(piece.copy());
    return released != null
        && (piece.snapshot()
            ? piece.through() < released.snapshots
            : piece.through() <= released.history);
  }
}
