package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostAmountTest {
  @Test
  void aFeeIsMoneyThatWasMoved() {
    Transfer paid = new Transfer(1, 0, 0, 1, 5, Outcome.COMMITTED, 9, false, 2, 3, 0, List.of());

    assertThat(LostAmounts.of(Collections.nCopies(2, paid).stream())).isEqualTo(16);
  }

  @Test
  void anAmountThatIsTooLargeIsALowerBoundAndItsFirstCommitIsStillKnown() {
    Transfer first = new Transfer(1, 0, 0, 1, 1L << 60, Outcome.COMMITTED, 9, false);
    long amount = LostAmounts.of(Collections.nCopies(20, first).stream());
    Exhibit loss =
        new LossExhibit(
            null,
            first,
            9,
            5,
            40,
            new Finding.Lost(20, amount, true),
            List.of(new Exhibit.Slot("a", true, null)));
    Setting setting = new Setting(new Bank(1, 3, 1L << 62, 0, 1L << 60), List.of("a"), false, true);

    assertThat(new Judge(setting).anomalies(loss))
        .singleElement()
        .returns(new Finding.Lost(20, Long.MAX_VALUE, false), Anomaly::lost)
        .returns(Anomaly.Blame.OWN, Anomaly::blame);
  }
}
