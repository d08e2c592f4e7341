package io.ledgerwatch.audit.judge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A follower with positions of its own lacks one record of a transfer. */
class LostReceiptTest {
  private static final Bank BANK = new Bank(1, 50, 5_000, 0, 5);
  private static final List<String> COPIES = List.of("primary", "topic");

  @Test
  void withoutItsReceiptItIsOneTornCommitAtTheMembersVersion() {
    Finding finding = onlyFinding(2);
    assertThat(finding.summary()).endsWith("Its receipt is missing.");
    assertThat(finding.accounts()).as("both balances are right").isEmpty();
  }

  @Test
  void withoutALegItsReceiptIsNotCalledMissing() {
    Finding finding = onlyFinding(1);
    assertThat(finding.summary()).doesNotContain("receipt");
    assertThat(finding.accounts()).extracting(Finding.Account::account).containsExactly(27L);
  }

  @Test
  void aSlotThatIsMalformedOrLacksAFenceHasLostNoReceipt() {
    long slot = Streams.slotKey(Streams.id(0, 1), 2, 64);
    assertThat(remarks(slot, "2 2 27 3", List.of(new Exhibit.Change(2, slot, null, "junk"))))
        .containsExactly("");
    assertThat(remarks(slot, Receipt.fence(2, null).text(), List.of())).containsExactly("");
  }

  @Test
  void aLostHeartbeatIsAWholeCommit() {
    for (boolean markers : List.of(true, false)) {
      Anomaly anomaly = DropRule.anomalies(new DropsExhibit("topic", 0, 1, 40, 60, markers)).get(0);
      assertThat(anomaly.kind()).isEqualTo(markers ? Kind.MISSING_COMMIT : Kind.MISSING_LEG);
      assertThat(anomaly.remark().contains("heartbeats")).isEqualTo(markers);
    }
  }

  private static List<String> remarks(long slot, String onPrimary, List<Exhibit.Change> own) {
    StepExhibit.Peer peer =
        new StepExhibit.Peer("primary", new Exhibit.Change(200, slot, null, onPrimary));
    StepExhibit step =
        new StepExhibit(
            "topic",
            StepExhibit.Grain.POSITION,
            200,
            200,
            List.of(slot),
            own,
            List.of(peer),
            List.of());
    return StepRule.anomalies(BANK, step).stream().map(Anomaly::remark).toList();
  }

  private static Finding onlyFinding(int lostRow) {
    WindowSearch search =
        new WindowSearch(
            BANK,
            List.of(side("primary", 100, -1), side("topic", 1, lostRow)),
            0,
            List.of(),
            Set.of());
    List<Filing> filings =
        search
            .exhibits(
                List.of(new Transfer(Streams.id(0, 1), 2, 2, 27, 3, Outcome.COMMITTED, 0, false)),
                history(new Changes(0)))
            .stream()
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    Judge judge = new Judge(new Setting(BANK, COPIES, false, true));
    List<Finding> findings =
        Grouping.entries(judge, filings, SearchExtent.through(COPIES, 400)).stream()
            .map(entry -> entry.finding())
            .toList();
    assertThat(findings).extracting(Finding::id).containsExactly("missing-leg-200-topic");
    assertThat(findings.get(0).transfers()).extracting(Transfer::sequence).containsExactly(2L);
    return findings.get(0);
  }

  /** Three transfers, of which the second may lack a row. */
  private static WindowSearch.Side side(String copy, long spacing, int lostRow) {
    Changes changes = new Changes(9);
    for (long n = 1; n <= 3; n++) {
      Changes rows = new Changes(3);
      rows.add(n * spacing, n, Decimal.bytes(100), Decimal.bytes(97));
      rows.add(n * spacing, 25 + n, Decimal.bytes(100), Decimal.bytes(103));
      rows.add(
          n * spacing,
          Streams.slotKey(Streams.id(0, 1), n, 64),
          null,
          new Receipt(n, n, 25 + n, 3).text().getBytes(UTF_8));
      for (int row = 0; row < rows.size(); row++) {
        if (n != 2 || row != lostRow) {
          changes.add(rows, row);
        }
      }
    }
    boolean member = lostRow < 0;
    return new WindowSearch.Side(
        copy,
        history(changes),
        StepExhibit.Grain.POSITION,
        member,
        member,
        false,
        4 * spacing,
        List.of());
  }

  private static CapturedHistory history(Changes changes) {
    return new CapturedHistory(new Capture(List.of(), List.of(changes)));
  }
}
