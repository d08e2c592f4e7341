package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.WrongAnswerSchedule.Lie;
import io.ledgerwatch.harness.sim.WrongAnswerSchedule.Past;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One wrong answer never ends in a pass, whichever node of the harness fails around it. */
class WrongAnswerSimulationTest {
  static Stream<Arguments> lies() {
    return Arrays.stream(Lie.values())
        .flatMap(lie -> lie.copies.stream().map(past -> Arguments.of(lie, past)));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void toAnyReaderOfAnyCopy(Lie lie, Past past) {
    assertThat(Schedules.requireAllHold(6, seed -> new WrongAnswerSchedule(seed, lie, past)))
        .containsKey("verdict FAIL");
  }
}
