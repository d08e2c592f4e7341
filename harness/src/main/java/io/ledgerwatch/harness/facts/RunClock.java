package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Pause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's time. It is handed from leader to leader as lengths, so no two machines' clocks are ever
 * compared.
 *
 * @param ageMillis since the first leader began
 * @param stalledMillis how long the run has stood still, counting only the time in which its leader
 *     reached the store
 * @param waitedMillis the length of the opening, and later of the closing, counted the same way
 */
public record RunClock(
    long ageMillis,
    @Nullable Instant loadStartedAt,
    long elapsedMillis,
    long loadMillis,
    long stalledMillis,
    long waitedMillis,
    List<Pause> pauses) {
  public static final RunClock ZERO = new RunClock(0, null, 0, 0, 0, 0, List.of());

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
    return new RunClock(ageMillis + 1, now, 0, 0, 0, 0, pauses);
  }

  /** Time under load, which counts up to the plan's duration. */
  public RunClock loaded(long millis, long durationMillis) {
    return next(millis, Math.min(loadMillis + millis, durationMillis), 0, 0, resumed());
  }

  /** Time in a pause; {@code stalled} is the part in which the leader reached the store. */
  public RunClock paused(long millis, long stalled, Reason reason) {
    List<Pause> all = new ArrayList<>(pauses);
    Pause last = paused() ? all.remove(all.size() - 1) : new Pause(elapsedMillis, 0, reason, true);
    all.add(new Pause(last.atMillis(), last.millis() + millis, last.reason(), true));
    List<Pause> latest = all.subList(Math.max(0, all.size() - RunState.MAX_PAUSES), all.size());
    return next(millis, loadMillis, stalledMillis + stalled, 0, List.copyOf(latest));
  }

  /** Time in the opening or the closing, where any step forward ends a stall. */
  public RunClock waited(long millis, long stalled, boolean moved) {
    return next(
        millis, loadMillis, moved ? 0 : stalledMillis + stalled, waitedMillis + stalled, resumed());
  }

  private RunClock next(long millis, long load, long stalled, long waited, List<Pause> all) {
    long elapsed = loadStartedAt == null ? 0 : elapsedMillis + millis;
    return new RunClock(ageMillis + millis, loadStartedAt, elapsed, load, stalled, waited, all);
  }

  private List<Pause> resumed() {
    return paused()
        ? pauses.stream().map(p -> new Pause(p.atMillis(), p.millis(), p.reason(), false)).toList()
        : pauses;
  }
}
