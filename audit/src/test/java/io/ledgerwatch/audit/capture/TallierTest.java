package io.ledgerwatch.audit.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.workload.Bank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TallierTest {
  private static final Bank BANK = new Bank(7, 3, 301, 0, 5);
  private static final long SLOT = Streams.slotKey(Streams.id(1, 1), 0, 64);
  private static final Tally OPENING = Tallier.opening(BANK, BANK.keys()).rows();

  @Test
  void openingGivesTheRemainderToTheLowestAccounts() {
    assertThat(snapshot("101", "100", "100").rows()).isEqualTo(OPENING);
    assertThat(snapshot("100", "100", "101").rows()).isNotEqualTo(OPENING);
  }

  @Test
  void snapshotPlusHistoryIsTheNextSnapshot() {
    PieceTally history = history(transfer(5, "97", "104"));

    assertThat(history.commitsMatchReceipts()).isTrue();
    assertThat(OPENING.plus(history.rows())).isEqualTo(snapshot("97", "104", "100").rows());
  }

  @Test
  void errorsThatCancelInTheSumStillFailTheCommitCheck() {
    PieceTally both = history(transfer(5, "98", "104")).plus(history(transfer(6, "96", "104")));

    assertThat(both.rows().sum()).isZero();
    assertThat(both.commitsMatchReceipts()).isFalse();
  }

  @Test
  void sameChangesAtAnotherVersionDoNotAgree() {
    PieceTally early = history(transfer(5, "97", "104"));
    PieceTally late = history(transfer(6, "97", "104"));

    assertThat(late.transfers()).isEqualTo(early.transfers());
    assertThat(late.placed()).isNotEqualTo(early.placed());
  }

  @Test
  void theQuickFingerprintOfTransfersIsTheTallysAndLeavesFencesOut() {
    Changes page = transfer(5, "97", "104");
    long alone = Tallier.transfersFingerprint(BANK, page);
    page.add(6, SLOT + 1, null, bytes("1 0 0 0"));
    assertThat(Tallier.transfersFingerprint(BANK, page)).isEqualTo(alone);
    page.add(7, SLOT + 2, null, bytes("2 0 1 10"));

    assertThat(Tallier.transfersFingerprint(BANK, page))
        .isEqualTo(history(page).transfers().fingerprint())
        .isNotEqualTo(alone);
  }

  @Test
  void rewriteOfTheSameBalanceNeedsReceiptToo() {
    Changes edit = new Changes(1);
    edit.add(5, 2, bytes("100"), bytes("100"));

    assertThat(history(edit).commitsMatchReceipts()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "0100", "1e2", "100 ", "99999999999999999999"})
  void rowThatIsNoBalanceIsMalformed(String text) {
    assertThat(snapshot("101", "100", text).malformed()).isEqualTo(1);
  }

  @Test
  void extraRowBreaksTheTotalEvenWithNoMoneyInIt() {
    assertThat(snapshot("101", "100", "100").conserves(BANK)).isTrue();
    assertThat(snapshot("101", "100", "100", "0").conserves(BANK)).isFalse();
  }

  @Test
  void balanceAboveTheTotalBreaksIt() {
    assertThat(snapshot("101", "100", "302").conserves(BANK)).isFalse();
  }

  @Test
  void commitsThatShareAPositionAreCheckedByTheirNetChange() {
    Changes step = new Changes(4);
    step.add(5, 0, bytes("101"), bytes("94"));
    step.add(5, 1, bytes("100"), bytes("107"));
    step.add(5, SLOT, null, bytes("0 0 1 4"));
    step.add(5, SLOT + 1, null, bytes("1 0 1 3"));
    assertThat(history(step).commitsMatchReceipts()).isTrue();
  }

  /** A transfer of 4 from account 0 to account 1, which leaves them with these balances. */
  private static Changes transfer(long version, String debited, String credited) {
    Changes changes = new Changes(3);
    changes.add(version, 0, bytes("101"), bytes(debited));
    changes.add(version, 1, bytes("100"), bytes(credited));
    changes.add(version, SLOT, null, bytes("0 0 1 4"));
    return changes;
  }

  private static PieceTally history(Changes changes) {
    Tallier tallier = new Tallier(BANK);
    tallier.add(changes);
    return tallier.result();
  }

  private static PieceTally snapshot(String... balances) {
    Rows rows = new Rows(1, balances.length);
    for (String balance : balances) {
      rows.add(rows.size(), bytes(balance));
    }
    Tallier tallier = new Tallier(BANK);
    tallier.add(rows);
    return tallier.result();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
