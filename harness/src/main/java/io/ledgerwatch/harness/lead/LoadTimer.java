package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Stoppages;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.PauseFinder;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Unsettled;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Moves a leader's clock on by the workers' word, and holds its pauses against the plan. */
final class LoadTimer {
  /** A new leader has not heard the workers yet. */
  private static final long HEARING_MILLIS = 2000;

  private static final long ASLEEP_MILLIS = 1000;

  /** The order to stop may take this long, as the order to start did. */
  private static final long STOPPING_MILLIS = 500;

  /** How long one that has the time only from a disk waits for a launcher to tell it. */
  private static final long ASKING_MILLIS = 3000;

  /**
   * A leader that was cut off sees a pause while another may have led the load. After this long
   * with the store and a worker in reach again, it has heard of that.
   */
  private static final long HEARS_RIVAL_MILLIS = 3000;

  /** Short pauses with next to no load between them would never end a run. */
  private static final int MOST_STRETCH = 10;

  private static final Reason UNLED =
      new Reason(ReasonCode.LOAD_LOST, "No auditor led, and no worker ran.");

  private final RunSpec spec;
  private final FactKeeper keeper;
  private final RunTime time;
  private final Blackout blackout;
  private final PauseFinder finder;
  private final LateFaults faults;
  private long ledMillis;
  private long informedMillis;

  /** The run's time from which the load, less the pauses found so far, has been long enough. */
  private long fullSinceMillis = Long.MAX_VALUE;

  LoadTimer(RunSpec spec, FactKeeper keeper, RunTime time, Blackout blackout, LateFaults faults) {
    this.blackout = blackout;
    this.faults = faults;
    this.spec = spec;
    this.keeper = keeper;
    this.time = time;
    finder = new PauseFinder(spec);
  }

  /**
   * Whether the load has lasted long enough, and transfers committed to its end. Load does not end
   * inside an outage, as nothing would measure the rest of that.
   */
  boolean isOver() {
    RunClock clock = keeper.facts().clock();
    return clock.loadMillis() >= dueMillis()
        && finder.committedUntil(fullSinceMillis, clock.told(Effort.NONE).effort());
  }

  /** The time under load after which the run closes, as far as is known now. */
  private long dueMillis() {
    long more = Math.max(timeToRead().toMillis(), timeToExercise().toMillis());
    return faults.needLoad() ? Long.MAX_VALUE : spec.duration().toMillis() + more;
  }

  /**
   * For how long the load may go on, until every ingredient has worked and enough has committed.
   */
  private Duration timeToExercise() {
    Facts facts = keeper.facts();
    return facts.part(Exercise.NONE).shortfall(facts.part(Witnesses.NONE).committed()).isEmpty()
        ? Duration.ZERO
        : spec.maxPause();
  }

  /** For how long the load may go on, to make up reads. Readers' delays add up over a long run. */
  private Duration timeToRead() {
    if (keeper.facts().part(Reading.NONE).tooFewAnswers().isPresent()) {
      return spec.maxPause();
    }
    return unread().isPresent() ? spec.maxPause().plus(spec.duration()) : Duration.ZERO;
  }

  /** Rules out a pass if the load is about to end, and reads that need it are still owed. */
  void requireReading() {
    if (keeper.facts().phase() == Phase.LOAD && keeper.facts().clean()) {
      unread().ifPresent(keeper::ruleOutPass);
    }
  }

  private Optional<Reason> unread() {
    return keeper.facts().part(Reading.NONE).shortfall();
  }

  void start() {
    keeper.learn(Facts.of(Phase.LOAD, keeper.facts().clock().started(keeper.now())));
    time.hear(0);
    time.confirm();
  }

  /** Commits that were dated by a stale time would hide for how long the harness was dead. */
  boolean knowsTheTime() {
    return !time.mayBeStale() || ledMillis > ASKING_MILLIS;
  }

  /** The clock, brought up to the present. */
  RunClock clock() {
    RunClock clock = keeper.facts().clock();
    if (clock.loadStartedAt() == null) {
      return clock;
    }
    time.hear(clock.time());
    long best = time.best();
    long dead = Math.max(0, best - time.now());
    time.hear(best);
    return clock.at(best, dead);
  }

