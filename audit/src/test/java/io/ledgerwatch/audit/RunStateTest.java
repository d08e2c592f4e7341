package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies a and b were verified through 50, and then a finding blames a. */
class RunStateTest {
  @ParameterizedTest
  @CsvSource({
    "MISSING_COMMIT, , 40, 0, 0",
    "MISSING_COMMIT, , 50, 50, 9",
    "MISSING_LEG, 41, 40, 0, 0",
    "WRONG_READ, 41, 40, 0, 0",
    "WRONG_READ, , 40, 0, 9",
    "DAMAGED_ROW, , 40, 0, 9",
    "DAMAGED_ROW, , 55, 50, 9"
  })
  void aClaimThatReachesBeyondAFindingIsWithdrawnWhole(
      Kind kind, Long commit, long goodThrough, long claim, long transfers) {
    Finding finding =
        new Finding(
            "id",
            kind.label(),
            Check.TOTAL,
            "",
            List.of("a"),
            commit,
            false,
            goodThrough,
            60,
            1,
            List.of(),
            List.of(),
            List.of(),
            Instant.EPOCH,
            Instant.EPOCH,
            List.of(),
            null,
            null);
    RunState state =
        new RunState(
            "auditor-1",
            true,
            RunState.Phase.CLOSING,
            null,
            0,
            0,
            new Counts(7, 1, 3, 0),
            0,
            Map.of("a", 50L, "b", 50L),
            Map.of(),
            9,
            ReadCounts.ZERO,
            List.of(finding),
            List.of(),
            List.of(),
            List.of(),
            RunState.Gauges.NONE,
            null);

    assertThat(state.verifiedThrough()).isEqualTo(Map.of("a", claim, "b", 50L));
    assertThat(state.verifiedTransfers()).isEqualTo(transfers);
    assertThat(state.counts()).as("the verified have committed").isEqualTo(new Counts(9, 1, 1, 0));
  }
}
