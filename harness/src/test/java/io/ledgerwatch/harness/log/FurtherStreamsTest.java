package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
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
  @KnownIssue(
      value = "a log node offers no stream until it has heard its peers, and no worker waits",
      failsWith = "the stream that rests")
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
}
