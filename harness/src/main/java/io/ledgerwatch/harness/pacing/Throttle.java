package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Grants load by the audit's progress: the least that any stage allows, under a ceiling that
 * follows it slowly and rises when no stage has a queue. A rate that is high for the machines
 * starts low, since one second of it may be many seconds of the audit's work. A short cut is made
 * up afterwards.
 */
final class Throttle {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;
  private static final double LEAST_FIRST_RATE = 1000;

  /** Of what the machines carry at best. */
  private static final double FIRST_SHARE = 1.0 / 8;

  /** While a stage stalls, load falls to this share of what the audit has carried. */
  private static final double STALLED_SHARE = 0.6;

  /** The floor, as a share of the best rate of late. */
  private static final double FLOOR_SHARE = 0.05;

  // The seconds in which each grows or falls by a factor of e.
  private static final double QUICK_RISE = 0.7;
  private static final double SLOW_RISE = 5;
  private static final double FOLLOWING = 1.5;
  private static final double BRAKING = 1;
  private static final double FORGETTING = 60;

  /** How far the ceiling may rise above the rate that the audit has proved it can carry. */
  private static final double HEADROOM = 2.2;

  /** The same, while a queue may be forming and for some time after one. */
  private static final double WARY_HEADROOM = 1.3;

  private static final double WARY_SECONDS = 8;

  /** A ceiling of which the store has not used half for this long is lifted. */
  private static final double UNUSED_SECONDS = 3;

  /** How old a count is when it reaches the leader. */
  private static final long REPORTING_NANOS = Duration.ofMillis(200).toNanos();

  /** Work older than this counts as none. Load is paused long before. */
  private static final Duration OLDEST_WORK = Duration.ofMinutes(10);

  private static final double MADE_UP_SECONDS = 2;
  private static final double MAKING_UP_SHARE = 0.5;

  /** A load within this share of a rate is held to that rate. */
  private static final double NEAR = 0.8;

  /** A plan that has been met for this long is within reach. */
  private static final long REACHED_MILLIS = 5000;

  private static final Duration JUST_NOW = Duration.ofMillis(500);
  private static final Duration LATELY = Duration.ofSeconds(3);

  private final double planned;
  private final long delayNanos;
  private final boolean startsTrusted;
  private final CommitCurve commits = new CommitCurve(OLDEST_WORK);
  private final Map<String, StageWatch> watches = new HashMap<>();
  private final SnapshotWatch snapshots = new SnapshotWatch(commits);
  private final ReadPace reads = new ReadPace(commits);
  private final Map<String, CopyPace> copies = new HashMap<>();
  private final Map<String, Long> lagMillis = new LinkedHashMap<>();
  private final Map<String, Long> heldMillis = new HashMap<>();
  private final Map<Pace.Setter, Long> setMillis = new HashMap<>();
  private double ceiling;

  /** A rate that the audit is taken to carry with no proof, until it has a queue at less. */
  private double presumed;

  private double brake = UNLIMITED;
  private double granted;
  private double best;

  /** The time since a stage last had a queue. */
  private double calmSeconds = UNLIMITED;

  /** The load when it did, and at least well above what the audit had carried by then. */
  private double queuedAtRate;

  private String slowest = "";
  private boolean queued;
  private double unusedSeconds;
  private double owed;
  private Pace.Setter setter = Pace.Setter.PLAN;

  /** Goes on from what an earlier leader saw. */
  Throttle(RunSpec spec, Pace before) {
    long rate = spec.rate();
    planned = rate == 0 ? UNLIMITED : rate;
    delayNanos = spec.auditDelay().toNanos();
    setMillis.put(Pace.Setter.PLAN, before.planMillis());
    setMillis.put(Pace.Setter.STORE, before.storeMillis());
    setMillis.put(Pace.Setter.AUDIT, before.auditMillis());
    heldMillis.put(before.slowestStage(), before.auditMillis());
    ceiling = firstCeiling(spec, before);
    presumed = Math.min(ceiling, planned < UNLIMITED ? planned : firstRate(spec));
    startsTrusted = isFirst(before) && presumed >= planned;
    granted = ceiling;
    best = ceiling == UNLIMITED ? 0 : presumed;
  }

  private static boolean isFirst(Pace before) {
    return before.planMillis() + before.storeMillis() + before.auditMillis() == 0;
  }

