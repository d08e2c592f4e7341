package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnreadEventsTest {
  @Test
  void slowDecryptionOfFullRecordsIsNoWaitForTheServer() {
    UnreadEvents backlog = new UnreadEvents();
    for (int event = 1; event <= 640; event++) {
      assertThat(backlog.isEmptyAfter(256, event % 64 == 0 ? 900_000 : 500)).isFalse();
    }

    assertThat(backlog.isEmptyAfter(256, 900_000)).isTrue();
  }
}
