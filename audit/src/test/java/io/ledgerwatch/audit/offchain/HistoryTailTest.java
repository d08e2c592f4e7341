package io.ledgerwatch.audit.offchain;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The last commit of a copy that has halted pays 5 from account 3 to 4, and lists no debit. */
class HistoryTailTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), List.of("a", "b"), false, true));
  private static final HistoryTail TAIL =
      new HistoryTail(
          List.of(
              new Change(51, 4, "100", "105"),
              new Change(51, Streams.slotKey(1, 0, 64), null, "0 3 4 5")));

  @Test
  void theLegIsMissingIfItsAccountIsWrongNow() {
    List<CopyStateMismatch.Balance> wrong =
        List.of(new CopyStateMismatch.Balance(3, "100", -5, "100"));
    assertThat(TAIL.wrongSteps(JUDGE, "b", own -> own, wrong))
        .extracting(StepExhibit::commit)
        .containsExactly(51L);
  }

  @Test
  void otherwiseTheRowHadThatBalanceAlready() {
    List<CopyStateMismatch.Balance> wrong =
        List.of(new CopyStateMismatch.Balance(9, "100", 0, "70"));
    assertThat(TAIL.wrongSteps(JUDGE, "b", own -> own, wrong)).isEmpty();
  }

  @Test
  void aMarkerThatAnotherMemberListsTooBeginsNoBranch() {
    long key = Heartbeat.KEY + 1;
    Exhibit.Change shared = new Exhibit.Change(18, key, null, "1");
    Exhibit.Change own = new Exhibit.Change(20, key, "1", "2");
    HistoryTail tail =
        new HistoryTail(List.of(shared, own)).withoutMarkersOf(new HistoryTail(List.of(shared)));

    assertThat(tail.afterItsHeartbeats(Set.of(key), 0)).contains(own);
  }
}
