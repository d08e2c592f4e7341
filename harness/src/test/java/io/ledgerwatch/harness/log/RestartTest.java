package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestartTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();

  @Test
  void allThreeRestartWithTheWriterGone() {
    rig.commit(writer, 100);
    rig.commitUntold(writer);
    rig.kill(Rig.WORKER);
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.tend(4);
    rig.assertProven();
    assertThat(rig.status().counts()).isEqualTo(new Counts(101, 0, 0, 1));
  }

  @Test
  void twoNodesThatRestartOnTheirOwnDisksDoWithoutTheThird() {
    rig.commit(writer, 10);
    rig.commitUntold(writer);
    rig.kill(Rig.WORKER, "log-3");
    rig.start("log-1");
    rig.start("log-2");
    rig.tend(6);
    rig.assertProven();
    assertThat(rig.status().counts()).isEqualTo(new Counts(11, 0, 0, 1));
  }

  @Test
  void anOldDiskIsItsNodesOwnOnlyOnceItHasCaughtUp() {
    rig.commit(writer, 2);
    Map<Long, byte[]> old = rig.disks.get("log-1").backup();
    rig.isolate("log-3");
    rig.commit(writer, 2);
    rig.kill(Rig.WORKER, "log-2");
    rig.restore("log-1", old);
    rig.rejoin("log-3");
    rig.tend(4);
    rig.start("log-1");
    rig.tend(6);
    assertThat(rig.page().whole()).isFalse();

    rig.start("log-2");
    rig.tend(4);
    rig.kill("log-2");
    rig.start("log-1");
    rig.tend(6);
    rig.assertProven();
  }

  @Test
  void aVolumeThatGoesBackUnseenCatchesUpWhileBothPeersAnswer() {
    rig.commit(writer, 2);
    Map<Long, byte[]> old = rig.disks.get("log-1").backup();
    rig.isolate("log-3");
    rig.commit(writer, 2);
    rig.kill(Rig.WORKER);
    rig.cut("log-2", Rig.AUDITOR);
    rig.disks.get("log-1").rollBack(old);
    rig.start("log-1");
    rig.rejoin("log-3");
    rig.tend(6);
    rig.assertProven();
  }

  @Test
  void aNodeThatHasHeardNoPeerDoesNotTrustItsDisk() {
    rig.commit(writer, 2);
    rig.kill(Rig.WORKER, "log-3");
    rig.cut("log-1", "log-2");
    rig.start("log-1");
    rig.tend(7);
    assertThat(rig.page().whole()).isFalse();
  }

  @Test
  void aLogThatGoesBackWithItsWorkerGrantsNoIdAgain() {
    Rig early = new Rig();
    List<String> nodes = early.spec.logGroups().get(0);
    List<Map<Long, byte[]>> old =
        nodes.stream().map(node -> early.disks.get(node).backup()).toList();
    Set<Long> ids = new HashSet<>();
    ids.add(early.open().stream());
    ids.add(early.open().stream());
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < nodes.size(); i++) {
        early.restore(nodes.get(i), old.get(i));
      }
      early.log = early.startWorker(Rig.WORKER);
      assertThat(ids.add(early.open().stream())).as("round " + round).isTrue();
    }
  }

  @Test
  void aFileThatGoesBackUnseenWithTheLogDoesNotBringAnIdAgain() {
    rig.commit(writer, 2);
    List<String> nodes = rig.spec.logGroups().get(0);
    List<Map<Long, byte[]>> old = nodes.stream().map(node -> rig.disks.get(node).backup()).toList();
    long forgotten = rig.open().stream();
    for (int i = 0; i < nodes.size(); i++) {
      rig.disks.get(nodes.get(i)).rollBack(old.get(i));
      rig.start(nodes.get(i));
    }
    rig.log = rig.startWorker(Rig.WORKER);
    rig.log.handIn(writer.stream(), List.of(), 2);
    assertThat(rig.open().stream()).isNotEqualTo(forgotten);
  }

  @Test
  void aTornTailIsCutAndWrittenOver() {
    rig.commit(writer, 5);
    rig.disks.get("log-1").tearNextWrite(() -> rig.kill("log-1"));
    rig.commit(writer, 5);
    assertThat(rig.world.markers()).containsKey("torn write");
    rig.start("log-1");
    rig.run(1);
    rig.kill("log-2");
    rig.commit(writer, 5);
    rig.kill("log-3", Rig.WORKER);
    rig.start("log-1");
    assertThat(rig.status().counts()).isEqualTo(new Counts(15, 0, 0, 0));
  }

  @Test
  void aTornTailIsNotLeftInASegmentThatARestartFindsFull() {
    rig.disks.get("log-1").keep(1000);
    while (rig.disks.get("log-1").read(1).length < 2000) {
      writer.keepAlive();
      rig.run(0.1);
    }
    rig.kill("log-1");
    Map<Long, byte[]> disk = new HashMap<>(rig.disks.get("log-1").backup());
    assertThat(disk).containsOnlyKeys(1L);
    disk.put(1L, Arrays.copyOf(disk.get(1L), disk.get(1L).length + 20));
    rig.disks.get("log-1").rollBack(disk);
    rig.start("log-1");
    rig.commit(writer, 1);
    rig.run(1);

    rig.kill("log-3");
    rig.wipe("log-2");
    rig.start("log-1");
    assertThat(rig.status().losses()).isEmpty();
  }

  @Test
  void theWriterCatchesUpAWipedNodeFromWhereItHasTrimmed() {
    for (int round = 0; round < 10; round++) {
      rig.commit(writer, 10);
      rig.verify();
      rig.run(0.5);
    }
    rig.cut("log-1", "log-2", "log-3");
    rig.wipe("log-1");
    rig.commit(writer, 10);
    rig.run(1);
    rig.kill("log-2", "log-3", Rig.WORKER);
    assertThat(rig.status().counts()).isEqualTo(new Counts(110, 0, 0, 0));
    assertThat(rig.outcomes(writer).first()).isBetween(50L, 100L);
    rig.assertEqualsStore(rig.outcomes(writer));
  }

  @Test
  void anOldDiskDoesNotCountUntilItHasHeardBothPeers() {
    rig.commit(writer, 2);
    rig.run(0.1);
    Map<Long, byte[]> old = rig.disks.get("log-1").backup();
    rig.isolate("log-3");
    rig.commit(writer, 2);
    rig.commitUntold(writer);
    rig.kill(Rig.WORKER);
    rig.isolate("log-2");
    rig.restore("log-1", old);
    rig.heal("log-3", "log-1", Rig.AUDITOR);
    rig.tend(5);
    assertThat(rig.page().whole()).isFalse();
    assertThat(rig.outcomes(writer).closed()).isFalse();

    rig.rejoin("log-2");
    rig.tend(4);
    rig.assertProven();
  }

  @Test
  void aForgottenSealStillStopsTheWriter() {
    rig.commit(writer, 2);
    rig.run(0.1);
    Map<Long, byte[]> unsealed = rig.disks.get("log-1").backup();
    rig.isolate("log-3");
    rig.await(rig.keeper.settle(true));
    rig.isolate("log-2");
    rig.restore("log-1", unsealed);
    rig.heal("log-3", "log-1", Rig.WORKER);
    rig.draw(writer);
    CompletableFuture<Void> recorded = writer.sync();
    assertThat(rig.finishes(recorded)).isFalse();

    rig.rejoin("log-2");
    rig.finishes(recorded);
    assertThat(recorded).isCompletedExceptionally();
  }

  @Test
  void twoWipedDisksAreALossAndNeverACompleteRecord() {
    rig.commit(writer, 2);
    rig.run(0.1);
    rig.isolate("log-3");
    rig.commit(writer, 2);
    rig.kill(Rig.WORKER);
    rig.wipe("log-1");
    rig.wipe("log-2");
    rig.rejoin("log-3");
    rig.tend(6);
    assertThat(rig.status().losses()).hasSize(2);
    assertThat(rig.status().whole()).isFalse();
    assertThat(rig.page().whole()).isFalse();
    assertThat(rig.outcomes(writer).closed()).isFalse();
  }

  @Test
  void threeWipedDisksAreNoNewBeginning() {
    rig.commit(writer, 2);
    rig.spec.logGroups().get(0).forEach(rig::wipe);
    rig.log = rig.startWorker(Rig.WORKER);
    rig.tend(3);
    assertThat(rig.page().whole()).isFalse();
    assertThat(rig.finishes(rig.log.open(0, StreamIds.ANY)))
        .as("the id could be an old one")
        .isFalse();
  }

  @Test
  void aLogThatIsBegunAgainBesideOldRecordsHasLostSome() {
    Rig wide = new Rig(2);
    wide.commit(wide.open(), 2);
    assertThat(wide.await(wide.keeper.begin())).isTrue();
    assertThat(wide.status().losses()).isEmpty();

    wide.spec.logGroups().get(1).forEach(wide::wipe);
    assertThat(wide.await(wide.keeper.begin())).isTrue();
    assertThat(wide.status().losses()).singleElement().asString().contains("begun again");
  }

  @Test
  void aStreamThatOpenedBeforeANodeHeardTheLogBeginIsNotLostThere() {
    rig.kill("log-3");
    rig.cut("log-1", "log-2");
    rig.wipe("log-2");
    StreamWriter early = rig.await(rig.log.open(1, StreamIds.ANY));
    rig.await(rig.keeper.begin());
    rig.commit(early, 2);
    rig.kill(Rig.WORKER);
    rig.start("log-2");
    rig.heal("log-1", "log-2");
    rig.tend(7);
    assertThat(rig.outcomes(early).closed()).isTrue();
  }

  @Test
  void damageBeforeTheLastSegmentIsMendedFromThePeers() {
    rig.commit(writer, 200);
    rig.kill(Rig.WORKER);
    Map<Long, byte[]> rotten = new HashMap<>(rig.disks.get("log-1").backup());
    assertThat(rotten).hasSizeGreaterThan(2);
    rotten.get(2L)[500] ^= 1;
    rig.restore("log-1", rotten);
    rig.tend(4);
    rig.kill("log-2");
    rig.assertProven();
    rig.kill("log-3");
    rig.start("log-1");
    rig.assertEqualsStore(rig.outcomes(writer));
  }
}
