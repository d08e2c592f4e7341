package io.ledgerwatch.harness.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Versions;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each copy is given as the position at which it has a transfer, or 0 if it lacks it. */
class AlignedCutsTest {
  private static final int TRANSFERS = 630;

  @Test
  void aTransferIsInTheSameSliceOnACopyThatGroupsItsCommits() {
    LongUnaryOperator grouping = sequence -> 1 + sequence / 7;

    List<Versions> cuts = cut(AlignedCutsTest::member, grouping);

    assertThat(cuts.get(0).ends()).hasSize(Versions.SLICES - 1);
    assertThat(inOtherSlices(cuts, grouping)).isEmpty();
  }

  @Test
  void aMissingLandmarkJoinsTwoSlices() {
    LongUnaryOperator grouping = sequence -> 1 + sequence / 7;
    LongUnaryOperator skipping = sequence -> sequence == 99 ? 0 : sequence;

    List<Versions> cuts = cut(AlignedCutsTest::member, skipping, grouping);

    assertThat(cuts.get(0).ends()).hasSize(Versions.SLICES - 2);
    assertThat(inOtherSlices(cuts, skipping)).containsExactly(99L);
  }

  @Test
  void aLateLandmarkJoinsOnlyTheSlicesThatItHasPassed() {
    LongUnaryOperator late = sequence -> sequence == 100 ? 2 * 125 + 1 : 2 * sequence;

    List<Versions> cuts = cut(AlignedCutsTest::member, late);

    assertThat(cuts.get(0).ends()).hasSize(Versions.SLICES - 3);
    assertThat(inOtherSlices(cuts, late)).containsExactly(121L, 122L, 123L, 124L, 125L);
  }

  private static long member(long sequence) {
    return 1000 + 3 * sequence;
  }

  private static List<Long> inOtherSlices(List<Versions> cuts, LongUnaryOperator copy) {
    return LongStream.rangeClosed(1, TRANSFERS)
        .filter(one -> cuts.get(0).slice(member(one)) != cuts.get(1).slice(copy.applyAsLong(one)))
        .boxed()
        .toList();
  }

  private static List<Versions> cut(LongUnaryOperator... copies) {
    List<List<Receipts>> receipts = Stream.of(copies).map(AlignedCutsTest::receipts).toList();
    AlignedCuts.Landmarks landmarks =
        AlignedCuts.coarsest(
            receipts.stream()
                .map(its -> AlignedCuts.Landmarks.of(its, Versions.ALL, Versions.SLICES - 1))
                .toList());
    return AlignedCuts.at(receipts.stream().map(landmarks::on).toList(), copies.length).stream()
        .map(Versions.ALL::cutAgain)
        .toList();
  }

  private static List<Receipts> receipts(LongUnaryOperator copy) {
    Receipts receipts = new Receipts(TRANSFERS);
    for (long sequence = 1; sequence <= TRANSFERS; sequence++) {
      if (copy.applyAsLong(sequence) > 0) {
        receipts.streams().add(1);
        receipts.sequences().add(sequence);
        receipts.positions().add(copy.applyAsLong(sequence));
        receipts.digests().add(0);
      }
    }
    return List.of(receipts);
  }
}
