package io.ledgerwatch.harness.pacing;

import static io.ledgerwatch.harness.pacing.StageRate.NEAR;
import static io.ledgerwatch.harness.pacing.StageRate.UNLIMITED;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The controller of the load. It grants the least that any stage of the audit allows by the rule of
 * {@link StageRate}, makes up a short cut afterwards, and keeps account of who set the pace. A rate
 * that is high for the machines starts low, since one second of it may be many seconds of the
 * audit's work.
 */
final class Throttle {
  private static final double LEAST_FIRST_RATE = 1000;

  /** Of what the machines carry at best. */
  private static final double FIRST_SHARE = 1.0 / 8;

  /** The floor, as a share of the best rate of late. */
  private static final double FLOOR_SHARE = 0.05;

  /** A grant of which the store has used less than this share for so long is lifted. */
  private static final double UNUSED_SHARE = 0.7;

  private static final double UNUSED_SECONDS = 3;

  /** How old a count is when it reaches the leader. */
  private static final long REPORTING_NANOS = Duration.ofMillis(200).toNanos();

  /** Work older than this counts as none. Load is paused long before. */
  private static final Duration OLDEST_WORK = Duration.ofMinutes(10);

  private static final double MADE_UP_SECONDS = 2;
  private static final double MAKING_UP_SHARE = 0.5;

  /** A plan that has been met for this long is within reach. */
  private static final long REACHED_MILLIS = 5000;

  /** A shorter backlog comes and goes at any rate. */
  private static final long QUEUED_MILLIS = 1000;

  /** That keeps the brake on. A longer backlog is more likely a stall of the last leader itself. */
  private static final long MOST_INHERITED_MILLIS = 4000;

  private static final Duration JUST_NOW = Duration.ofMillis(500);
  private static final Duration LATELY = Duration.ofSeconds(3);

  private record Grant(long at, double rate) {}

  private final Deque<Grant> grants = new ArrayDeque<>();
  private final double planned;
  private final Duration delay;
  private final double presumed;
  private final boolean startsCold;
  private final Pace before;
  private final CommitCurve commits = new CommitCurve(OLDEST_WORK);
  private final Map<String, Gauge> gauges = new HashMap<>();
  private final SnapshotGauge snapshots;
  private final ReadGauge reads;
  private final Map<String, Long> lagMillis = new LinkedHashMap<>();
  private final Map<String, Long> heldMillis = new HashMap<>();
  private final Map<Pace.Setter, Long> setMillis = new HashMap<>();
  private double granted;
  private boolean holdsBack;
  private double unusedSeconds;
  private double owed;
  private Pace.Setter setter = Pace.Setter.PLAN;

  /** Goes on from what an earlier leader saw. */
  Throttle(RunSpec spec, Pace before, long now) {
    planned = spec.rate() == 0 ? UNLIMITED : spec.rate();
    this.before = before;
    delay = spec.auditDelay();
    snapshots = new SnapshotGauge(commits, now);
    reads = new ReadGauge(commits, now);
    setMillis.put(Pace.Setter.PLAN, before.planMillis());
    setMillis.put(Pace.Setter.STORE, before.storeMillis());
    setMillis.put(Pace.Setter.AUDIT, before.auditMillis());
    heldMillis.put(before.slowestStage(), before.auditMillis());
    boolean first = before.planMillis() + before.storeMillis() + before.auditMillis() == 0;
    granted =
        first
            ? firstRate(spec)
            : Math.max(inheritedRate(before), firstRate(spec) / StageRate.MOST_GAIN);
    startsCold = first && granted >= planned;
    presumed = startsCold ? planned : first ? granted / StageRate.MOST_GAIN : granted;
    if (hadAQueue(before)) {
      // Its own count is too short to say from what rate it must cut.
      long last = before.grantedPerSecond() > 0 ? before.grantedPerSecond() : spec.rate();
      commits.presume((double) last);
    }
  }

  /** A delayed audit proves nothing for longer than can be made up, so the plan is believed. */
  private static double firstRate(RunSpec spec) {
    boolean blind = spec.auditDelay().toMillis() > MADE_UP_SECONDS * 1000;
    return blind && spec.rate() > 0 && spec.rate() <= spec.likelyRate()
        ? UNLIMITED
        : Math.max(LEAST_FIRST_RATE, spec.likelyRate() * FIRST_SHARE);
  }

  /** Whether the last leader has left work that waits. */
  private static boolean hadAQueue(Pace before) {
    return before.backlogMillis() > QUEUED_MILLIS;
  }

  /** The last thing that a leader does may be to brake, for the trouble that then unseats it. */
  private static double inheritedRate(Pace before) {
    boolean met = before.setBy() == Pace.Setter.PLAN && before.planMillis() > REACHED_MILLIS;
    return met || before.grantedPerSecond() == 0 ? UNLIMITED : before.grantedPerSecond();
  }

