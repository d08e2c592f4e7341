package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store went back to heartbeat 34. One node sees the two sides part only at 38. */
class TwoForksTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), List.of("a", "b"), false, true));

  @Test
  void theFullerCountBeginsAtTheEarlierFork() {
    Filing early = loss(new Heartbeat(34, 1, 250), 0);
    Filing late = loss(new Heartbeat(38, 2, 295), 87);

    List<Filing> merged = Filings.merge(JUDGE, List.of(early), List.of(late));

    assertThat(merged).isEqualTo(Filings.merge(JUDGE, List.of(late), List.of(early)));
    Anomaly loss = JUDGE.anomalies(merged.get(0).exhibit()).get(0);
    assertThat(loss.goodThrough()).isEqualTo(250);
    assertThat(loss.lost()).isEqualTo(new Finding.Lost(87, 87, false));
  }

  private static Filing loss(Heartbeat builtOn, long transfers) {
    LossExhibit.Fork fork = new LossExhibit.Fork(new Heartbeat(38, 3, 249), builtOn);
    Finding.Lost lost = new Finding.Lost(transfers, transfers, false);
    Exhibit loss = new LossExhibit(fork, null, 0, builtOn.floor(), 400, lost, List.of());
    return new Filing(loss, Check.HEARTBEAT, Instant.EPOCH, Instant.EPOCH, List.of());
  }
}
