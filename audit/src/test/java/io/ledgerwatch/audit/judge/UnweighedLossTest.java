package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** By their slots, both copies have lost exactly nine transfers, from version 181 on. */
class UnweighedLossTest {
  private static final List<String> ALL = List.of("a", "b");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final LossExhibit LOSS =
      new LossExhibit(
          null,
          new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 181, false),
          181,
          150,
          190,
          new Finding.Lost(9, 45, true),
          ALL.stream().map(copy -> new Exhibit.Slot(copy, true, null)).toList());

  @Test
  void itIsExactAndFirstOnceTheBalancesOfBothAreRead() {
    Finding loss = finding(SearchExtent.weighing(ALL, 9));
    assertThat(loss.lost()).isEqualTo(new Finding.Lost(9, 45, true));
    assertThat(loss.firstProven()).isTrue();
    assertThat(loss.goodThrough()).isEqualTo(180);
  }

  @Test
  void itIsNeitherIfOneIsUnreadOrWasReadBeforeTheLossGrew() {
    for (SearchExtent read :
        List.of(
            SearchExtent.NONE,
            SearchExtent.weighing(List.of("a"), 9),
            SearchExtent.weighing(ALL, 8))) {
      Finding loss = finding(read);
      assertThat(loss.lost()).isEqualTo(new Finding.Lost(9, 45, false));
      assertThat(loss.firstBadCommit()).isEqualTo(181);
      assertThat(loss.firstProven()).isFalse();
      assertThat(loss.goodThrough()).isZero();
      assertThat(loss.summary()).contains("at least 9", "Not all the balances");
    }
  }

  @Test
  void aVerifiedCommitIsNamedOnlyOnceItsMoneyIsSeenToBeGone() {
    Exhibit verified = LOSS.after(185);
    Finding unread = finding(verified, SearchExtent.NONE);
    assertThat(unread.firstBadCommit()).isNull();
    assertThat(unread.badAt()).isEqualTo(181);
    assertThat(finding(verified, SearchExtent.weighing(ALL, 9)).firstBadCommit()).isEqualTo(181);
  }

  @Test
  void whatAnOlderReleaseConcludedStands() {
    assertThat(finding(new SearchExtent(Map.of(), List.of(), 0L, null, List.of(), Map.of())))
        .isEqualTo(finding(SearchExtent.weighing(ALL, 9)));
  }

  private static Finding finding(SearchExtent read) {
    return finding(LOSS, read);
  }

  private static Finding finding(Exhibit loss, SearchExtent read) {
    Filing filing = new Filing(loss, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of());
    return Grouping.entries(JUDGE, List.of(filing), SearchExtent.through(ALL, 200).merge(read))
        .get(0)
        .finding();
  }
}
