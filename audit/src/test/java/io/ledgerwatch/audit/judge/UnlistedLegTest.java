package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** At version 51, a takes account 3 from 100 to 95. The history of b has only the other leg. */
class UnlistedLegTest {
  private static final List<String> ALL = List.of("a", "b");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final SearchExtent READ = SearchExtent.through(ALL, 60);
  private static final SearchExtent B_IS_AWAY =
      new SearchExtent(Map.of("a", 60L, "b", 40L), List.of(), 60L);
  private static final StepExhibit STEP =
      new StepExhibit(
          "b",
          StepExhibit.Grain.POSITION,
          51,
          51,
          List.of(3L),
          List.of(
              new Change(51, 4, "100", "105"),
              new Change(51, Streams.slotKey(1, 0, 64), null, "0 3 4 5")),
          List.of(new StepExhibit.Peer("a", new Change(51, 3, "100", "95"))),
          List.of());

  @Test
  void theLegIsMissingIfTheRowStillHasItsOldBalance() {
    Finding entry = finding(holding("100"), READ);
    assertThat(entry.firstBadCommit()).isEqualTo(51);
    assertThat(entry.firstProven()).isTrue();
    assertThat(entry.accounts())
        .containsExactly(new Finding.Account(3, 95L, Map.of("a", "95", "b", "100")));
  }

  @Test
  void aRowThatHadTheNewBalanceAlreadyWasWrongBefore() {
    assertThat(finding(holding("95"), READ).firstProven()).isFalse();
    Finding entry = finding(holding("95"), B_IS_AWAY);
    assertThat(entry.firstBadCommit()).isNull();
    assertThat(entry.summary()).contains("The copies differed before that commit");
    assertThat(entry.accounts().get(0).actual()).containsEntry("b", "95");
  }

  @Test
  void aRowThatCouldNotBeReadIsGivenNoBalanceAndNamesNoCommit() {
    Finding entry = finding(STEP.holding(List.of()), B_IS_AWAY);
    assertThat(entry.firstBadCommit()).isNull();
    assertThat(entry.goodThrough()).isEqualTo(40);
    assertThat(entry.summary()).contains("at version 51", "That commit is the suspect");
    assertThat(entry.accounts().get(0).actual()).containsOnlyKeys("a");
  }

  @Test
  void anUnreadRowIsAnEffectOnlyOfAnEarlierFaultInThatAccount() {
    assertThat(entriesAfterAnEditOf(3)).isEqualTo(1);
    assertThat(entriesAfterAnEditOf(9)).isEqualTo(2);
  }

  private static int entriesAfterAnEditOf(long account) {
    Exhibit edit =
        new StepExhibit(
            "b",
            StepExhibit.Grain.POSITION,
            45,
            45,
            List.of(account),
            List.of(new Change(45, account, "100", "95")),
            List.of(),
            List.of());
    List<Filing> filings =
        Stream.of(edit, STEP.holding(List.of()))
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, READ).size();
  }

  private static Exhibit holding(String balance) {
    return STEP.holding(List.of(new Change(51, 3, balance, balance)));
  }

  private static Finding finding(Exhibit exhibit, SearchExtent extent) {
    Filing filing = new Filing(exhibit, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of());
    return Grouping.entries(JUDGE, List.of(filing), extent).get(0).finding();
  }
}
