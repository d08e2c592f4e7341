package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A reader was shown a balance in window 7 that no commit wrote, and tells the leader late. */
class LateBalanceChangeTest {
  @Test
  void itIsSuspectedWhileItsWindowIsKept() {
    assertThat(suspicionsIfToldAt(50)).hasSize(1);
  }

  @Test
  @KnownIssue(
      value = "a balance whose history the leader has forgotten is dropped unjudged",
      failsWith = "Expected size: 1 but was: 0")
  void andBarsAPassAfterThat() {
    assertThat(suspicionsIfToldAt(400)).hasSize(1);
  }

  private static List<Suspicion> suspicionsIfToldAt(long verified) {
    ReadAudit audit = new ReadAudit(1, copy -> false);
    for (long window = 2; window <= verified; window++) {
      audit.marked(window, window - 1);
      audit.history("primary", heartbeat(window), Set.of());
      audit.judge(window);
    }
    audit.add(
        List.of(new BalanceChange("primary", 7, 100, 42, 0, heartbeat(4), heartbeat(7), null)));
    return audit.judge(verified).suspicions();
  }

  private static Heartbeat heartbeat(long ordinal) {
    return new Heartbeat(ordinal, ordinal, ordinal * 10);
  }
}
