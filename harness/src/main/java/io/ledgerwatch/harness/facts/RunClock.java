package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Pause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run's time. It is handed from leader to leader as lengths, so no two machines' clocks are ever
 * compared.
 *
 * @param ageMillis since the first leader began
 * @param stalledMillis how long the run has stood still, counting only the time in which its leader
 *     reached the store
 * @param waitedMillis the length of the opening, and later of the closing, counted the same way
 * @param barren the load since a transfer last committed
 */
public record RunClock(
    long ageMillis,
    @Nullable Instant loadStartedAt,
    long elapsedMillis,
    long loadMillis,
    long stalledMillis,
    long waitedMillis,
    List<Pause> pauses,
    Barren barren) {
  public static final RunClock ZERO = new RunClock(0, null, 0, 0, 0, 0, List.of(), Barren.NONE);

  /**
   * So much load has run since a commit was last seen, when the log had counted so many.
   *
   * @param paused whether there has been a pause since then, which the next one continues
   */
  public record Barren(long millis, long committed, boolean paused) {
    static final Barren NONE = new Barren(0, 0, false);
  }

  /** The folder of an older release lacks the barren time. */
  public RunClock {
    barren = Objects.requireNonNullElse(barren, Barren.NONE);
  }

  /** Of two leaders' clocks, the one that saw load start, or saw more of it, is the truer. */
  RunClock later(RunClock other) {
    if ((loadStartedAt == null) != (other.loadStartedAt == null)) {
      return loadStartedAt == null ? other : this;
    }
    boolean mine =
        loadMillis != other.loadMillis
            ? loadMillis > other.loadMillis
            : ageMillis >= other.ageMillis;
    return mine ? this : other;
  }

  public boolean paused() {
    return !pauses.isEmpty() && pauses.get(pauses.size() - 1).ongoing();
  }

  public RunClock started(Instant now) {
    return new RunClock(ageMillis + 1, now, 0, 0, 0, 0, pauses, barren);
  }

  /** Time under load, which counts up to the plan's duration. */
  public RunClock loaded(long millis, long durationMillis) {
    return next(millis, Math.min(loadMillis + millis, durationMillis), 0, 0, resumed())
        .with(new Barren(barren.millis + millis, barren.committed, barren.paused));
  }

  /**
   * Ends the barren time if a transfer has committed.
   *
   * @param committed the most commits that the log has counted
   * @param acknowledged whether a worker has told of one since the last call
   */
  public RunClock sawCommits(long committed, boolean acknowledged) {
    return acknowledged || committed > barren.committed
        ? with(new Barren(0, committed, false))
        : this;
  }

  /** Time in a pause; {@code stalled} is the part in which the leader reached the store. */
  public RunClock paused(long millis, long stalled, Reason reason) {
    List<Pause> all = new ArrayList<>(pauses);
    Pause last =
        paused() || barren.paused
            ? all.remove(all.size() - 1)
            : new Pause(elapsedMillis, 0, reason, true);
    all.add(new Pause(last.atMillis(), last.millis() + millis, last.reason(), true));
    List<Pause> latest = all.subList(Math.max(0, all.size() - RunState.MAX_PAUSES), all.size());
    return next(millis, loadMillis, stalledMillis + stalled, 0, List.copyOf(latest))
        .with(new Barren(barren.millis, barren.committed, true));
  }

  /** Time in the opening or the closing, where any step forward ends a stall. */
  public RunClock waited(long millis, long stalled, boolean moved) {
    return next(
        millis, loadMillis, moved ? 0 : stalledMillis + stalled, waitedMillis + stalled, resumed());
  }

  private RunClock next(long millis, long load, long stalled, long waited, List<Pause> all) {
    long elapsed = loadStartedAt == null ? 0 : elapsedMillis + millis;
    return new RunClock(
        ageMillis + millis, loadStartedAt, elapsed, load, stalled, waited, all, barren);
  }

  private RunClock with(Barren other) {
    return new RunClock(
        ageMillis,
        loadStartedAt,
        elapsedMillis,
        loadMillis,
        stalledMillis,
        waitedMillis,
        pauses,
        other);
  }

  private List<Pause> resumed() {
    return paused()
        ? pauses.stream().map(p -> new Pause(p.atMillis(), p.millis(), p.reason(), false)).toList()
        : pauses;
  }
}
