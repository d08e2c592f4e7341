package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.harness.sim.Specs;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** A quarter of the attempts abort. */
class PacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final IntToLongFunction QUEUE = size -> size * MILLISECOND / 20;

  @Test
  void roundsStaySmallWhereLargerOnesOnlyQueue() {
    assertThat(settledRound(false, QUEUE)).isLessThan(400);
  }

  @Test
  void theyGrowWhereTheStoreIsFarAwayOrTakesThemWhole() {
    assertThat(settledRound(false, size -> 200 * MILLISECOND)).isGreaterThan(4000);
    assertThat(settledRound(true, QUEUE)).isGreaterThan(4000);
  }

  private static int settledRound(boolean chains, IntToLongFunction storeNanos) {
    Pacer pacer =
        new Pacer(Specs.of(new Bank(1, 100_000, 1_000_000, 0, 5), 2, 0, 2, 1, 3), chains, 0);
    pacer.run(0, 0, MILLISECOND);
    for (int round = 0; round < 200; round++) {
      int size = pacer.roundSize();
      pacer.started(0, size);
      pacer.finished(size, size * 3 / 4, 0, storeNanos.applyAsLong(size), 0);
    }
    return pacer.roundSize();
  }
}
