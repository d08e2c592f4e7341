package io.ledgerwatch.refstore.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.refstore.commit.ModelTier.Without;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GroupsSimulationTest {
  private static final int SCHEDULES = 3000;

  @Test
  void noCommitIsLostOrTornAndNoShardStalls() {
    int count = Integer.getInteger("sim.count", SCHEDULES);
    assertThat(play(Long.getLong("sim.first", 1), count, Without.NOTHING))
        .as("grants that were void")
        .isGreaterThan(count);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NOTHING")
  void everyRuleIsNeeded(Without rule) {
    assertThatThrownBy(() -> play(1, SCHEDULES, rule)).isInstanceOf(ModelTier.Violation.class);
  }

  private static long play(long first, int count, Without rule) {
    return LongStream.range(first, first + count)
        .map(seed -> new ModelTier(seed, rule).play())
        .sum();
  }
}
