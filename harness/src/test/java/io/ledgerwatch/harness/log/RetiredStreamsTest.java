package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetiredStreamsTest {
  @Test
  void whatIsKeptDoesNotGrowWithEachStream() {
    Rig rig = new Rig();
    for (int streams = 0; streams < 20; streams++) {
      StreamWriter writer = rig.open();
      rig.commit(writer, 1);
      writer.close();
    }
    rig.verifyFor(12);
    assertThat(rig.status().ends()).hasSize(2);
  }
}
