package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();

  @Test
  void aCountOnTwoOldDisksIsALowerBound() {
    Rig own = new Rig();
    own.commit(own.open(), 5);
    own.restore("log-1", own.disks.get("log-1").backup());
    own.run(1);
    assertThat(own.lostAfter(2).exact()).isTrue();
    own.restore("log-2", own.disks.get("log-2").backup());
    own.run(1);
    assertThat(own.lostAfter(2).exact()).isFalse();
  }

  @Test
  void aStoreThatGoesBackByAnyAmountHasItsLossCounted() {
    rig.disks.values().forEach(disk -> disk.keep(1000));
    StreamWriter other = rig.await(rig.log.open(2, StreamIds.ANY));
    for (int round = 0; round < 40; round++) {
      rig.commit(writer, 9);
      other.outcome(rig.draw(other).sequence(), Outcome.ABORTED, 0);
      rig.commit(other, 6);
      rig.verify();
      rig.run(0.3);
    }

    for (int kept = 0; kept <= 600; kept += 25) {
      assertThat(rig.lostAfter(kept)).isEqualTo(rig.lossOf(kept));
    }
  }

  @Test
  void oneCommitThatItsSlotLacksIsFound() {
    rig.commit(writer, 40);
    Map<Long, long[]> reached = rig.slotsAt(40);
    reached.get(writer.stream())[17] = 0;

    assertThat(rig.await(rig.keeper.lost(reached, Map.of(writer.stream(), 40L))).sentLater())
        .isEqualTo(Map.of(writer.stream(), 18L));
    assertThat(rig.lost(reached, Map.of(writer.stream(), 40L)))
        .isEqualTo(new IntentLogReader.Loss(1, 3, List.of(rig.store.get(17)), 18, true));
  }

  @Test
  void onlyCommittedTransfersThatAreDueCount() {
    rig.commit(writer, 5);
    Transfer doubted = rig.commitUntold(writer);
    writer.outcome(doubted.sequence(), Outcome.UNKNOWN, 0);
    writer.outcome(doubted.sequence(), Outcome.COMMITTED, doubted.version());
    rig.commit(writer, 5);

    assertThat(rig.await(rig.keeper.lost(Map.of(), Map.of(writer.stream(), 7L))).transfers())
        .isEqualTo(7);
    assertThat(rig.await(rig.keeper.lost(Map.of(), Map.of())).transfers()).isZero();
  }

  @Test
  void aTransferThatWasSettledAsCommittedCanBeTheFirstLost() {
    rig.commit(writer, 5);
    Transfer doubted = rig.commitUntold(writer);
    writer.outcome(doubted.sequence(), Outcome.UNKNOWN, 0);
    writer.outcome(doubted.sequence(), Outcome.COMMITTED, doubted.version());
    rig.await(writer.sync());
    assertThat(rig.lostAfter(5).first()).extracting(Transfer::version).containsExactly(6L);

    rig.commit(writer, 20);
    assertThat(rig.lostAfter(5).first()).extracting(Transfer::version).startsWith(6L, 7L);
  }

  @Test
  void oneThatWasSettledWithNoPositionIsListedBehindAnyNumberOfOthers() {
    Transfer doubted = rig.commitUntold(writer);
    writer.outcome(doubted.sequence(), Outcome.UNKNOWN, 0);
    writer.outcome(doubted.sequence(), Outcome.COMMITTED, 0);
    rig.commit(writer, 20);
    assertThat(rig.lostAfter(0).first())
        .extracting(Transfer::sequence)
        .endsWith(doubted.sequence());
  }

  @Test
  void aNodeThatIsDownAndOneWithAGapLeaveTheCountExact() {
    rig.disks.values().forEach(disk -> disk.keep(1000));
    rig.commitAndVerify(writer, 10);
    rig.kill("log-1");
    rig.commitAndVerify(writer, 10);
    rig.start("log-1");
    rig.commitAndVerify(writer, 10);
    rig.kill("log-2");
    assertThat(rig.lostAfter(420)).isEqualTo(rig.lossOf(420));

    rig.kill("log-3", Rig.WORKER);
    IntentLogReader.Loss alone = rig.lostAfter(420);
    assertThat(alone.exact()).isFalse();
    assertThat(alone.transfers()).isBetween(300L, 480L);
  }

  @Test
  void aLossFromBeforeTheOldestSegmentIsBounded() {
    rig.commitAndVerify(writer, 30);

    IntentLogReader.Loss loss = rig.lostAfter(100);
    assertThat(loss.exact()).isFalse();
    assertThat(loss.transfers()).isEqualTo(800);
    assertThat(loss.amount()).isLessThanOrEqualTo(rig.lossOf(100).amount());
    assertThat(rig.lostAfter(890)).isEqualTo(rig.lossOf(890));
  }

  @Test
  void theLossOfEverythingIsExactWithNoRecordsLeft() {
    rig.commit(writer, 30);
    writer.close();
    rig.retireClosed();
    rig.commitAndVerify(rig.open(), 40);
    assertThat(rig.page().streams()).as("the first stream is retired").hasSize(1);

    IntentLogReader.Loss loss = rig.lostAfter(0);
    IntentLogReader.Loss right = rig.lossOf(0);
    assertThat(loss).usingRecursiveComparison().ignoringFields("first").isEqualTo(right);
    assertThat(loss.first()).startsWith(rig.store.get(0));
    assertThat(rig.lostAfter(rig.store.size()))
        .isEqualTo(new IntentLogReader.Loss(0, 0, List.of(), 0, true));
  }

  @Test
  void aStreamThatLivedWithinOneSegmentIsSearched() {
    rig.disks.values().forEach(disk -> disk.keep(1000));
    rig.commit(writer, 5);
    writer.close();
    rig.retireClosed();
    assertThat(rig.page().streams()).isEmpty();
    rig.commitAndVerify(rig.open(), 5);

    assertThat(rig.lostAfter(3)).isEqualTo(rig.lossOf(3));
  }

  @Test
  void hugeAmountsStopAtTheLargestNumber() {
    for (int sequence = 0; sequence < 300; sequence++) {
      writer.intent(new Receipt(sequence, 1, 2, sequence < 299 ? 1L << 62 : 7));
      writer.outcome(sequence, Outcome.COMMITTED, sequence + 1);
      rig.await(writer.sync());
    }
    Map<Long, Long> due = Map.of(writer.stream(), 300L);
    long[] allButTheLast = new long[rig.spec.slots()];
    Arrays.fill(allButTheLast, 299);

    assertThat(rig.await(rig.keeper.lost(Map.of(), due)).amount()).isEqualTo(Long.MAX_VALUE);
    assertThat(rig.await(rig.keeper.lost(Map.of(writer.stream(), allButTheLast), due)).amount())
        .isEqualTo(7);
  }

  @Test
  void withNoPositionsTheFirstLoggedComesFirst() {
    StreamWriter other = rig.await(rig.log.open(2, StreamIds.ANY));
    List<Transfer> logged = new ArrayList<>();
    for (StreamWriter next : List.of(other, writer, other)) {
      Transfer intent = rig.draw(next);
      next.outcome(intent.sequence(), Outcome.COMMITTED, 0);
      rig.await(next.sync());
      rig.run(0.1);
      logged.add(Rig.as(intent, Outcome.COMMITTED, 0, false));
    }

    assertThat(rig.lost(Map.of(), Map.of(writer.stream(), 9L, other.stream(), 9L)))
        .isEqualTo(new IntentLogReader.Loss(3, 4, logged, 0, true));
  }

  @Test
  void withEveryLogNodeDeadTheWorkerGivesALowerBound() {
    rig.commit(writer, 10);
    rig.kill("log-1", "log-2", "log-3");

    assertThat(rig.lostAfter(6))
        .isEqualTo(new IntentLogReader.Loss(4, 14, rig.store.subList(6, 10), 10, false));
  }
}
