package io.ledgerwatch.harness.log.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Encoder;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private static final int TRANSFERS = 20_000;

  @Test
  void aStreamAtRestKeepsNoRoomForTheBacklogThatItOnceTook() {
    Records records = new Records(1, 2, Cursor.START, 0);
    Encoder backlog = new Encoder();
    for (long sequence = 0; sequence < TRANSFERS; sequence++) {
      backlog.intent(new Receipt(sequence, 1, 2, 3));
      backlog.outcome(sequence, Outcome.COMMITTED, sequence + 1);
    }
    records.append(backlog.take());

    records.trim(TRANSFERS, Long.MAX_VALUE, Duration.ofSeconds(1).toNanos());

    assertThat(records.roomBytes()).isZero();
  }
}
