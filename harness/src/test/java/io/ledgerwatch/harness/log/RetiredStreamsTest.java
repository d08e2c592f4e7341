package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class RetiredStreamsTest {
  @Test
  @KnownIssue(
      value = "the log keeps a closure for every stream of the run",
      failsWith = "to be less than 20 but was 20")
  void whatIsKeptDoesNotGrowWithEachStream() {
    Rig rig = new Rig();
    for (int streams = 0; streams < 20; streams++) {
      StreamWriter writer = rig.open();
      rig.commit(writer, 1);
      writer.close();
    }
    rig.verifyFor(12);
    assertThat(rig.status().ends()).hasSizeLessThan(20);
  }
}
