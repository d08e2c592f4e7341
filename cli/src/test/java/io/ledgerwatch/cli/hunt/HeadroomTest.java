package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class HeadroomTest {
  private final Deque<Headroom.Start> running = new ArrayDeque<>();
  private double busySeconds;
  private long nanos;
  private final Headroom headroom = new Headroom(8, 32, () -> busySeconds, () -> nanos);

  @Test
  void runsAreAddedUntilTheCoresAreMostlyBusyAndNeverBeyondThat() throws InterruptedException {
    assertThat(play(1 / 21.0)).as("the most at once").isEqualTo(18);
    assertThat(headroom.allowed()).isEqualTo(18);
  }

  @Test
  void runsAreTakenAwayAgainWhenEachTakesMore() throws InterruptedException {
    play(1 / 21.0);
    play(1 / 12.0);
    assertThat(headroom.allowed()).isBetween(10, 11);
  }

  @Test
  void theNumberStaysWithinItsBounds() throws InterruptedException {
    assertThat(play(1 / 100.0)).isEqualTo(32);
    play(1);
    assertThat(headroom.allowed()).isEqualTo(8);
  }

  @Test
  void noRunIsAddedWhereTheLoadIsNotKnown() throws InterruptedException {
    assertThat(play(Double.NaN)).isEqualTo(8);
  }

  /** Ends 200 runs, each of which wants a share of the machine, and gives the most at once. */
  private int play(double share) throws InterruptedException {
    int most = 0;
    for (int ended = 0; ended < 200; ended++) {
      while (running.size() < headroom.allowed()) {
        running.add(headroom.enter());
      }
      most = Math.max(most, running.size());
      nanos += 1_000_000_000;
      busySeconds += Math.min(1, share * running.size());
      headroom.ran(running.remove());
      headroom.leave();
    }
    return most;
  }
}
