package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogCountsTest {
  private final LogCounts counts = new LogCounts(new Counts(1000, 0, 0, 0));

  @Test
  void aNewLeadersCountsGrowWhileAGroupIsOutOfReachAndCountItOnceWhenItReturns() {
    assertThat(after(false, 0, Map.of())).isEqualTo(1000);
    assertThat(after(false, 400, Map.of(0, 400))).isEqualTo(1000);
    assertThat(after(false, 450, Map.of(0, 450))).isEqualTo(1050);
    assertThat(after(false, 800, Map.of(0, 450, 1, 350))).isEqualTo(1050);
    assertThat(after(false, 820, Map.of(0, 460, 1, 360))).isEqualTo(1070);
    assertThat(after(false, 1100, Map.of(0, 460, 1, 360, 2, 280))).isEqualTo(1100);
    assertThat(after(false, 1110, Map.of(0, 470))).isEqualTo(1110);
  }

  @Test
  void onlyAWholeLogLowersTheCounts() {
    assertThat(after(false, 400, Map.of(0, 400))).isEqualTo(1000);
    assertThat(after(true, 900, Map.of(0, 400, 1, 500))).isEqualTo(900);
    assertThat(after(false, 800, Map.of(0, 400))).isEqualTo(900);
  }

  @Test
  void aGroupThatIsReadPageByPageIsCountedOnce() {
    assertThat(after(false, 300, Map.of())).isEqualTo(1000);
    assertThat(after(false, 600, Map.of())).isEqualTo(1000);
    assertThat(after(false, 1020, Map.of())).isEqualTo(1020);
    assertThat(after(true, 1050, Map.of(0, 1050))).isEqualTo(1050);
  }

  private long after(boolean whole, long committed, Map<Integer, Integer> wholeGroups) {
    Map<Integer, Counts> groups = new HashMap<>();
    wholeGroups.forEach((group, its) -> groups.put(group, new Counts(its, 0, 0, 0)));
    Counts seen = new Counts(committed, 0, 0, 0);
    counts.take(
        new LogStatus(
            whole,
            seen,
            groups,
            0,
            0,
            0,
            Map.of(),
            List.of(),
            Set.of("log-1"),
            List.of(),
            List.of()));
    return counts.counts().committed();
  }
}
