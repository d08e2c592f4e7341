package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.PieceSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * The order of a reading's calls. Every snapshot comes to each row at about the same point of its
 * reading, whether it is sliced or whole. So no row goes unread for much longer than one reading.
 */
final class ScanOrder {
  private ScanOrder() {}

  /** In key order, every auditor would ask the same storage node at once. */
  static List<PieceSet> ofWhole(Auditors auditors, Piece whole, List<Piece> pieces) {
    List<PieceSet> calls = new ArrayList<>(auditors.sets(pieces));
    Collections.shuffle(calls, new Random(whole.snapshot() ? 0 : whole.through()));
    return calls;
  }

  /** A call for each slice. The calls that a whole reading makes at once take turns. */
  static List<PieceSet> ofSlices(Auditors auditors, Piece accounts, int atOnce) {
    Layout layout = auditors.layout();
    List<Piece> pieces = layout.split(accounts);
    int cuts = Math.min(SlicedScan.WAVES, 1 + (SlicedScan.WAVES * atOnce - 1) / pieces.size());
    List<List<PieceSet>> cut =
        ofWhole(auditors, accounts, pieces).stream().map(set -> cut(layout, set, cuts)).toList();
    List<PieceSet> calls = new ArrayList<>();
    for (int first = 0; first < cut.size(); first += atOnce) {
      calls.addAll(inTurns(cut.subList(first, Math.min(cut.size(), first + atOnce))));
    }
    return calls;
  }

  /** The pieces of one call are read side by side, so they take turns too. */
  private static List<PieceSet> cut(Layout layout, PieceSet set, int cuts) {
    return inTurns(set.pieces().stream().map(piece -> layout.cut(piece, cuts)).toList()).stream()
        .map(slice -> new PieceSet(List.of(slice), set.cell(), set.turn()))
        .toList();
  }

  private static <T> List<T> inTurns(List<List<T>> lists) {
    List<T> all = new ArrayList<>();
    int longest = lists.stream().mapToInt(List::size).max().orElse(0);
    for (int turn = 0; turn < longest; turn++) {
      for (List<T> list : lists) {
        if (turn < list.size()) {
          all.add(list.get(turn));
        }
      }
    }
    return all;
  }
}
