package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StepExhibit.Peer;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** At its own position 480, the copy c has a transfer from account 3 to 4 without its credit. */
class UnplacedStepTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  @Test
  void ifTheFirstMemberHasAGapThereNoneOfItsVersionsIsCalledWrong() {
    Finding torn = finding(Grain.POSITION, new Peer("b", new Change(300, 4, "100", "105")));
    assertThat(torn.firstBadCommit()).isEqualTo(480);
    assertThat(torn.goodThrough()).isEqualTo(107);
    assertThat(torn.badAt()).isEqualTo(Finding.UNBOUNDED);
  }

  @Test
  void aBalanceFromTheEndOfAnotherCopysWindowIsNotShownAsThatOfTheCommit() {
    Finding torn =
        finding(
            Grain.READS,
            new Peer("a", new Change(200, 4, "92", "100")),
            new Peer("b", new Change(300, 4, "100", "105")));
    assertThat(torn.accounts())
        .containsExactly(new Finding.Account(4, 105L, Map.of("b", "105", "c", "100")));
  }

  private static Finding finding(Grain grain, Peer... peers) {
    Judge judge =
        new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, grain != Grain.READS));
    Exhibit step =
        new StepExhibit(
            "c",
            grain,
            108,
            480,
            List.of(4L),
            List.of(
                new Change(480, 3, "100", "95"),
                new Change(480, Streams.slotKey(1, 0, 64), null, "0 3 4 5")),
            List.of(peers),
            List.of(new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 0, false)));
    Filing filing = new Filing(step, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of());
    return Grouping.entries(judge, List.of(filing), SearchExtent.through(ALL, 999))
        .get(0)
        .finding();
  }
}
