package io.ledgerwatch.refstore.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.refstore.raft.ModelMember.Without;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionSimulationTest {
  private static final long FIRST = Long.getLong("sim.first", 1);
  private static final int SCHEDULES = 5000;

  @Test
  void noCommitIsLostWhileOneDiskAtATimeGoesBack() {
    int count = Integer.getInteger("sim.count", SCHEDULES);
    assertThat(play(FIRST, count, Without.NOTHING)).as("disks that went back").isGreaterThan(count);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NOTHING")
  void everyPartOfTheRuleIsNeeded(Without part) {
    assertThatThrownBy(() -> play(1, SCHEDULES, part)).isInstanceOf(ModelGroup.Violation.class);
  }

  private static long play(long first, int count, Without part) {
    return LongStream.range(first, first + count)
        .map(seed -> new ModelGroup(seed, part).play())
        .sum();
  }
}