  /**
   * Lets time pass in the phase of load.
   *
   * @param hindrance why no load is ordered, or null
   * @param reachesStore a node that does not cannot tell whether the run stands still
   */
  void tick(long millis, HeardWorkers workers, @Nullable Reason hindrance, boolean reachesStore) {
    // A leader that has stood still knows no more than a new one.
    ledMillis = millis > ASLEEP_MILLIS ? 0 : ledMillis + millis;
    informedMillis =
        reachesStore && workers.up() > 0 ? Math.min(informedMillis + millis, ledMillis) : 0;
    Effort told = workers.takeEffort();
    time.hear(told.end());
    RunClock clock = clock();
    Unsettled recent = clock.told(told.plus(blackout.by(time)));
    // Leaders that keep dying hold the load back themselves, and none may hear the workers out.
    boolean held = SettlingIn.NOT_CAUGHT_UP.equals(hindrance);
    boolean unled = clock.elapsedMillis() - ledMillis - recent.effort().end() > HEARING_MILLIS;
    PauseFinder.Sight sight =
        new PauseFinder.Sight(
            clock.elapsedMillis(),
            unled && !held ? UNLED : hindrance,
            held || ledMillis > HEARING_MILLIS);
    PauseFinder.Found found = finder.find(recent, clock.pauses(), sight);
    fullSinceMillis =
        found.loadMillis() < dueMillis()
            ? Long.MAX_VALUE
            : Math.min(fullSinceMillis, clock.elapsedMillis());
    if (!found.settled().pauses().isEmpty()) {
      keeper.learn(Facts.of(new Stoppages(found.settled().pauses())));
    }
    if (!found.settled().outages().isEmpty()) {
      keeper.learn(Facts.of(new Outages(found.settled().outages())));
    }
    // Workers go on while a leader is late to end the load. Their commits count, so their time
    // does.
    long beyond = Math.max(0, found.loadMillis() - dueMillis());
    long overrun = recent.effort().commits().millisFrom(clock.elapsedMillis() - beyond);
    keeper.learn(
        Facts.of(
            Phase.LOAD,
            clock.loaded(millis, reachesStore ? millis : 0, found, dueMillis() + overrun)));
  }

  /** Counts the load that went on into the close, as the workers' word or their order was late. */
  void countLateCommits(HeardWorkers workers) {
    RunClock clock = keeper.facts().clock();
    long more =
        workers.takeEffort().commits().millisFrom(clock.loadMillis() + clock.pausedMillis());
    if (more > STOPPING_MILLIS && clock.loadStartedAt() != null && keeper.facts().clean()) {
      keeper.learn(Facts.of(Phase.LOAD, clock.loadedFor(more)));
    }
  }

  /** Rules out a pass if a pause was too long. Under load, only once this leader can know. */
  void judge(boolean closing, long verifiedVersion) {
    RunClock clock = keeper.facts().clock();
    long limit = spec.maxPause().toMillis();
    if (!keeper.facts().clean()
        || !(closing || informedMillis > HEARS_RIVAL_MILLIS || clock.stalledMillis() > limit)) {
      return;
    }
    Reason tooLong = Stoppages.tooLong(keeper.facts(), limit).orElse(null);
    if (tooLong != null) {
      ruleOutPass(tooLong, verifiedVersion);
      return;
    }
    long paused = clock.elapsedMillis() - clock.loadMillis();
    if (!closing
        && paused
            > MOST_STRETCH * (Math.max(spec.duration().toMillis(), clock.loadMillis()) + limit)) {
      Reason why =
          new Reason(
              ReasonCode.LOAD_LOST,
              "Load was paused nearly all the time. Transfers commit only now and then.");
      ruleOutPass(why, verifiedVersion);
    }
  }

  private void ruleOutPass(Reason why, long verifiedVersion) {
    keeper.ruleOutPass(
        new Reason(
            why.code(),
            "%s Every check had passed through version %d."
                .formatted(why.text(), verifiedVersion)));
  }
}
