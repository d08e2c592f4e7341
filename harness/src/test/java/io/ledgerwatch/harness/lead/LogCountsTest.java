package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.harness.log.LedgerKeeper.LogStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogCountsTest {
  private final LogCounts counts = new LogCounts(new Counts(1000, 0, 0, 0));

  @Test
  void aNewLeadersCountsGrowWhileAGroupIsOutOfReachAndCountItOnceWhenItReturns() {
    assertThat(after(false, 0)).isEqualTo(1000);
    assertThat(after(false, 400, "log-1")).isEqualTo(1000);
    assertThat(after(false, 450, "log-1")).isEqualTo(1050);
    assertThat(after(false, 800, "log-1", "log-4")).isEqualTo(1050);
    assertThat(after(false, 820, "log-1", "log-4")).isEqualTo(1070);
    assertThat(after(false, 1100, "log-1", "log-4", "log-7")).isEqualTo(1100);
    assertThat(after(false, 1110, "log-1")).isEqualTo(1110);
  }

  @Test
  void onlyAWholeLogLowersThem() {
    assertThat(after(false, 400, "log-1")).isEqualTo(1000);
    assertThat(after(true, 900, "log-1")).isEqualTo(900);
    assertThat(after(false, 800, "log-1")).isEqualTo(900);
  }

  private long after(boolean whole, long committed, String... answered) {
    Counts seen = new Counts(committed, 0, 0, 0);
    counts.take(
        new LogStatus(
            whole, seen, 0, 0, 0, Map.of(), List.of(), Set.of(answered), List.of(), List.of()));
    return counts.counts().committed();
  }
}
