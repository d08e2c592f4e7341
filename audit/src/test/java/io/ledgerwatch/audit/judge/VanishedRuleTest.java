package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.ruling;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import org.junit.jupiter.api.Test;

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

  private static Exhibit gone(
      Outcome outcome, boolean isTheFirst, long reached, long passed, long witnessReached) {
    return new Exhibit.Vanished(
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
