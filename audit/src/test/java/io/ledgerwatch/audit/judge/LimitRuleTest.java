package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.LimitExhibit;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitRuleTest {
  private static final Bank BANK =
      new Bank(1, 1000, 100_000, 0, 5, Terms.PLAIN.with(new Mix(2, 1, 0.5, true)));
  private static final List<String> COPIES = List.of("primary", "replica-1");
  private static final Judge JUDGE = new Judge(new Setting(BANK, COPIES, false, true));
  private static final long A = 1000;
  private static final long B = 1001;

  private static Transfer place(long hold, long version) {
    return new Transfer(1, version, 7, hold, 3, Outcome.COMMITTED, version, false);
  }

  private static Transfer end(long hold, long version) {
    return new Transfer(2, version, hold, 7, 3, Outcome.COMMITTED, version, false);
  }

  private static List<Anomaly> judged(boolean exact, List<Long> existing, Transfer... operations) {
    return JUDGE.anomalies(new LimitExhibit(COPIES, existing, List.of(operations), exact, 5, 50));
  }

  @Test
  void theSecondPlacingIsNamedWithThePlacingThatItMissed() {
    Anomaly broken =
        judged(true, List.of(A), end(A, 10), place(B, 11), place(A, 12), end(B, 13), place(B, 14))
            .get(0);

    assertThat(broken.kind()).isEqualTo(Kind.BROKEN_LIMIT);
    assertThat(broken.commit()).isEqualTo(12);
    assertThat(broken.copies()).isEqualTo(COPIES);
    assertThat(broken.transfers()).containsExactly(place(A, 12), place(B, 11));
  }

  @Test
  void aHoldThatWasPlacedBeforeTheStretchCounts() {
    assertThat(judged(true, List.of(A), place(B, 10)).get(0).commit()).isEqualTo(10);
  }

  @Test
  void holdsThatTakeTurnsBreakNoLimitAlsoAtOnePosition() {
    assertThat(judged(true, List.of(), place(A, 10), end(A, 11), place(B, 12))).isEmpty();
    assertThat(judged(true, List.of(A), place(B, 10), end(A, 10))).isEmpty();
  }

  @Test
  void holdsThatShareNoLimitMayBothExist() {
    assertThat(judged(true, List.of(), place(B, 10), place(B + 1, 11))).isEmpty();
    assertThat(
            judged(
                true,
                List.of(),
                place(A + HoldPool.CONTESTED, 10),
                place(B + HoldPool.CONTESTED, 11)))
        .isEmpty();
    assertThat(judged(true, List.of(), place(A, 10), place(B, 11), place(B + 1, 12))).isEmpty();
  }

  @Test
  void aMemberWithPositionsOfItsOwnGivesOnlyBounds() {
    Anomaly broken = judged(false, List.of(), place(A, 10), place(B, 11)).get(0);

    assertThat(broken.commit()).isNull();
    assertThat(List.of(broken.goodThrough(), broken.badAt())).containsExactly(5L, 50L);
  }
}
