package io.ledgerwatch.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;

class FailureTextTest {
  @Test
  void theExpectationAndTheOutputsEndComeBeforeALongTable() {
    String output = "a row of [a table]\n".repeat(100) + "no copy is blamed\n";
    Throwable failure = catchThrowable(() -> assertThat(1).as(output).isEqualTo(0));

    assertThat(FailureText.brokenFirst(failure.getMessage()).lines().limit(12))
        .startsWith("expected: 0", " but was: 1")
        .contains("no copy is blamed");
  }

  @Test
  void aMessageWithNoDescriptionStays() {
    assertThat(FailureText.brokenFirst("[1, 2] are lost")).isEqualTo("[1, 2] are lost");
  }
}
