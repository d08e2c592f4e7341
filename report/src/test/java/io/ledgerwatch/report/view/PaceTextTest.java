package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PaceTextTest {
  @Test
  void theBankIsNamedOnlyIfManyAbortAndTheStoreSetThePace() {
    assertThat(text(Pace.Setter.STORE, 78))
        .contains("78% of the attempts", "bank.accounts", "load.skew");
    assertThat(text(Pace.Setter.STORE, 22)).isEqualTo("set by the store");
    assertThat(text(Pace.Setter.PLAN, 78)).isEqualTo("set by the plan");
  }

  private static String text(Pace.Setter setter, int abortedPercent) {
    Pace pace = new Pace(setter, 500, 500, 0, "", 0, Map.of(), 0, 0, abortedPercent);
    return PaceText.of(pace).orElseThrow();
  }
}
