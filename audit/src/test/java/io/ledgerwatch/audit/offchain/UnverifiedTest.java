package io.ledgerwatch.audit.offchain;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.IntentLogReader.Page;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log has the first two transfers of stream 1. Of stream 2, the first five are verified. */
class UnverifiedTest {
  private static final int SLOTS = 8;

  @ParameterizedTest
  @CsvSource({"1, 1, true", "1, 2, false", "2, 4, true", "2, 5, false", "3, 0, false"})
  void aLogThatLacksATransferWhichASlotHoldsCannotTellTheRightBalances(
      long stream, long sequence, boolean tells) {
    byte[] states = {Outcomes.ACKNOWLEDGED, Outcomes.ACKNOWLEDGED};
    Unverified log =
        new Unverified(
            new Workload(new Bank(1, 99, 9900, 0, 5)),
            SLOTS,
            new Join.State(Map.of(2L, new Join.Floor(5, new long[0])), Map.of(), 5, 0),
            new Page(true, List.of(new Outcomes(1, 0, 2, true, states, new long[2], new int[2]))),
            Set.of(),
            List.of());
    Map<Long, Long> reached = Map.of(Streams.slotKey(stream, sequence, SLOTS), sequence + 1);

    assertThat(log.canTell(new Present(Heartbeat.NONE, 0, reached, List.of()))).isEqualTo(tells);
  }
}