  private static double firstCeiling(RunSpec spec, Pace before) {
    if (isFirst(before)) {
      return firstRate(spec);
    }
    // The last thing that a leader does may be to brake, for the trouble that then unseats it.
    boolean met = before.setBy() == Pace.Setter.PLAN && before.planMillis() > REACHED_MILLIS;
    return met || before.grantedPerSecond() == 0 ? UNLIMITED : before.grantedPerSecond();
  }

  /** A delayed audit proves nothing for longer than can be made up, so the plan is believed. */
  private static double firstRate(RunSpec spec) {
    boolean blind = spec.auditDelay().toMillis() > MADE_UP_SECONDS * 1000;
    return blind && spec.rate() > 0 && spec.rate() <= spec.likelyRate()
        ? UNLIMITED
        : Math.max(LEAST_FIRST_RATE, spec.likelyRate() * FIRST_SHARE);
  }

  /**
   * Takes the audit as it stands.
   *
   * @param committed transfers so far, from any start
   * @param loadMillis how long load has run since the last call
   */
  void see(long now, long committed, List<Stage> stages, long loadMillis) {
    commits.add(now - REPORTING_NANOS, committed);
    double allowed = UNLIMITED;
    boolean stalled = false;
    for (Stage stage : stages) {
      lagMillis.put(stage.name(), Duration.ofNanos(stage.lagNanos()).toMillis());
      if (stage.snapshots()) {
        snapshots.see(stage, isWithinReach(), now);
        continue;
      }
      StageWatch watch =
          watches.computeIfAbsent(
              stage.name(), name -> new StageWatch(stage, commits, delayNanos, startsTrusted, now));
      watch.see(stage, now);
      slowest = watch.allowed() < allowed || watch.isStalled() ? stage.name() : slowest;
      allowed = Math.min(allowed, watch.allowed());
      stalled |= watch.isStalled();
      if (stage.ofOneCopy()) {
        copies
            .computeIfAbsent(stage.name(), name -> new CopyPace(commits, delayNanos))
            .see(stage, now);
      }
    }
    if (watches.values().stream().anyMatch(StageWatch::wasCutInVain)) {
      watches.values().forEach(StageWatch::acceptWait);
      ceiling = Math.max(ceiling, Math.min(best, proven()));
      allowed = UNLIMITED;
    }
    slowest = snapshots.allowed() < allowed && !stalled ? snapshots.late() : slowest;
    allowed = Math.min(allowed, snapshots.allowed());
    if (loadMillis > 0) {
      double byCopies = allowedByCopies();
      grant(Math.min(allowed, byCopies), stalled, loadMillis / 1e3);
      // What the readers cost is not made up, as that would leave them behind again.
      slowest = reads.allowed() < granted ? ReadPace.STAGE : slowest;
      granted = Math.min(granted, reads.allowed());
      account(loadMillis, byCopies < allowed && !stalled);
    }
  }

  /** Takes the readers of single rows, as {@link ReadPace#see} does. */
  void seeReaders(long now, long lateSteps, long missedSteps, boolean maySpare) {
    reads.see(now, lateSteps, missedSteps, maySpare);
  }

  /** Transfers a second for all workers; 0 is as many as possible. */
  double rate() {
    double rate = Math.min(granted, wanted());
    return rate == UNLIMITED ? 0 : rate;
  }

  /** Whether the rate is less than the plan's, because the audit has a queue. */
  boolean holdsBack() {
    return granted < planned
        && (Math.min(brake, reads.allowed()) < UNLIMITED || calmSeconds < 2 * WARY_SECONDS);
  }

  /** Whether the load is below the plan's rate, or the audit would not allow that. */
  boolean missesPlan() {
    return setter != Pace.Setter.PLAN || holdsBack();
  }

  double backlogSeconds() {
    return watches.values().stream()
        .mapToDouble(StageWatch::backlogSeconds)
        .reduce(snapshots.backlogSeconds(), Math::max);
  }

  Pace pace(long snapshotsSpacedMillis) {
    Pace.Setter most = Pace.Setter.PLAN;
    for (Pace.Setter one : Pace.Setter.values()) {
      most = millis(one) > millis(most) ? one : most;
    }
    return new Pace(
        most,
        millis(Pace.Setter.PLAN),
        millis(Pace.Setter.STORE),
        millis(Pace.Setter.AUDIT),
        heldMillis.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey(),
        granted < planned ? (long) Math.ceil(granted) : 0,
        new LinkedHashMap<>(lagMillis),
        (long) (backlogSeconds() * 1000),
        snapshotsSpacedMillis);
  }

