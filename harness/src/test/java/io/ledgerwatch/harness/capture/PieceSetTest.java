package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PieceSetTest {
  @Test
  void theSetsOfAReadingHoldEachPieceOnceAndKeepToTheirCells() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      int count = random.nextInt(1, 500);
      Cells cells = cells(count, random.nextInt(1, 50));
      List<Piece> pieces = pieces(random.nextBoolean(), count);
      List<PieceSet> sets = PieceSet.of(pieces, cells, 0, 4);
      assertThat(sets.stream().flatMap(set -> set.pieces().stream()).toList()).isEqualTo(pieces);
      assertThat(sets)
          .allMatch(
              set ->
                  set.pieces().stream()
                      .allMatch(piece -> cells.ofKey(piece.range().from()) == set.cell()));
    }
  }

  @Test
  void aFleetHasOneCallForEachCellAndOneMachineOneForEachPiece() {
    assertThat(PieceSet.of(pieces(false, 80), cells(80, 16), 0, 4)).hasSize(16);
    assertThat(PieceSet.of(pieces(true, 400), cells(400, 40), 0, 4)).hasSize(40);
    assertThat(PieceSet.of(pieces(false, 7), cells(7, 1), 0, 4)).hasSize(7);
  }

  private static Cells cells(long accounts, int count) {
    return new Cells(Specs.of(new Bank(1, accounts, 10_000, 0, 5), 1, 10, 1, count, 3));
  }

  private static List<Piece> pieces(boolean snapshot, int count) {
    return LongStream.range(0, count)
        .mapToObj(key -> new Piece(snapshot, "primary", KeyRange.single(key), 1, 1))
        .toList();
  }
}
