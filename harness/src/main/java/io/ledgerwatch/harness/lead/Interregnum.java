package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.RunClock;
import java.util.List;
import java.util.Optional;

/**
 * The time under load before a new leader has heard the workers. They may have run on under their
 * lease, or stood still, and only they can say which.
 */
final class Interregnum {
  private static final long HEARING_MILLIS = 2000;
  private static final Reason UNLED =
      new Reason(ReasonCode.LOAD_LOST, "No auditor led, and no worker ran.");

  private final RunSpec spec;
  private final HeardWorkers workers;

  /** The age that the clock should have. A rival's clock may turn up that has a part of it. */
  private long ageMillis;

  private long ledMillis;

  Interregnum(RunSpec spec, HeardWorkers workers, long ageMillis) {
    this.spec = spec;
    this.workers = workers;
    this.ageMillis = ageMillis;
  }

  /** Lets time pass, and gives the clock with all of it once the workers have spoken. */
  Optional<RunClock> end(RunClock clock, long millis) {
    ageMillis += millis;
    ledMillis += millis;
    long gap = Math.max(0, ageMillis - clock.ageMillis());
    if (clock.paused()) {
      return Optional.of(clock.paused(gap, 0, UNLED));
    }
    List<Long> each = workers.standstills().map(one -> one.within(gap)).toList();
    long stood = each.stream().min(Long::compare).orElse(gap);
    if (each.size() < spec.workerNodes().size()
        && ledMillis < HEARING_MILLIS
        && !each.contains(0L)) {
      return Optional.empty();
    }
    long duration = spec.duration().toMillis();
    RunClock loaded = clock.loaded(gap - stood, duration);
    return Optional.of(
        stood == 0 || loaded.loadMillis() == duration
            ? loaded.loaded(stood, duration)
            : loaded.paused(stood, 0, UNLED));
  }
}
