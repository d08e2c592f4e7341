package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A right receipt in another row of its stream. */
class AstrayReceiptTest {
  private static final Bank BANK = new Bank(1, 8, 800, 0, 5);
  private static final int SLOTS = 64;
  private static final Transfer SENT = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 9, false);
  private static final long OWN = Streams.slotKey(1, 0, SLOTS);

  @Test
  void theJoinSuspectsIt() {
    assertThat(joined(OWN).suspects()).isEmpty();
    assertThat(joined(OWN + 1).suspects()).containsOnlyKeys(1L);
    assertThat(joined(OWN + SLOTS).suspects()).containsOnlyKeys(1L);
  }

  @Test
  void theJudgeNamesItsCommit() {
    assertThat(judged(OWN)).isEmpty();
    assertThat(judged(OWN + SLOTS))
        .singleElement()
        .returns(Kind.MISPLACED_LEG, Anomaly::kind)
        .returns(9L, Anomaly::commit);
  }

  private static Join joined(long key) {
    long hashKey = Hash.key(BANK.seed());
    Changes history = new Changes(1);
    history.add(9, key, null, SENT.receipt().text().getBytes(StandardCharsets.US_ASCII));
    Capture capture = new Capture(List.of(), List.of(history));
    Join join = new Join(BANK, 64, 0, Join.State.opening(0));
    IntentLogReader.Outcomes logged =
        new IntentLogReader.Outcomes(
            1,
            0,
            1,
            false,
            new byte[] {IntentLogReader.Outcomes.ACKNOWLEDGED},
            new long[] {9},
            new int[] {SENT.receipt().digest(hashKey)});
    join.take(new IntentLogReader.Page(true, List.of(logged)), 1, 1);
    join.show(1, 1, List.of(Receipts.of(capture, hashKey, SLOTS, stream -> true)), true);
    return join;
  }

  private static List<Anomaly> judged(long key) {
    PlacementExhibit.Write write =
        new PlacementExhibit.Write(9, 9, new Exhibit.Change(9, key, null, SENT.receipt().text()));
    PlacementExhibit.Shown shown =
        new PlacementExhibit.Shown("a", true, 10, List.of(write), List.of());
    return new Judge(new Setting(BANK, List.of("a"), false, true, List.of(), SLOTS, List.of()))
        .anomalies(new PlacementExhibit(TransferId.of(SENT), SENT, List.of(shown)));
  }
}
