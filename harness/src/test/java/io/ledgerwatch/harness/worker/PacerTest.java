package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import org.junit.jupiter.api.Test;

/** A node of a small bank with chains, which always owes thousands of commits. */
class PacerTest {
  private static final long SECOND = 1_000_000_000;

  private final Pacer pacer =
      new Pacer(Specs.of(new Bank(1, 100, 10_000, 0.9, 5), 12, 6000, 3, 1, 1), true, 0);
  private long now;

  PacerTest() {
    pacer.run(0, 2000, 1000 * SECOND);
  }

  @Test
  void roundsAreShortWhileLostRequestsBreakTheirChainsAndGrowBackAfterwards() {
    assertThat(round(10, 20)).isGreaterThan(3000);
    assertThat(round(30, 2)).isEqualTo(64);
    assertThat(round(120, 0)).isEqualTo(120);
    assertThat(round(240, 0)).isEqualTo(240);
  }

  @Test
  void aRoundThatLosesToAnotherNodeIsTriedAgainAtItsFullSize() {
    int lost = round(0, 0);
    assertThat(round(0, 0)).isEqualTo(lost);
  }

  /** Gives its size. */
  private int round(int won, int inDoubt) {
    now += 2 * SECOND;
    assertThat(pacer.nanosUntilDue(now)).isZero();
    int size = pacer.roundSize();
    pacer.started(now, size);
    pacer.finished(size, won, inDoubt, SECOND / 100, now);
    return size;
  }
}
