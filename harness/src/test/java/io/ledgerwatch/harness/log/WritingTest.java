package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WritingTest {
  private final Rig rig = new Rig();

  @Test
  void talliesExcerptsAndCountsFollowWhatWasAppended() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 10);
    Transfer refused = rig.draw(writer);
    writer.outcome(refused.sequence(), Outcome.ABORTED, 0);
    Transfer doubted = rig.commitUntold(writer);
    writer.outcome(doubted.sequence(), Outcome.UNKNOWN, 0);
    rig.await(writer.sync());
    assertThat(rig.census().counts()).isEqualTo(new Counts(10, 1, 1, 0));
    assertThat(rig.tally(0).streams().get(writer.stream()).complete()).isFalse();

    writer.outcome(doubted.sequence(), Outcome.COMMITTED, doubted.version());
    rig.commit(writer, 0);
    rig.assertProven(0);
    rig.assertProven(4);
    assertThat(rig.census().counts()).isEqualTo(new Counts(11, 1, 0, 1));
    assertThat(rig.await(rig.keeper.excerpts(9, 11, Map.of(writer.stream(), new long[] {10}))))
        .containsExactly(
            new Ledger.Excerpt(
                writer.stream(),
                true,
                0,
                List.of(
                    rig.store.get(9),
                    Rig.as(refused, Outcome.ABORTED, 0, false),
                    Rig.as(doubted, Outcome.COMMITTED, 11, true))));
  }

  @Test
  void onePausedNodeCostsNoTimeAndIsCaughtUp() {
    StreamWriter writer = rig.open();
    rig.world.node("log-1").pause();
    long before = rig.world.nowNanos();
    rig.commit(writer, 20);
    rig.assertProven(0);
    assertThat(Duration.ofNanos(rig.world.nowNanos() - before)).isLessThan(Duration.ofMillis(300));

    rig.run(5);
    rig.world.node("log-1").resume();
    rig.run(1);
    rig.kill("log-2", "log-3", Rig.WORKER);
    assertThat(rig.tally(0).streams().get(writer.stream()).committed())
        .isEqualTo(rig.truth(writer.stream(), 0));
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
    assertThat(rig.census().counts()).isEqualTo(new Counts(3, 0, 1, 0));
  }

  @Test
  void aClaimThatFullDisksRefusedDoesNotBlockTheNext() {
    rig.disks.values().forEach(disk -> disk.setFull(true));
    CompletableFuture<StreamWriter> opening = rig.log.open(0);
    assertThat(rig.finishes(opening)).isFalse();
    rig.disks.values().forEach(disk -> disk.setFull(false));
    rig.commit(rig.await(opening), 1);
    rig.assertProven(0);
  }

  @Test
  void withEveryLogNodeDeadTheWorkerAnswers() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 5);
    Transfer last = rig.commitUntold(writer);
    rig.kill("log-1", "log-2", "log-3");
    writer.outcome(last.sequence(), Outcome.COMMITTED, last.version());

    Ledger.Tallies tallies = rig.tally(0);
    assertThat(tallies.whole()).isFalse();
    assertThat(tallies.streams().get(writer.stream()).committed())
        .isEqualTo(rig.truth(writer.stream(), 0));
    assertThat(rig.await(rig.keeper.excerpts(5, 6, Map.of(writer.stream(), new long[0]))))
        .flatMap(Ledger.Excerpt::transfers)
        .containsExactly(last);
  }

  @Test
  void workersSpreadOverGroupsAndLeaveOneWithoutAQuorum() {
    Rig wide = new Rig(2);
    Lanes lanes = new Lanes(2);
    assertThat(lanes.group(wide.open().stream())).isEqualTo(0);
    assertThat(lanes.group(wide.await(wide.startWorker("worker-2").open(1)).stream())).isEqualTo(1);
    wide.kill("log-1", "log-2");
    StreamWriter moved = wide.open();
    assertThat(lanes.group(moved.stream())).isEqualTo(1);
    wide.commit(moved, 2);
    assertThat(wide.tally(0).streams().get(moved.stream()).complete()).isTrue();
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
  void anExcerptSaysHowFarItWasTrimmedAndIsNotCompleteBelowThat() {
    StreamWriter writer = rig.open();
    Transfer refused = rig.draw(writer);
    writer.outcome(refused.sequence(), Outcome.ABORTED, 0);
    for (int round = 0; round < 10; round++) {
      rig.commit(writer, 2);
      rig.keeper.trim(rig.store.size());
      rig.tend(0.5);
    }
    Map<Long, long[]> wanted = Map.of(writer.stream(), new long[] {refused.sequence()});
    Ledger.Excerpt recent = rig.await(rig.keeper.excerpts(19, 20, wanted)).get(0);
    assertThat(recent.complete()).isTrue();
    assertThat(recent.transfers()).containsExactly(rig.store.get(19));
    assertThat(recent.trimmedBelow()).isBetween(refused.sequence() + 1, 19L);
    assertThat(rig.await(rig.keeper.excerpts(0, 20, wanted)).get(0).complete()).isFalse();
  }

  @Test
  void manyStreamsLeaveOnlyTotalsAndAFewSegments() {
    Set<Long> ids = new HashSet<>();
    for (int life = 0; life < 30; life++) {
      rig.log = rig.startWorker(Rig.WORKER);
      StreamWriter writer = rig.open();
      assertThat(ids.add(writer.stream())).isTrue();
      rig.commit(writer, 20);
      rig.commitUntold(writer);
      rig.tend(3);
      rig.assertProven(life * 21L);
      rig.keeper.trim(rig.store.size());
    }
    rig.tend(12);
    assertThat(rig.tally(rig.store.size()).streams()).isEmpty();
    assertThat(rig.tally(0).whole()).as("a window that was trimmed").isFalse();
    assertThat(rig.disks.get("log-1").segments()).hasSizeLessThanOrEqualTo(3);

    for (String node : rig.spec.logGroups().get(0)) {
      rig.wipe(node);
      rig.run(1);
    }
    assertThat(rig.census())
        .isEqualTo(
            new LedgerKeeper.Census(true, new Counts(630, 0, 0, 30), 0, List.of(), List.of()));
    assertThat(ids).doesNotContain(rig.open().stream());
  }
}
