package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.protocol.Epochs;
import io.ledgerwatch.harness.sim.engine.SimDisk;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WritingTest {
  private final Rig rig = new Rig();

  @Test
  void outcomesTransfersAndCountsFollowWhatWasAppended() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 10);
    Transfer refused = rig.draw(writer);
    writer.outcome(refused.sequence(), Outcome.ABORTED, 0);
    Transfer doubted = rig.commitUntold(writer);
    writer.outcome(doubted.sequence(), Outcome.UNKNOWN, 0);
    rig.await(writer.sync());
    assertThat(rig.status().counts()).isEqualTo(new Counts(10, 1, 1, 0));
    assertThat(rig.outcomes(writer).firm()).isEqualTo(11);

    writer.outcome(doubted.sequence(), Outcome.COMMITTED, doubted.version());
    rig.commit(writer, 0);
    rig.assertProven();
    assertThat(rig.status().counts()).isEqualTo(new Counts(11, 1, 0, 1));
    assertThat(
            rig.await(rig.keeper.outcomes(Map.of(writer.stream(), 9L))).streams().get(0).states())
        .containsExactly(
            IntentLogReader.Outcomes.ACKNOWLEDGED,
            IntentLogReader.Outcomes.ABORTED,
            IntentLogReader.Outcomes.SETTLED);
    assertThat(rig.await(rig.keeper.transfers(Map.of(writer.stream(), new long[] {11, 9, 10, 12}))))
        .containsExactly(
            rig.store.get(9),
            Rig.as(refused, Outcome.ABORTED, 0, false),
            Rig.as(doubted, Outcome.COMMITTED, 11, true));
  }

  @Test
  void positionsMayBeMissingRepeatOrGoBack() {
    StreamWriter writer = rig.open();
    long[] positions = {5, 0, Long.MAX_VALUE, Long.MAX_VALUE, 3, 1L << 40, 0, 2};
    for (long position : positions) {
      writer.outcome(rig.draw(writer).sequence(), Outcome.COMMITTED, position);
    }
    rig.await(writer.sync());

    assertThat(rig.outcomes(writer).positions()).isEqualTo(positions);
  }

  @Test
  void aStreamThatIsKeptAliveIsNotSealed() {
    StreamWriter writer = rig.open();
    for (int round = 0; round < 20; round++) {
      writer.keepAlive();
      rig.tend(0.5);
    }

    assertThat(writer.state()).isEqualTo(StreamWriter.State.OPEN);
  }

  @Test
  void onePausedNodeCostsNoTimeAndIsCaughtUp() {
    StreamWriter writer = rig.open();
    rig.world.node("log-1").pause();
    long before = rig.world.nowNanos();
    rig.commit(writer, 20);
    rig.assertProven();
    assertThat(Duration.ofNanos(rig.world.nowNanos() - before)).isLessThan(Duration.ofMillis(300));

    rig.run(5);
    rig.world.node("log-1").resume();
    rig.run(1);
    rig.kill("log-2", "log-3", Rig.WORKER);
    rig.assertEqualsStore(rig.outcomes(writer));
  }

  @Test
  void oneDiskAcknowledgesNothingAndAFullOneRecovers() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 3);
    rig.kill("log-1");
    rig.disks.get("log-2").setFull(true);
    rig.draw(writer);
    CompletableFuture<Void> recorded = writer.sync();
    assertThat(rig.finishes(recorded)).isFalse();
    assertThat(writer.state()).isEqualTo(StreamWriter.State.STALLED);

    rig.disks.get("log-2").setFull(false);
    rig.await(recorded);
    assertThat(writer.state()).isEqualTo(StreamWriter.State.OPEN);
    rig.kill("log-3", Rig.WORKER);
    rig.start("log-2");
    assertThat(rig.status().counts()).isEqualTo(new Counts(3, 0, 1, 0));
  }

  @Test
  void aClaimThatFullDisksRefusedDoesNotBlockTheNext() {
    rig.disks.values().forEach(disk -> disk.setFull(true));
    CompletableFuture<StreamWriter> opening = rig.log.open(0, StreamIds.ANY);
    assertThat(rig.finishes(opening)).isFalse();
    rig.disks.values().forEach(disk -> disk.setFull(false));
    rig.commit(rig.await(opening), 1);
    rig.assertProven();
  }

  @Test
  void withEveryLogNodeDeadTheWorkerAnswers() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 5);
    Transfer last = rig.commitUntold(writer);
    rig.kill("log-1", "log-2", "log-3");
    writer.outcome(last.sequence(), Outcome.COMMITTED, last.version());

    assertThat(rig.page().whole()).isFalse();
    rig.assertEqualsStore(rig.outcomes(writer));
    assertThat(rig.await(rig.keeper.transfers(Map.of(writer.stream(), new long[] {5}))))
        .containsExactly(last);
  }

  @Test
  void workersSpreadOverGroupsAndLeaveOneWithoutAQuorum() {
    Rig wide = new Rig(2);
    Epochs epochs = new Epochs(2);
    assertThat(epochs.group(wide.open().stream())).isEqualTo(0);
    assertThat(
            epochs.group(wide.await(wide.startWorker("worker-2").open(1, StreamIds.ANY)).stream()))
        .isEqualTo(1);
    wide.kill("log-1", "log-2");
    StreamWriter moved = wide.open();
    assertThat(epochs.group(moved.stream())).isEqualTo(1);
    wide.commit(moved, 2);
    assertThat(wide.outcomes(moved).firm()).isEqualTo(2);
  }

  @Test
  void anIdIsNotGrantedAgainByTwoNodesThatNeverHeardOfIt() {
    rig.isolate("log-3");
    long first = rig.open().stream();
    rig.kill(Rig.WORKER, "log-2");
    rig.wipe("log-1");
    rig.rejoin("log-3");
    rig.log = rig.startWorker(Rig.WORKER);
    StreamWriter second = rig.open();
    assertThat(second.stream()).isNotEqualTo(first);
    rig.commit(second, 1);
  }

  @Test
  void verifiedTransfersLeaveMemoryAndAreReadFromDisk() {
    rig.disks.values().forEach(disk -> disk.keep(1000));
    StreamWriter writer = rig.open();
    rig.commitAndVerify(writer, 10);

    assertThat(rig.outcomes(writer).first()).isGreaterThan(200);
    assertThat(rig.await(rig.keeper.transfers(Map.of(writer.stream(), new long[] {0, 150, 299}))))
        .containsExactly(rig.store.get(0), rig.store.get(150), rig.store.get(299));
    rig.kill("log-1", "log-2", "log-3");
    assertThat(rig.outcomes(writer).first()).as("the writer has trimmed too").isGreaterThan(200);
  }

  @Test
  void aFullDiskGivesUpVerifiedSegmentsAndNoOthers() {
    SimDisk disk = rig.disks.get("log-1");
    disk.keep(1000);
    StreamWriter writer = rig.open();
    rig.commitAndVerify(writer, 20);
    rig.commit(writer, 100);
    int before = disk.segments().size();
    disk.setFull(true);
    writer.keepAlive();
    rig.run(3);
    disk.setFull(false);
    rig.kill("log-2", "log-3", Rig.WORKER);
    rig.start("log-1");

    assertThat(disk.segments()).hasSizeLessThan(before / 3);
    assertThat(rig.outcomes(writer).first()).isLessThanOrEqualTo(600);
    rig.assertEqualsStore(rig.outcomes(writer));
  }

  @Test
  void manyStreamsLeaveOnlyClosuresAndAFewSegments() {
    Set<Long> ids = new HashSet<>();
    for (int life = 0; life < 30; life++) {
      rig.log = rig.startWorker(Rig.WORKER);
      StreamWriter writer = rig.open();
      assertThat(ids.add(writer.stream())).isTrue();
      rig.commit(writer, 20);
      rig.commitUntold(writer);
      rig.tend(3);
      rig.assertEqualsStore(rig.outcomes(writer));
      rig.verify();
    }
    rig.retireClosed();
    assertThat(rig.page().streams()).isEmpty();
    assertThat(rig.disks.get("log-1").segments()).hasSizeLessThanOrEqualTo(3);

    for (String node : rig.spec.logGroups().get(0)) {
      rig.wipe(node);
      rig.run(1);
    }
    rig.replaceKeeper();
    assertThat(rig.status().whole()).isTrue();
    assertThat(rig.status().counts()).isEqualTo(new Counts(630, 0, 0, 30));
    assertThat(ids).doesNotContain(rig.open().stream());
  }
}
