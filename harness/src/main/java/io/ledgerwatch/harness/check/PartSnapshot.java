package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.capture.Piece;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** What a copy has served of a snapshot that it then called collected, piece by piece. */
record PartSnapshot(List<TalliedRead> pieces) {
  /** The auditors that are still up have the first answer for each piece that was served. */
  static void gather(CopyReader reader, Piece whole, Consumer<PartSnapshot> done) {
    List<Piece> all = reader.auditors().layout().split(whole);
    List<TalliedRead> read = new ArrayList<>();
    for (Piece piece : all) {
      reader.read(
          piece,
          reading -> {
            read.add(reading);
            if (read.size() == all.size()) {
              read.sort(
                  Comparator.comparingInt(
                      one -> one.isGap() ? -1 : all.indexOf(one.pieces().get(0))));
              done.accept(new PartSnapshot(read));
            }
          });
    }
  }

  /** A gap, unless the copy has served the rest after all. */
  TalliedRead whole() {
    return pieces.stream().reduce(TalliedRead::plus).orElseThrow();
  }

  List<TalliedRead> served() {
    return pieces.stream().filter(piece -> !piece.isGap()).toList();
  }

  /** Whether an earlier answer is among these. If its auditor is gone, only its tally is left. */
  boolean repeats(TalliedRead earlier) {
    return served().stream()
        .filter(piece -> earlier.pieces().containsAll(piece.pieces()))
        .reduce(TalliedRead::plus)
        .filter(again -> again.total().rows().equals(earlier.total().rows()))
        .isPresent();
  }
}
