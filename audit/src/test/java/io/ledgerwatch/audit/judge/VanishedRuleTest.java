package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.ruling;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.VanishedExhibit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The follower c was found wrong at version 200. The transfer at 50 is number 70 of its stream. */
class VanishedRuleTest {
  @Test
  void theTransferIsNamedOnlyIfItIsKnownToBeTheFirst() {
    assertThat(ruling(gone(Outcome.COMMITTED, true, 70, 50, 71)))
        .isEqualTo("MISSING_COMMIT [c] UNPROVEN 50 (0,50]");
    assertThat(ruling(gone(Outcome.COMMITTED, false, 70, 50, 71)))
        .isEqualTo("MISSING_COMMIT [c] UNPROVEN - (0,50]");
  }

  @Test
  void aFollowerThatHasNotGoneOnMayBeCatchingUp() {
    assertThat(ruling(gone(Outcome.COMMITTED, true, 70, 49, 71))).isEmpty();
  }

  @Test
  void itMustLackACommitThatAMemberHas() {
    assertThat(ruling(gone(Outcome.COMMITTED, true, 71, 50, 71))).isEmpty();
    assertThat(ruling(gone(Outcome.COMMITTED, true, 70, 50, 70))).isEmpty();
    assertThat(ruling(gone(Outcome.ABORTED, true, 70, 50, 71))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"c, 50, false", "c, 51, true", "b, 50, true"})
  void itYieldsToAWindowThatShowsAsEarlyASkipThere(String copy, long position, boolean stays) {
    Map.Entry<Anomaly, Filing> gone = Court.entry(gone(Outcome.COMMITTED, false, 70, 50, 71));
    Map.Entry<Anomaly, Filing> skip = Court.entry(Court.skip(copy, position));
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(skip, gone));

    VanishedRule.apply(all);

    assertThat(all).isEqualTo(stays ? List.of(skip, gone) : List.of(skip));
  }

  @Test
  void itYieldsToTheRollbackOfAMemberToo() {
    Map.Entry<Anomaly, Filing> gone = Court.entry(gone(Outcome.COMMITTED, true, 70, 50, 71));
    Map.Entry<Anomaly, Filing> rollback =
        Court.entry(
            new MemberRollback(
                "c",
                90,
                Court.transfer(Outcome.COMMITTED, 50),
                50,
                true,
                Map.of("a", 71L, "c", 70L),
                95,
                null,
                true,
                new Finding.Lost(1, 5, true),
                true,
                false));
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(rollback, gone));

    VanishedRule.apply(all);

    assertThat(all).containsExactly(rollback);
  }

  private static Exhibit gone(
      Outcome outcome, boolean isTheFirst, long reached, long passed, long witnessReached) {
    return new VanishedExhibit(
        "c",
        Court.transfer(outcome, 50),
        50,
        isTheFirst,
        200,
        reached,
        passed,
        "a",
        witnessReached);
  }
}