  /**
   * Where the plan's rate is out of reach anyway, outrunning a copy would only delay its checks.
   */
  private double allowedByCopies() {
    return millis(Pace.Setter.PLAN) > millis(Pace.Setter.STORE) + millis(Pace.Setter.AUDIT)
        ? UNLIMITED
        : copies.values().stream().mapToDouble(CopyPace::allowed).min().orElse(UNLIMITED);
  }

  private void grant(double allowed, boolean stalled, double seconds) {
    best = Math.max(commits.perSecond(LATELY), best * Math.exp(-seconds / FORGETTING));
    double highest = Math.max(best, commits.perSecond(JUST_NOW)) / NEAR;
    double proven = proven();
    queued = allowed < Math.min(ceiling, planned);
    if (queued) {
      ceiling = Math.min(ceiling, highest);
      ceiling += (Math.min(allowed, ceiling) - ceiling) * (1 - Math.exp(-seconds / FOLLOWING));
    }
    // A stage that answers in batches shows its queue only by standing still.
    if (queued || stalled) {
      double rate = Math.max(WARY_HEADROOM * proven, commits.perSecond(Duration.ofSeconds(1)));
      queuedAtRate = calmSeconds < WARY_SECONDS ? Math.max(queuedAtRate, rate) : rate;
      calmSeconds = 0;
      unusedSeconds = 0;
    } else {
      rise(proven, seconds);
    }
    // A stall says nothing of what the audit can carry, so it leaves the ceiling alone.
    double least =
        watches.values().stream().anyMatch(StageWatch::isStuck) ? 0 : STALLED_SHARE * proven;
    brake =
        stalled
            ? Math.max(least, Math.min(granted, highest) * Math.exp(-seconds / BRAKING))
            : UNLIMITED;
    double floor = Math.max(1, best * FLOOR_SHARE);
    ceiling = Math.max(floor, ceiling);
    presumed = Math.min(presumed, ceiling);
    double most = Math.min(Math.min(allowed, brake), ceiling);
    if (watches.values().stream().anyMatch(StageWatch::isStrained)) {
      most = Math.min(most, Math.max(presumed, WARY_HEADROOM * proven));
    }
    granted = Math.max(floor, most);
    if (planned < UNLIMITED) {
      owed = Math.max(0, Math.min(planned * MADE_UP_SECONDS, owed + (planned - rate()) * seconds));
    }
  }

  /** It never rises far beyond what every stage has got through, and slowly after a queue. */
  private void rise(double proven, double seconds) {
    // A queue at a rate that the audit has since carried was a cold start.
    calmSeconds = proven > queuedAtRate ? UNLIMITED : calmSeconds + seconds;
    boolean wary = calmSeconds < WARY_SECONDS;
    if (ceiling < (wary ? WARY_HEADROOM : HEADROOM) * Math.max(proven, 1)) {
      ceiling *=
          Math.exp(
              seconds
                  / (ceiling < NEAR * proven || calmSeconds > 2 * WARY_SECONDS
                      ? QUICK_RISE
                      : SLOW_RISE));
    }
    double load = commits.perSecond(JUST_NOW);
    unusedSeconds = load > 0 && load < ceiling / 2 && !wary ? unusedSeconds + seconds : 0;
    if (unusedSeconds > UNUSED_SECONDS || ceiling > 2 * planned) {
      ceiling = UNLIMITED;
    }
  }

  private double proven() {
    return watches.values().stream()
        .mapToDouble(watch -> watch.proven(isWithinReach()))
        .min()
        .orElse(0);
  }

  private boolean isWithinReach() {
    return millis(Pace.Setter.PLAN) > REACHED_MILLIS;
  }

  private double wanted() {
    return planned + Math.min(owed, planned * MAKING_UP_SHARE);
  }

  private void account(long loadMillis, boolean copyIsSlowest) {
    double load = Math.max(commits.perSecond(LATELY), commits.perSecond(JUST_NOW));
    if (holdsBack() && !copyIsSlowest && (queued || brake < UNLIMITED || load > NEAR * granted)) {
      setter = Pace.Setter.AUDIT;
      heldMillis.merge(slowest, loadMillis, Long::sum);
    } else {
      setter = load > NEAR * planned ? Pace.Setter.PLAN : Pace.Setter.STORE;
    }
    setMillis.merge(setter, loadMillis, Long::sum);
  }

  private long millis(Pace.Setter of) {
    return setMillis.getOrDefault(of, 0L);
  }
}
