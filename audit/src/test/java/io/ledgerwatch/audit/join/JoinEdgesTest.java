package io.ledgerwatch.audit.join;

import static io.ledgerwatch.audit.IntentLogReader.Outcomes.ABORTED;
import static io.ledgerwatch.audit.IntentLogReader.Outcomes.ACKNOWLEDGED;
import static io.ledgerwatch.audit.IntentLogReader.Outcomes.OPEN;
import static io.ledgerwatch.audit.IntentLogReader.Outcomes.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Streams that end, pages that are partial, gaps, and other leaders. All are of one stream. */
class JoinEdgesTest {
  private static final Bank BANK = new Bank(3, 50, 5000, 0, 5);
  private static final long STREAM = 7;

  private Join join = from(0, Join.State.opening(0));
  private int polls;

  @Test
  void aStreamThatTheLogHasLetGoIsNotAskedForAgain() {
    retire();

    assertThat(join.wanted()).isEqualTo(Map.of(STREAM, Long.MAX_VALUE));
  }

  @Test
  void aLogNodeThatWasAwayDoesNotBringItBack() {
    retire();
    whole(2, outcomes(0, ACKNOWLEDGED));
    show(2);

    assertThat(join.overdue()).isEmpty();
    assertThat(join.cleared()).isEqualTo(2);
  }

  @Test
  void itsReceiptIsSuspectIfItComesAgain() {
    retire();
    show(2, 0);

    assertThat(suspects()).containsExactly(0L);
  }

  @Test
  void itIsForgottenOnlyAfterMinutes() {
    retire();
    show(2000);
    assertThat(join.save().orElseThrow().retired()).containsOnlyKeys(STREAM);

    show(3000);
    assertThat(join.save().orElseThrow().retired()).isEmpty();
  }

  @Test
  void aStreamWithNoIntentYetHasNotRetired() {
    whole(1, outcomes(0));
    whole(1);
    whole(2, outcomes(0, ACKNOWLEDGED));
    show(2, 0);

    assertThat(suspects()).isEmpty();
    assertThat(join.wanted()).isEqualTo(Map.of(STREAM, 1L));
  }

  @Test
  void aStreamThatLeavesTheLogStillOwesItsCommits() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    whole(1);
    show(1);

