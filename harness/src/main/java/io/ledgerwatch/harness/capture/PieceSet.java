package io.ledgerwatch.harness.capture;

import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.harness.Cells;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Pieces of one copy and one cell that a single call has tallied.
 *
 * @param turn which of the cell's auditors gets it. The first copy's history goes to the deputy,
 *     who needs its receipts; snapshots go to those after the readers of history
 */
public record PieceSet(List<Piece> pieces, int cell, int turn) {
  /**
   * A small run has about this many calls for a window of one copy, and a fleet one for each cell.
   */
  private static final int HISTORY_CALLS = 8;

  private static final int SNAPSHOT_CALLS = 32;

  /** So that no call takes so long that its auditor seems stuck. */
  private static final int MAX_SNAPSHOT_PIECES = 10;

  /** Deals out one reading's pieces. Each is in exactly one set, next to its neighbours. */
  static List<PieceSet> of(List<Piece> pieces, Cells cells, int copy, int copies) {
    Map<Integer, List<Piece>> byCell =
        pieces.stream()
            .collect(
                Collectors.groupingBy(
                    piece -> cells.ofKey(piece.range().from()), TreeMap::new, Collectors.toList()));
    List<PieceSet> sets = new ArrayList<>();
    byCell.forEach(
        (cell, its) -> {
          boolean snapshot = its.get(0).snapshot();
          int share = Math.max(1, (snapshot ? SNAPSHOT_CALLS : HISTORY_CALLS) / byCell.size());
          int least = snapshot ? 1 + (its.size() - 1) / MAX_SNAPSHOT_PIECES : 1;
          int calls = Math.min(its.size(), Math.max(share, least));
          int first = (snapshot ? copies : 0) + (cells.readCopiesTogether() ? 0 : copy * calls);
          for (int i = 0; i < calls; i++) {
            sets.add(
                new PieceSet(
                    its.subList(i * its.size() / calls, (i + 1) * its.size() / calls),
                    cell,
                    first + i));
          }
        });
    return sets;
  }

  /**
   * Deals out pieces that any auditor may scan, so that each call takes one snapshot, and the last
   * wave of calls is as full as the others.
   */
  static List<PieceSet> spread(List<Piece> pieces, int copy, int atOnce) {
    int waves = 1 + (pieces.size() - 1) / (atOnce * Copies.READS_IN_A_SNAPSHOT);
    int calls = Math.min(pieces.size(), waves * atOnce);
    return IntStream.range(0, calls)
        .mapToObj(
            i ->
                new PieceSet(
                    pieces.subList(i * pieces.size() / calls, (i + 1) * pieces.size() / calls),
                    0,
                    copy + i))
        .toList();
  }

  /** The same work, with a call for each piece. */
  public List<PieceSet> apart() {
    return pieces.stream().map(piece -> new PieceSet(List.of(piece), cell, turn)).toList();
  }

  /** The same work, with a call for each group of pieces. */
  List<PieceSet> groupedBy(Function<Piece, Integer> group) {
    return pieces.stream()
        .collect(Collectors.groupingBy(group, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(its -> new PieceSet(its, cell, turn))
        .toList();
  }

  public Piece first() {
    return pieces.get(0);
  }
}
