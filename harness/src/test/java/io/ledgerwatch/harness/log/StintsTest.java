package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Unheard;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A worker dies with three commits logged and a fourth open. May its successor go on there? */
class StintsTest {
  private final Rig rig = new Rig();
  private final StreamWriter first = rig.open();
  private final long stream = first.stream();
  private final Transfer open;

  StintsTest() {
    rig.disks.values().forEach(disk -> disk.keep(1000));
    rig.commit(first, 3);
    open = rig.commitUntold(first);
  }

  private void restartAndHandIn(List<Transfer> told, long wholeBelow) {
    rig.log = rig.startWorker(Rig.WORKER);
    rig.log.handIn(stream, told, wholeBelow);
    rig.verifyFor(2);
  }

  @Test
  void itGoesOnWhereTheStreamEndedAndALossAcrossBothStintsIsExact() {
    restartAndHandIn(List.of(open), 4);
    StreamWriter next = rig.open();
    assertThat(next.stream()).isEqualTo(stream);
    assertThat(next.start().sequence()).isEqualTo(4);
    rig.commit(next, 5);

    rig.assertEqualsStore(rig.outcomes(next));
    assertThat(rig.status().counts()).isEqualTo(new Counts(9, 0, 0, 0));
    assertThat(rig.status().fenced()).isEqualTo(1);
    assertThat(rig.status().openStreams()).isEqualTo(1);
    assertThat(rig.lostAfter(2)).isEqualTo(rig.lossOf(2));
  }

  @Test
  void aSettlementOutlivesItsStintThoughTheNextWriterWritesNothing() {
    restartAndHandIn(List.of(), 4);
    rig.open();
    rig.kill(Rig.WORKER);
    rig.slotsCanTell = false;
    rig.verifyFor(4);

    assertThat(rig.status().counts()).isEqualTo(new Counts(4, 0, 0, 1));
    assertThat(rig.status().openStreams()).isZero();
    assertThat(rig.status().losses()).isEmpty();
  }

  @Test
  void aWorkerThatDiesAgainAndAgainNeedsTwoStreams() {
    Set<Long> streams = new HashSet<>();
    StreamWriter writer = first;
    for (int deaths = 0; deaths < 20; deaths++) {
      rig.log = rig.startWorker(Rig.WORKER);
      rig.log.handIn(writer.start().stint(), List.of(), Long.MAX_VALUE);
      writer = rig.open();
      streams.add(writer.stream());
      rig.commitAndVerify(writer, 3);
      rig.commitUntold(writer);
    }
    assertThat(streams).hasSize(2);
    assertThat(rig.status().ends()).hasSize(2);
    assertThat(rig.status().counts().committed()).isEqualTo(rig.store.size() - 1);
  }

  @Test
  void theEarlierWriterIsStillSealedThoughItsSuccessorWrites() {
    rig.log = rig.startWorker("worker-2");
    rig.isolate(Rig.WORKER);
    rig.log.handIn(stream, List.of(open), 4);
    rig.verifyFor(2);
    StreamWriter next = rig.open();
    assertThat(next.stream()).isEqualTo(stream);

    first.intent(new Receipt(4, 7, 8, 9));
    CompletableFuture<Void> late = first.sync();
    rig.rejoin(Rig.WORKER);
    rig.run(1);
    assertThat(late).isCompletedExceptionally();
    rig.commit(next, 2);
    rig.assertEqualsStore(rig.outcomes(next));
  }

  @Test
  void theEarlierWritersRepliesNeitherDisputeNorVouchForTheNextStint() {
    restartAndHandIn(List.of(open), 4);
    StreamWriter next = rig.open();
    Transfer untold = rig.commitUntold(next);
    rig.kill(Rig.WORKER);
    rig.tend(4);

    Transfer neverRecorded = Rig.as(untold, Outcome.ABORTED, 0, false);
    rig.await(rig.startWorker(Rig.WORKER).handIn(stream, List.of(neverRecorded), 9));
    rig.keeper.excuse(List.of(stream));
    rig.run(1);
    assertThat(rig.status().disputes()).isEmpty();
    assertThat(rig.status().unheard()).extracting(Unheard::excused).containsExactly(false);

    rig.keeper.excuse(List.of(next.start().stint()));
    rig.run(1);
    assertThat(rig.status().unheard()).extracting(Unheard::excused).containsExactly(true);
  }

  @Test
  void aNodeThatRestartsKeepsTheSealOfALaterStint() {
    restartAndHandIn(List.of(open), 4);
    StreamWriter next = rig.open();
    rig.commit(next, 300);
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.commit(next, 1);
    rig.await(rig.keeper.settle(true));
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.run(1);

    rig.draw(next);
    assertThat(rig.finishes(next.sync())).isTrue();
    assertThat(next.state()).isEqualTo(StreamWriter.State.SEALED);
    assertThat(rig.status().counts()).isEqualTo(new Counts(305, 0, 0, 0));
  }

