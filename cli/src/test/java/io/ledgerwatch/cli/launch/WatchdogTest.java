package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.plan.PlanFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  private final Watchdog watchdog =
      new Watchdog(PlanFile.quick().set("pass.max_pause=5s").plan(), Duration.ZERO, false, 0);

  private void see(long second, RunState.Phase phase, boolean reachesStore) {
    watchdog.saw(States.of(phase, reachesStore), TimeUnit.SECONDS.toNanos(second));
  }

  private Optional<ReasonCode> at(long second) {
    return watchdog.exhausted(TimeUnit.SECONDS.toNanos(second)).map(Reason::code);
  }

  @Test
  void aPauseThatNoLeaderJudgesEndsTheRun() {
    see(10, States.loading(1000, 1000, 50, List.of()));
    see(16, States.loading(7000, 2000, 60, List.of(pause(900, 6100))));
    assertThat(at(19)).isPresent();
    see(19, States.loading(10_000, 2000, 60, List.of(pause(8000, 2000))));
    assertThat(at(19)).as("a commit lies between that pause and this").isEmpty();
  }

  private void see(long second, RunState state) {
    watchdog.saw(state, TimeUnit.SECONDS.toNanos(second));
  }

  private static RunState.Pause pause(long atMillis, long millis) {
    return new RunState.Pause(atMillis, millis, new Reason(ReasonCode.LOAD_LOST, ""), true);
  }

  @Test
  void nodesGetTimeToStartButNotForEver() {
    assertThat(at(60)).isEmpty();
    assertThat(at(70)).contains(ReasonCode.NO_LEADER);
  }

  @Test
  void aLeaderThatIsCutOffFromTheStoreDoesNotKeepTheRunAlive() {
    see(10, RunState.Phase.LOAD, true);
    see(15, RunState.Phase.LOAD, false);
    assertThat(at(15)).isEmpty();
    assertThat(at(20)).contains(ReasonCode.NO_LEADER);
  }

  @Test
  void aLeaderThatKeepsTryingShowsThatItIsTheStoreThatIsGone() {
    for (long second = 10; second <= 19; second++) {
      RunState state = States.of(RunState.Phase.LOAD, second == 10, second * 1000);
      watchdog.saw(state, TimeUnit.SECONDS.toNanos(second));
    }
    Reason reason = watchdog.exhausted(TimeUnit.SECONDS.toNanos(19)).orElseThrow();
    assertThat(reason.code()).isEqualTo(ReasonCode.STORE_UNAVAILABLE);
    assertThat(reason.text())
        .contains("version 1400", "1,200 transfers", "or the network is very slow");
  }

  @Test
  void answersThatNoLeaderBringsUpToDateSayNothingOfTheStore() {
    for (long second = 10; second <= 19; second++) {
      RunState state = States.of(RunState.Phase.LOAD, second == 10, Math.min(second, 12) * 1000);
      watchdog.saw(state, TimeUnit.SECONDS.toNanos(second));
    }
    assertThat(at(19)).contains(ReasonCode.NO_LEADER);
  }

  @Test
  void aMomentWithALeaderDoesNotEndAPause() {
    see(10, RunState.Phase.LOAD, true);
    see(15, RunState.Phase.LOAD, true);
    assertThat(at(17)).isEmpty();
    assertThat(at(19)).isPresent();
  }

  @Test
  void anOpeningThatNeverCompletesEndsTheRun() {
    see(1, RunState.Phase.OPENING, true);
    see(700, RunState.Phase.OPENING, true);
    assertThat(at(700)).contains(ReasonCode.STALLED);
  }
}