    assertThat(join.overdue()).containsExactly(new TransferId(STREAM, 0));
  }

  @Test
  void aPartialPageOpensNoStreamAndClearsNothing() {
    partial(1, outcomes(0, ACKNOWLEDGED));
    show(1);

    assertThat(join.wanted()).isEmpty();
    assertThat(join.cleared()).isZero();
  }

  @Test
  void aPartialPageDecidesWhatIsOpen() {
    whole(1, outcomes(0, OPEN));
    show(1);
    assertThat(join.cleared()).isZero();

    partial(1, outcomes(0, ABORTED));
    assertThat(join.cleared()).isEqualTo(1);
  }

  @Test
  void anIntentThatALaterPageLacksHoldsNothingUp() {
    whole(1, outcomes(0, ABORTED, OPEN));
    show(1);
    whole(1, outcomes(1));

    assertThat(join.cleared()).isEqualTo(1);
  }

  @Test
  void theNumberOfAnAbortedIntentThatAWholePageLacksMayBeGivenToACommit() {
    whole(1, outcomes(0, ABORTED, OPEN));
    partial(1, outcomes(0, ABORTED, OPEN, ABORTED, ABORTED));
    whole(1, outcomes(0, ABORTED, OPEN));
    show(2, 2, 3);
    assertThat(suspects()).isEmpty();

    whole(2, outcomes(0, ABORTED, OPEN, ACKNOWLEDGED));
    assertThat(suspects()).containsExactly(3L);
  }

  @Test
  void aCommitThatAWholePageLacksIsNotForgotten() {
    whole(1, outcomes(0, OPEN, ACKNOWLEDGED));
    whole(1, outcomes(0, OPEN));
    show(1);
    assertThat(join.overdue()).containsExactly(new TransferId(STREAM, 1));
  }

  @Test
  void anAbortedIntentThatAWholePageHasIsNotForgotten() {
    whole(1, outcomes(0, OPEN, ABORTED));
    show(2, 1);
    assertThat(suspects()).containsExactly(1L);
  }

  @Test
  void aWindowIsClearedAsSoonAsItsReceiptsCome() {
    whole(2, outcomes(0, ACKNOWLEDGED));
    show(1, 0);
    assertThat(join.cleared()).isEqualTo(1);

    show(2);
    assertThat(join.cleared()).isEqualTo(2);
  }

  @Test
  void aJoinThatAnotherLeaderHasOvertakenNeitherAccusesNorClears() {
    whole(0, outcomes(0, ACKNOWLEDGED));
    show(1, 3, 5);
    whole(2, outcomes(5, ABORTED));
    show(2);

    assertThat(suspects()).isEmpty();
    assertThat(join.cleared()).isZero();
  }

  @Test
  void norDoesItMissWhatTheOtherHasVerified() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    whole(2, outcomes(5, ABORTED));
    show(1);

    assertThat(join.overdue()).isEmpty();
  }

  @Test
  void norDoesItClearAWindowThatItCouldHave() {
    whole(1, outcomes(0, ABORTED));
    whole(2, outcomes(5, ABORTED));
    show(1);

    assertThat(join.cleared()).isZero();
  }

  @Test
  void aReceiptThatTheLogLacksIsSuspectThoughItsWindowStaysOpen() {
    show(1, 1);
    whole(1, outcomes(0, OPEN));

    assertThat(suspects()).containsExactly(1L);
  }

  @Test
  void aReceiptOfALaterWindowMayBeNewerThanThePage() {
    show(2, 1);
    whole(1, outcomes(0, OPEN));

    assertThat(suspects()).isEmpty();
  }

  @Test
  void aReceiptFarBeyondItsStreamIsSuspectAtOnce() {
    show(1, 1 << 20);

    assertThat(suspects()).containsExactly(1L << 20);
  }

  @Test
  void aVerifiedReceiptIsSuspectIfItComesAgainToANewLeader() {
    whole(1, outcomes(0, ABORTED, ACKNOWLEDGED));
    show(1, 1);
    show(2, 0);
    assertThat(suspects()).containsExactly(0L);

    join = from(2, join.save().orElseThrow());
    show(3, 1);
    assertThat(suspects()).containsExactly(1L);
  }

  @Test
  void aNewLeaderKnowsWhatWasShownAheadOfAnOpenTransfer() {
    whole(1, outcomes(0, OPEN, ACKNOWLEDGED, ACKNOWLEDGED));
    show(1, 1);
    join = from(1, join.save().orElseThrow());
    whole(2, outcomes(0, ABORTED, ACKNOWLEDGED, ACKNOWLEDGED));
    show(2);

    assertThat(join.overdue()).containsExactly(new TransferId(STREAM, 2));
    assertThat(join.save().orElseThrow().floors()).isEqualTo(Map.of(STREAM, 2L));
  }

  @Test
  void aGapIsTakenToHoldWhatWasRecordedBeforeItsEnd() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    whole(2, outcomes(0, ACKNOWLEDGED, ACKNOWLEDGED));
    whole(3, outcomes(0, ACKNOWLEDGED, ACKNOWLEDGED, ACKNOWLEDGED));
    join.skip(2);
    assertThat(join.save()).isEmpty();

    show(3);
    assertThat(join.overdue()).containsExactly(new TransferId(STREAM, 2));
    assertThat(join.cleared()).isEqualTo(2);
    assertThat(join.save().orElseThrow().transfers()).isEqualTo(2);
  }

  @Test
  void theSlotsComeOutOfAGapAsIfItsTransfersHadBeenShown() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    show(1, 0);
    Join.State shown = join.save().orElseThrow();

    join = from(0, Join.State.opening(0));
    whole(1, outcomes(0, ACKNOWLEDGED));
    join.skip(1);
    show(2);

    assertThat(join.save().orElseThrow().slots())
        .isEqualTo(shown.slots())
        .isNotEqualTo(SlotSum.ZERO);
  }

  @Test
  void nothingIsOverdueUntilTheLogHasToldWhereAGapEnds() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    join.skip(2);
    show(3);

    assertThat(join.overdue()).isEmpty();
    assertThat(join.cleared()).isZero();
  }

  @Test
  void onlyTheFirstOverdueTransfersOfAStreamAreListed() {
    byte[] states = new byte[100];
    Arrays.fill(states, ACKNOWLEDGED);
    whole(1, outcomes(0, states));
    show(1);

    assertThat(join.overdue()).hasSize(16).startsWith(new TransferId(STREAM, 0));
  }

  @Test
  void aSettledTransferIsPlacedOnceItIsShownAndOnlyOnce() {
    Outcomes page = outcomes(0, OPEN, SETTLED, ACKNOWLEDGED);
    whole(1, page);
    assertThat(join.settled(0)).isEmpty();

    show(1, 1, 2);
    whole(1, page);
    assertThat(join.settled(0)).containsExactly(new Join.Shown(new TransferId(STREAM, 1), 101));
  }

  @Test
  void aNodeThatLacksAnOutcomeDoesNotTakeItBack() {
    whole(1, outcomes(0, OPEN, ACKNOWLEDGED));
    whole(1, outcomes(0, OPEN, OPEN));
    show(1);

    assertThat(join.overdue()).containsExactly(new TransferId(STREAM, 1));
    assertThat(join.decided()).isEqualTo(Map.of(STREAM, 0L));
  }

  @Test
  void onlyAReplysExactPositionBindsACopyThatPromisesIt() {
    Outcomes page = outcomes(0, ACKNOWLEDGED, SETTLED, ACKNOWLEDGED, ACKNOWLEDGED);
    Arrays.fill(page.positions(), 1, 4, 999);
    page.positions()[0] = 0;
    whole(2, page);
    show(1, 0, 1, 2);
    join.show(2, polls, List.of(receipts(3)), false);

    assertThat(suspects()).containsExactly(2L);
  }

  private void retire() {
    whole(1, outcomes(0, ACKNOWLEDGED));
    show(1, 0);
    whole(1);
  }

  private static Join from(long window, Join.State state) {
    return new Join(BANK, 64, window, state);
  }

  /** Each transfer's position is 100 more than its sequence number. */
  private static Outcomes outcomes(long first, byte... states) {
    long firm = first + IntStream.range(0, states.length).takeWhile(i -> states[i] != OPEN).count();
    long[] positions = LongStream.range(0, states.length).map(i -> 100 + first + i).toArray();
    return new Outcomes(STREAM, first, firm, false, states, positions, new int[states.length]);
  }

  private void whole(long window, Outcomes... streams) {
    join.take(new IntentLogReader.Page(true, List.of(streams)), window, ++polls);
  }

  private void partial(long window, Outcomes stream) {
    join.take(new IntentLogReader.Page(false, List.of(stream)), window, ++polls);
  }

  private void show(long window, long... sequences) {
    join.show(window, polls, List.of(receipts(sequences)), true);
  }

  private static Receipts receipts(long... sequences) {
    Receipts receipts = new Receipts(8);
    for (long sequence : sequences) {
      receipts.streams().add(STREAM);
      receipts.sequences().add(sequence);
      receipts.positions().add(100 + sequence);
      receipts.digests().add(0);
    }
    return receipts;
  }

  private List<Long> suspects() {
    return join.suspects().values().stream()
        .flatMap(List::stream)
        .map(shown -> shown.id().sequence())
        .toList();
  }
}
