package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.PauseFinder;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.harness.time.Unsettled;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's time, as its leader last told it. Every node hears it several times a second, so it holds
 * only the last few seconds in any detail.
 *
 * @param ageMillis for how long leaders have led
 * @param elapsedMillis the {@link RunTime}
 * @param deadMillis the part of it that no node lived through, which faults do not go by
 * @param stalledMillis how long the run has stood still, counting only the time in which its leader
 *     reached the store
 * @param waitedMillis the length of the opening, and later of the closing, counted the same way
 * @param pauses those that are not among the {@link Stoppages} yet
 * @param outages those that are not among the {@link Outages} yet
 * @param recent null in the folder of an older release
 */
public record RunClock(
    long ageMillis,
    @Nullable Instant loadStartedAt,
    long elapsedMillis,
    long deadMillis,
    long loadMillis,
    long stalledMillis,
    long waitedMillis,
    List<Pause> pauses,
    List<Outage> outages,
    @Nullable Unsettled recent) {
  public static final RunClock ZERO =
      new RunClock(0, null, 0, 0, 0, 0, 0, List.of(), List.of(), null);

  private static final Comparator<RunClock> FURTHER =
      Comparator.<RunClock, Boolean>comparing(clock -> clock.loadStartedAt != null)
          .thenComparingLong(RunClock::loadMillis)
          .thenComparingLong(RunClock::elapsedMillis)
          .thenComparingLong(RunClock::ageMillis);

  /** Whether it saw load start, or saw as much of it as the other. */
  boolean isAsFarAs(RunClock other) {
    return FURTHER.compare(this, other) >= 0;
  }

  /** The one that got further, with all the time and all the commits that either has seen. */
  RunClock later(RunClock other) {
    if (!isAsFarAs(other)) {
      return other.later(this);
    }
    if (other.loadStartedAt == null || equals(other)) {
      return this;
    }
    return new RunClock(
        ageMillis,
        loadStartedAt,
        Math.max(elapsedMillis, other.elapsedMillis),
        Math.max(deadMillis, other.deadMillis),
        loadMillis,
        stalledMillis,
        Math.max(waitedMillis, other.waitedMillis),
        pauses,
        outages,
        recent == null || other.recent == null ? recent : recent.merge(other.recent));
  }

  /** The run's time, or {@link RunTime#UNKNOWN} before load. */
  public long time() {
    return loadStartedAt == null ? RunTime.UNKNOWN : elapsedMillis;
  }

  public boolean paused() {
    return !pauses.isEmpty() && pauses.get(pauses.size() - 1).ongoing();
  }

  /** The load of a run that is over. If it ended in a pause, that pause's start was not made up. */
  long finalLoadMillis() {
    if (recent == null || pauses.isEmpty()) {
      return loadMillis;
    }
    Pause last = pauses.get(pauses.size() - 1);
    long end = last.atMillis() + last.millis();
    Effort effort = recent.effort();
    boolean lasted = effort.commits().end() < end && effort.end() <= end;
    return lasted ? Math.min(loadMillis, end - pausedMillis()) : loadMillis;
  }

  /** The length of all pauses so far. */
  public long pausedMillis() {
    return (recent == null ? 0 : recent.pausedMillis())
        + pauses.stream().mapToLong(Pause::millis).sum();
  }

  /** The same, with so much more time under load. */
  public RunClock loadedFor(long millis) {
    return new RunClock(
        ageMillis,
        loadStartedAt,
        elapsedMillis,
        deadMillis,
        loadMillis + millis,
        stalledMillis,
        waitedMillis,
        pauses,
        outages,
        recent);
  }

  /** What workers have done, with more of their word. */
  public Unsettled told(Effort more) {
    return (recent == null
            ? new Unsettled(elapsedMillis, elapsedMillis - loadMillis, Effort.until(elapsedMillis))
            : recent)
        .plus(more);
  }

  public RunClock started(Instant now) {
    return new RunClock(
        ageMillis + 1, now, 0, 0, 0, 0, 0, pauses, outages, new Unsettled(0, 0, Effort.until(0)));
  }

  /** The same at a later time, of which so much was dead. */
  public RunClock at(long time, long dead) {
    return new RunClock(
        ageMillis,
        loadStartedAt,
        Math.max(elapsedMillis, time),
        deadMillis + dead,
        loadMillis,
        stalledMillis,
        waitedMillis,
        pauses,
        outages,
        recent);
  }

  /**
   * Time in the phase of load, which counts up to the plan's duration. What was counted before it
   * turned out to be a pause is not taken back, but made up.
   *
   * @param stalled the part in which the leader reached the store, and could order no load
   */
  public RunClock loaded(long millis, long stalled, PauseFinder.Found found, long durationMillis) {
    boolean stands = found.unsettled().pauses().stream().anyMatch(Pause::ongoing);
    return new RunClock(
        ageMillis + millis,
        loadStartedAt,
        elapsedMillis,
        deadMillis,
        Math.max(loadMillis, Math.min(found.loadMillis(), durationMillis)),
        stands ? stalledMillis + stalled : 0,
        0,
        List.copyOf(found.unsettled().pauses()),
        List.copyOf(found.unsettled().outages()),
        found.recent());
  }

  /** Time in the opening or the closing, where any step forward ends a stall. */
  public RunClock waited(long millis, long stalled, boolean moved) {
    return new RunClock(
        ageMillis + millis,
        loadStartedAt,
        elapsedMillis,
        deadMillis,
        loadMillis,
        moved ? 0 : stalledMillis + stalled,
        waitedMillis + stalled,
        pauses.stream().map(p -> new Pause(p.atMillis(), p.millis(), p.reason(), false)).toList(),
        outages,
        recent);
  }
}