  /**
   * Takes the audit as it stands.
   *
   * @param committed transfers so far, from any start
   * @param loadMillis how long load has run since the last call
   */
  void see(long now, long committed, List<Stage> stages, long loadMillis) {
    commits.add(now - REPORTING_NANOS, committed);
    double allowed = reads.allowed();
    String slowest = ReadGauge.STAGE;
    boolean queued = allowed < UNLIMITED;
    boolean byTheStore = false;
    for (Stage stage : stages) {
      lagMillis.put(stage.name(), Duration.ofNanos(stage.lagNanos()).toMillis());
      Gauge gauge = gauges.computeIfAbsent(stage.name(), name -> gauge(stage, now));
      gauge.see(stage, planIsMet(stage), now);
      StageRate rate = gauge.rate();
      if (rate.allowed() < allowed) {
        allowed = rate.allowed();
        slowest = gauge == snapshots ? snapshots.late() : stage.name();
        queued = rate.isStrained();
        byTheStore = gauge.waitsForTheStore();
      }
    }
    shareAFixedWait();
    if (loadMillis > 0) {
      grant(allowed, loadMillis / 1e3);
      holdsBack = queued && granted < planned;
      account(now, loadMillis, byTheStore ? "" : slowest);
    }
  }

  /** Takes the readers of single rows, as {@link ReadGauge#see} does. */
  void seeReaders(long now, long lateSteps, long missedSteps, boolean maySpare) {
    reads.see(now, lateSteps, missedSteps, maySpare);
  }

  /** Transfers a second for all workers; 0 is as many as possible. */
  double rate() {
    double rate = Math.min(granted, planned + Math.min(owed, planned * MAKING_UP_SHARE));
    return rate == UNLIMITED ? 0 : rate;
  }

  /** Whether the rate is less than the plan's, because the audit has a queue. */
  boolean holdsBack() {
    return holdsBack;
  }

  /** Whether the load is below the plan's rate, or the audit would not allow that. */
  boolean missesPlan() {
    return setter != Pace.Setter.PLAN || holdsBack;
  }

  double backlogSeconds() {
    return gauges.values().stream().mapToDouble(Gauge::backlogSeconds).max().orElse(0);
  }

  Pace pace(long snapshotsSpacedMillis, int abortedPercent) {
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
        snapshotsSpacedMillis,
        abortedPercent);
  }

  private Gauge gauge(Stage first, long now) {
    long lagged = hadAQueue(before) ? before.lagMillis().getOrDefault(first.name(), 0L) : 0;
    double inherited =
        Math.min(lagged, Math.min(before.backlogMillis(), MOST_INHERITED_MILLIS)) / 1e3;
    return first.snapshots()
        ? snapshots
        : new QueueGauge(first, inherited, commits, delay, presumed, startsCold, now);
  }

  /** The stages of a window wait for each other. If each learned alone, each would cut the load. */
  private void shareAFixedWait() {
    List<StageRate> queues =
        gauges.values().stream().filter(one -> one != snapshots).map(Gauge::rate).toList();
    double givenBack = queues.stream().mapToDouble(StageRate::takeGivenBack).max().orElse(0);
    if (givenBack > 0) {
      queues.forEach(rate -> rate.bearTheWait(givenBack));
    }
  }

  /** A slow copy is waited for once the plan has been missed for most of the time. */
  private boolean planIsMet(Stage stage) {
    long missed = millis(Pace.Setter.STORE) + millis(Pace.Setter.AUDIT);
    return millis(Pace.Setter.PLAN) > (stage.snapshots() ? REACHED_MILLIS : missed);
  }

  private void grant(double allowed, double seconds) {
    double load = commits.perSecond(JUST_NOW);
    unusedSeconds = load > 0 && load < UNUSED_SHARE * allowed ? unusedSeconds + seconds : 0;
    double floor = Math.max(1, FLOOR_SHARE * commits.highestPerSecond());
    boolean lifted = unusedSeconds > UNUSED_SECONDS && backlogSeconds() < 1;
    granted = lifted ? UNLIMITED : Math.max(floor, allowed);
    // What the readers cost is not made up, as that would leave them behind again.
    if (planned < UNLIMITED && reads.allowed() == UNLIMITED) {
      owed = Math.max(0, Math.min(planned * MADE_UP_SECONDS, owed + (planned - rate()) * seconds));
    }
  }

  /**
   * @param slowest the stage of the audit that allows the least; empty if that waits for the store
   */
  private void account(long now, long loadMillis, String slowest) {
    double load = Math.max(commits.perSecond(LATELY), commits.perSecond(JUST_NOW));
    grants.add(new Grant(now, granted));
    grants.removeIf(old -> now - old.at > LATELY.toNanos());
    // Behind slow links the load follows a rising grant seconds later, and for many seconds.
    double least = grants.stream().mapToDouble(Grant::rate).min().orElseThrow();
    boolean rising = granted < planned && load > NEAR * least && load <= NEAR * planned;
    if (!slowest.isEmpty() && (rising || (holdsBack && load > NEAR * granted))) {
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
