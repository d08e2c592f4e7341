package io.ledgerwatch.cli.launch;

import static io.ledgerwatch.harness.RunSpec.FLEET_START_UP;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.StallLimit;
import io.ledgerwatch.report.Words;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run that the harness cannot end, because it has no leader that reaches the store, or none
 * that stays for long enough to judge a pause.
 */
final class Watchdog {
  /** Lets a leader that does reach the store be the one to say that a pause was too long. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private static final Duration START_UP = Duration.ofSeconds(60);

  private final Duration silenceUnderLoad;
  private final Duration recent;
  private final Duration stallLimit;
  private Duration silenceLimit;
  private long workingAtNanos;
  private long movedAtNanos;
  private @Nullable RunState worked;
  private List<Object> position = List.of();

  /** The last answer in which the run's clock had moved. Only a leader moves it. */
  private @Nullable RunState led;

  private long ledAtNanos;

  /**
   * Starts the clock.
   *
   * @param pollPeriod how often this host asks
   * @param loadBegan whether this host saw load before it crashed
   */
  Watchdog(Plan plan, Duration pollPeriod, boolean loadBegan, long nowNanos) {
    Duration maxPause = plan.pass().maxPause();
    recent = recent(pollPeriod);
    silenceUnderLoad = maxPause.plus(recent);
    silenceLimit = maxPause.plus(plan.fleet() == null || loadBegan ? START_UP : FLEET_START_UP);
    stallLimit = StallLimit.of(plan);
    workingAtNanos = nowNanos;
    movedAtNanos = nowNanos;
  }

  /** How long a host that asks so often may go without news of a working leader. */
  private static Duration recent(Duration pollPeriod) {
    return GRACE.plus(pollPeriod.multipliedBy(2));
  }

  void saw(RunState state, long nowNanos) {
    boolean stands =
        state.phase() == RunState.Phase.LOAD
            && worked != null
            && worked.phase() == RunState.Phase.LOAD
            && (state.elapsedMillis() <= worked.elapsedMillis() || isInOnePause(worked, state));
    if (state.reachesStore() && !stands) {
      worked = state;
      workingAtNanos = nowNanos;
      if (state.loadStartedAt() != null) {
        silenceLimit = silenceUnderLoad;
      }
    }
    if (state.elapsedMillis() > (led == null ? 0 : led.elapsedMillis())) {
      led = state;
      ledAtNanos = nowNanos;
    }
    List<Object> reached = List.of(state.phase(), state.loadMillis(), state.verifiedTransfers());
    if (!reached.equals(position)) {
      position = reached;
      movedAtNanos = nowNanos;
    }
  }

  private static boolean isInOnePause(RunState before, RunState now) {
    return now.pauses().stream()
        .anyMatch(pause -> pause.ongoing() && pause.atMillis() <= before.elapsedMillis());
  }

  /** Why the run must end now, if it must. */
  Optional<Reason> exhausted(long nowNanos) {
    if (nowNanos - workingAtNanos > silenceLimit.toNanos()) {
      return Optional.of(silence(nowNanos));
    }
    return nowNanos - movedAtNanos > stallLimit.toNanos()
        ? Optional.of(
            new Reason(
                ReasonCode.STALLED,
                "The run has made no progress for " + Words.span(stallLimit.toMillis()) + "."))
        : Optional.empty();
  }

  private Reason silence(long nowNanos) {
    String span = Words.span(silenceLimit.toMillis());
    if (led == null || nowNanos - ledAtNanos > recent.toNanos()) {
      return new Reason(
          ReasonCode.NO_LEADER,
          "For %s no auditor that reaches the store has answered: the store, or the harness, is down or cut off."
              .formatted(span));
    }
    if (led.reachesStore() && !led.pauses().isEmpty()) {
      Reason pause = led.pauses().get(led.pauses().size() - 1).reason();
      return new Reason(pause.code(), "Load was paused for %s. %s".formatted(span, pause.text()));
    }
    return new Reason(
        ReasonCode.STORE_UNAVAILABLE,
        String.format(
            Locale.ROOT,
            "For %s the store has committed nothing in time for any auditor, though %s is up and trying:"
                + " it is down, or it or the network is very slow."
                + " Every check had passed through version %d, with %,d transfers verified.",
            span,
            led.leader(),
            led.verifiedThrough().values().stream().min(Long::compare).orElse(0L),
            led.verifiedTransfers()));
  }
}
