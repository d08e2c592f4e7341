package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.time.RunTime;
import org.junit.jupiter.api.Test;

class LoadTimerTest {
  private final Close run = new Close();
  private final RunTime time = new RunTime(run.term()::nanoTime);

  private LoadTimer newLeadersTimer() {
    return new LoadTimer(
        run.spec, run.keeper, time, new Blackout(1), new LateFaults(run.term(), run.keeper));
  }

  @Test
  void aPauseForLeadersThatKeepDyingIsListedThoughNoneOfThemHearsTheWorkersOut() {
    newLeadersTimer().start();
    run.run(10);

    newLeadersTimer()
        .tick(50, new HeardWorkers(run.term(), () -> 0), SettlingIn.NOT_CAUGHT_UP, true);

    assertThat(run.keeper.facts().clock().pauses())
        .singleElement()
        .matches(pause -> pause.ongoing() && pause.reason().equals(SettlingIn.NOT_CAUGHT_UP));
  }
}