  @Test
  void aStreamWhoseRepliesAreMissingIsPassedOverAndRetiresAfterAMinute() {
    restartAndHandIn(List.of(), 0);
    rig.verifyFor(70);
    StreamWriter next = rig.open();
    assertThat(next.stream()).isNotEqualTo(stream);
    rig.commitAndVerify(next, 40);
    assertThat(rig.page().streams()).hasSize(2);

    rig.commitAndVerify(next, 90);
    assertThat(rig.page().streams())
        .extracting(IntentLogReader.Outcomes::stream)
        .containsExactly(next.stream());
  }

  @Test
  void soIsOneWhoseReplyDisputesItsSettlement() {
    rig.store.remove(open);
    restartAndHandIn(List.of(open), 4);
    assertThat(rig.open().stream()).isNotEqualTo(stream);
    assertThat(rig.status().disputes()).hasSize(1);
  }

  @Test
  void soIsOneWhoseLastRepliesWereStillOnTheirWayWhenTheLogWasAsked() {
    restartAndHandIn(List.of(open), 4);
    Set<Long> busy = new HashSet<>(Set.of(stream));
    StreamIds any = StreamIds.ANY;
    CompletableFuture<StreamWriter> opened =
        rig.log.open(
            0, new StreamIds(any.epochs(), any.isUsed(), worker -> Set.copyOf(busy), any.rings()));
    busy.clear();
    assertThat(rig.await(opened).stream()).isNotEqualTo(stream);
  }

  @Test
  void soIsOneWhoseSettlementIsNotVerified() {
    rig.log = rig.startWorker(Rig.WORKER);
    rig.log.handIn(stream, List.of(), 4);
    rig.tend(4);
    assertThat(rig.open().stream()).isNotEqualTo(stream);
  }

  @Test
  void soIsOneOfWhichANodeThatIsAwayMayHaveMore() {
    rig.kill("log-3");
    restartAndHandIn(List.of(open), 4);
    assertThat(rig.open().stream()).isNotEqualTo(stream);

    rig.start("log-3");
    rig.run(1);
    rig.kill("log-1");
    assertThat(rig.open().stream()).isEqualTo(stream);
  }

  @Test
  void soIsOneOfWhichALostDiskMayHaveHadMore() {
    rig.cut(Rig.WORKER, "log-2", "log-3");
    rig.draw(first);
    rig.run(0.1);
    rig.kill(Rig.WORKER);
    rig.heal(Rig.WORKER, "log-2", "log-3");
    rig.wipe("log-1");
    restartAndHandIn(List.of(open), 5);
    rig.start("log-1");
    rig.verifyFor(2);
    assertThat(rig.open().stream()).isNotEqualTo(stream);
  }

  @Test
  void soIsOneWhoseEndOnlyDisksKnow() {
    restartAndHandIn(List.of(open), 4);
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.verifyFor(2);
    assertThat(rig.open().stream()).isNotEqualTo(stream);
  }

  @Test
  void butNodesMayRestartOneAfterAnother() {
    restartAndHandIn(List.of(open), 4);
    for (String node : rig.spec.logGroups().get(0)) {
      rig.wipe(node);
      rig.verifyFor(2);
    }
    assertThat(rig.open().stream()).isEqualTo(stream);
  }

  @Test
  void slotsThatLackACommitOrAreAheadOfTheLogAreLeftAsEvidence() {
    restartAndHandIn(List.of(open), 4);
    assertThat(openBeside(Map.of(2, receipt(2))).stream()).isNotEqualTo(stream);
    assertThat(openBeside(Map.of(3, receipt(3))).stream()).isNotEqualTo(stream);
    assertThat(openBeside(Map.of(2, receipt(2), 3, receipt(3), 4, receipt(4))).stream())
        .isNotEqualTo(stream);
    assertThat(openBeside(Map.of(2, receipt(2), 3, receipt(3), 1, "?")).stream())
        .isNotEqualTo(stream);

    StreamWriter next = openBeside(Map.of(2, receipt(2), 3, receipt(3)));
    assertThat(next.stream()).isEqualTo(stream);
    assertThat(next.start().reached()).startsWith(0, 0, 3, 4, 0);
  }

  private static String receipt(long sequence) {
    return new Receipt(sequence, 1, 2, 3).text();
  }

  private StreamWriter openBeside(Map<Integer, String> slots) {
    LatestRows ring = new LatestRows(64);
    for (int slot = 0; slot < 64; slot++) {
      String text = slots.get(slot);
      ring.add(text == null ? null : text.getBytes(StandardCharsets.US_ASCII), 0, 0);
    }
    Store store = mock(Store.class);
    when(store.readLatest(any())).thenReturn(CompletableFuture.completedFuture(ring));
    return rig.await(
        rig.log.open(0, StreamIds.freeIn(store, EpochRange.ALL, 64, StreamIds.ANY.busy())));
  }
}
