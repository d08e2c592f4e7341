package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FurtherStreamsTest {
  @Test
  @KnownIssue(
      value = "a stream whose replies are never handed in is not used again",
      failsWith = "to be less than 10 but was 10")
  void whatIsKeptDoesNotGrowWithEachLostDisk() {
    Rig rig = new Rig();
    for (int disks = 0; disks < 10; disks++) {
      rig.log = rig.startWorker(Rig.WORKER);
      rig.commitUntold(rig.open());
      rig.verifyFor(4);
    }
    assertThat(rig.status().ends()).hasSizeLessThan(10);
  }

  @Test
  void aWorkerThatReturnsWithALogNodeGoesOnThoughAnotherIsAway() {
    Rig rig = new Rig();
    StreamWriter first = rig.open();
    rig.commit(first, 1);
    first.close();
    rig.verifyFor(2);
    rig.kill("log-1");
    rig.start("log-2");
    assertThat(rig.open().stream()).as("the stream that rests").isEqualTo(first.stream());
  }

  @Test
  void itDoesNotWaitForALogNodeThatHasLostItsDisk() {
    Rig rig = new Rig();
    StreamWriter first = rig.open();
    rig.commit(first, 1);
    first.close();
    rig.verifyFor(2);
    rig.kill("log-1");
    rig.wipe("log-2");

    CompletableFuture<StreamWriter> opened = rig.log.open(0, StreamIds.ANY);
    rig.run(1);

    assertThat(opened).isDone();
  }
}
