package io.ledgerwatch.harness.time;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.time.Spans.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pauses in what workers have done. A gap between commits is one if it is long, or if no
 * worker ran for a part of it. A leader's reasons only name a pause. They never make or end one.
 */
public final class PauseFinder {
  private static final long LONG_MILLIS = 5000;

  /** A shorter time with no worker running, and no reason for that, is only a busy machine's. */
  private static final long IDLE_MILLIS = 1000;

  /** At a low rate the plan itself leaves gaps, of up to a few turns of each worker node. */
  private static final int TURNS = 3;

  /** How long word of a gap may take: from a worker that was cut off, or from a rival leader. */
  private static final long SETTLING_MILLIS = 15_000;

  private static final Reason BARREN =
      new Reason(ReasonCode.LOAD_LOST, "The store commits heartbeats, but no transfer.");
  private static final Reason IDLE = new Reason(ReasonCode.LOAD_LOST, "No worker ran.");

  /**
   * What the leader sees now.
   *
   * @param hindrance why it orders no load, or null
   * @param hasListened whether it has led long enough to take the workers' silence for a fact
   */
  public record Sight(long millis, @Nullable Reason hindrance, boolean hasListened) {}

  /**
   * The pauses so far.
   *
   * @param recent without what has been settled
   * @param settled the pauses that no word will change any more, since the last time
   * @param unsettled the later ones
   * @param loadMillis the time so far, less the pauses and what no worker has told of yet
   */
  public record Found(
      Unsettled recent, List<Pause> settled, List<Pause> unsettled, long loadMillis) {}

  private final long turnsMillis;
  private final long maxPauseMillis;

  public PauseFinder(RunSpec spec) {
    turnsMillis = spec.rate() == 0 ? 0 : TURNS * 1000L * spec.workerNodes().size() / spec.rate();
    maxPauseMillis = spec.maxPause().toMillis();
  }

  /** {@code before} are the unsettled pauses of the last time, which keep their reasons. */
  public Found find(Unsettled recent, List<Pause> before, Sight sight) {
    Spans commits = recent.effort().commits();
    Spans offers = recent.effort().offers();
    boolean informed = sight.hasListened || before.stream().anyMatch(Pause::ongoing);
    long now = informed ? sight.millis : recent.effort().end();
    Gap open = commits.openGap(now);
    Gap untold = offers.openGap(now);
    List<Gap> idle = new ArrayList<>(offers.gaps());
    // Without a reason, the workers' word may only be on its way.
    if (isLong(open) || sight.hindrance != null || reasonFor(untold, before).isPresent()) {
      idle.add(untold);
    }
    List<Pause> found =
        Stream.concat(
                commits.gaps().stream().flatMap(gap -> in(gap, offers.gaps(), before, null, false)),
                in(open, idle, before, sight.hindrance, true))
            .toList();
    List<Pause> all = apart(found, recent.settledMillis());
    long through = settledThrough(recent, all, open);
    List<Pause> settled = all.stream().filter(pause -> end(pause) <= through).toList();
    long told = Math.min(sight.millis, recent.effort().end() + IDLE_MILLIS);
    return new Found(
        new Unsettled(through, recent.pausedMillis() + until(through, settled), recent.effort()),
        settled,
        all.stream().filter(pause -> end(pause) > through).toList(),
        told - recent.pausedMillis() - until(told, all));
  }

  private Stream<Pause> in(
      Gap gap, List<Gap> idle, List<Pause> before, @Nullable Reason hindrance, boolean open) {
    // A leader takes a moment to see why nothing commits.
    Optional<Reason> known =
        reasonFor(gap, before)
            .filter(why -> gap.millis() > LONG_MILLIS || !(why.equals(BARREN) || why.equals(IDLE)))
            .or(() -> Optional.ofNullable(hindrance));
    long least = known.isPresent() ? Spans.LEAST_GAP_MILLIS : IDLE_MILLIS;
    List<Gap> stops =
        idle.stream()
            .map(one -> new Gap(Math.max(one.from(), gap.from()), Math.min(one.to(), gap.to()), 0))
            .filter(one -> one.millis() >= least)
            .toList();
    boolean whole = isLong(gap) || (!stops.isEmpty() && turnsMillis < IDLE_MILLIS);
    Reason reason = known.orElse(stops.isEmpty() ? BARREN : IDLE);
    return (whole ? Stream.of(gap) : stops.stream())
        .map(one -> new Pause(one.from(), one.millis(), reason, open && one.to() == gap.to()));
  }

  private boolean isLong(Gap gap) {
    return gap.millis() > turnsMillis + Math.min(LONG_MILLIS + gap.waitMillis(), maxPauseMillis);
  }

  /** A pause that only touches the gap is its neighbour's. */
  private static Optional<Reason> reasonFor(Gap gap, List<Pause> pauses) {
    return pauses.stream()
        .filter(
            pause ->
                Math.min(end(pause), gap.to()) - Math.max(pause.atMillis(), gap.from())
                    >= Math.min(Spans.LEAST_GAP_MILLIS, pause.millis()))
        .map(Pause::reason)
        .findFirst();
  }

  /** Of two that overlap, since the commit between them was slow, the longer stays whole. */
  private static List<Pause> apart(List<Pause> pauses, long settledMillis) {
    List<Pause> apart = new ArrayList<>();
    for (Pause pause : pauses) {
      Pause next = part(pause, settledMillis, end(pause));
      while (!apart.isEmpty() && end(apart.get(apart.size() - 1)) > next.atMillis()) {
        Pause last = apart.remove(apart.size() - 1);
        if (last.millis() >= next.millis()) {
          next = part(next, end(last), end(next));
          apart.add(last);
        } else {
          keep(part(last, last.atMillis(), next.atMillis()), apart);
        }
      }
      keep(next, apart);
    }
    return apart;
  }

  private static void keep(Pause pause, List<Pause> kept) {
    if (pause.millis() >= Spans.LEAST_GAP_MILLIS) {
      kept.add(pause);
    }
  }

  /** The end of the last gap that is old enough, and that no later pause can reach far into. */
  private static long settledThrough(Unsettled recent, List<Pause> pauses, Gap open) {
    return recent.effort().commits().gaps().stream()
        .mapToLong(Gap::to)
        .filter(
            end ->
                end < Math.min(open.to() - SETTLING_MILLIS, open.from() + Spans.LEAST_GAP_MILLIS))
        .filter(
            end ->
                pauses.stream()
                    .noneMatch(
                        one -> one.atMillis() + Spans.LEAST_GAP_MILLIS < end && end < end(one)))
        .reduce(recent.settledMillis(), Math::max);
  }

  private static long until(long millis, List<Pause> pauses) {
    return pauses.stream().mapToLong(pause -> part(pause, 0, millis).millis()).sum();
  }

  private static Pause part(Pause pause, long from, long to) {
    long start = Math.max(from, pause.atMillis());
    long millis = Math.max(0, Math.min(to, end(pause)) - start);
    return new Pause(start, millis, pause.reason(), pause.ongoing());
  }

  private static long end(Pause pause) {
    return pause.atMillis() + pause.millis();
  }
}
