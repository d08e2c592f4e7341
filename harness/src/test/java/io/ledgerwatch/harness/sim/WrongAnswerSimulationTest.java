package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule.Lie;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule.Past;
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
    // Two reads at one position prove nothing if a failover in between would go unreported.
    boolean provable = lie != Lie.NO_LEG_TO_A_WORKER || past != Past.OLD_READS_WITHOUT_RESTARTS;
    assertThat(Schedules.requireAllHold(6, seed -> new WrongAnswerSchedule(seed, lie, past)))
        .containsKey(provable ? "verdict FAIL" : "verdict INCONCLUSIVE");
  }
}
