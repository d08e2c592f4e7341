package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreAdapter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotaTest {
  @Test
  void aNightThatWouldEndJustBelowTheQuotaIsRefusedUnlessItMayCompact() {
    assertThatThrownBy(() -> check(0, 8, false)).hasMessageContaining("quota", "compact = true");
    assertThat(check(0, 8, true)).isEmpty();
  }

  @Test
  void whatOthersHaveStoredCounts() {
    assertThat(check(0, 1, false)).isEmpty();
    assertThatThrownBy(() -> check(1600L << 20, 1, false)).hasMessageContaining("quota");
  }

  private static List<String> check(long usedBytes, int hours, boolean mayCompact) {
    StoreAdapter.Needs needs =
        new StoreAdapter.Needs(3000, 200, Duration.ofHours(hours), Duration.ofMinutes(1));
    return Quota.check(
        new Usage(usedBytes, Quota.DEFAULT_BYTES, false),
        needs,
        "ledgerwatch/",
        mayCompact ? Compaction.Right.GRANTED : Compaction.Right.NOT_ASKED);
  }
}
