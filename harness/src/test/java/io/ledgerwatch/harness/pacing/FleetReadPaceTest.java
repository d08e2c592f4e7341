package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FleetReadPaceTest {
  @Test
  void oneSlowReaderOfAHundredLowersNothing() {
    CommitCurve commits = new CommitCurve(Duration.ofMinutes(1));
    ReadGauge pace = new ReadGauge(commits, 0);
    List<AreaReading> areas = new ArrayList<>(Collections.nCopies(100, late(0)));

    for (int second = 0; second < 10; second++) {
      long now = Duration.ofSeconds(second).toNanos();
      commits.add(now, 1_000_000L * second);
      areas.set(0, late(second));
      pace.see(now, new Reading(areas, 0, 0).lateSteps(), 0, true);

      assertThat(pace.allowed()).as("the load allowed").isInfinite();
    }
  }

  private static AreaReading late(long steps) {
    return new AreaReading("primary", List.of(), 0, 0, 0, 0, 0, 0, steps, 0, 0, 0, 0, null, 0);
  }
}
