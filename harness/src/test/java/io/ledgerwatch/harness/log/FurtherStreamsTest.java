package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FurtherStreamsTest {
  private final Rig rig = new Rig();

  @Test
  @KnownIssue(
      value = "a stream whose replies are never handed in is not used again",
      failsWith = "to be less than 10 but was 10")
  void whatIsKeptDoesNotGrowWithEachLostDisk() {
    for (int disks = 0; disks < 10; disks++) {
      rig.log = rig.startWorker(Rig.WORKER);
      rig.commitUntold(rig.open());
      rig.verifyFor(4);
    }
    assertThat(rig.status().ends()).hasSizeLessThan(10);
  }

  @Test
  void aWorkerThatReturnsWithALogNodeGoesOnThoughAnotherIsAway() {
    long resting = leaveAStream();
    rig.kill("log-1");
    rig.start("log-2");

    assertThat(rig.open().stream()).as("the stream that rests").isEqualTo(resting);
  }

  @Test
  void soDoesOneThatReturnsWithTwoLogNodesWhileTheThirdIsSlow() {
    long resting = leaveAStream();
    rig.start("log-1");
    rig.start("log-2");

    assertThat(openWhileSlow("log-3")).isEqualTo(resting);
  }

  @Test
  void andOneThatHearsFirstFromANodeWithAnEmptyDisk() {
    long resting = leaveAStream();
    rig.wipe("log-1");

    assertThat(openWhileSlow("log-3")).isEqualTo(resting);
  }

  @Test
  void itDoesNotWaitForALogNodeThatHasLostItsDisk() {
    leaveAStream();
    rig.kill("log-1");
    rig.wipe("log-2");

    CompletableFuture<StreamWriter> opened = rig.log.open(0, StreamIds.ANY);
    rig.run(1);

    assertThat(opened).isDone();
  }

  private long leaveAStream() {
    StreamWriter first = rig.open();
    rig.commit(first, 1);
    first.close();
    rig.verifyFor(2);
    return first.stream();
  }

  private long openWhileSlow(String node) {
    rig.world.node(node).pause();
    CompletableFuture<StreamWriter> opened = rig.log.open(0, StreamIds.ANY);
    rig.run(0.2);
    rig.world.node(node).resume();
    return rig.await(opened).stream();
  }
}
