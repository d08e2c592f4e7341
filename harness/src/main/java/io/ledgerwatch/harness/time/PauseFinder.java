package io.ledgerwatch.harness.time;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.audit.Tenth;
import io.ledgerwatch.harness.RunSpec;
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

  /** What some gaps between commits amount to. */
  public record Stops(List<Pause> pauses, List<Outage> outages) {}

  /**
   * The pauses and outages so far.
   *
   * @param recent without what has been settled
   * @param settled what no word will change any more, since the last time
   * @param loadMillis the time so far, less the pauses and what no worker has told of yet
   */
  public record Found(Unsettled recent, Stops settled, Stops unsettled, long loadMillis) {}

  private final long turnsMillis;
  private final long maxPauseMillis;

  public PauseFinder(RunSpec spec) {
    turnsMillis = spec.rate() == 0 ? 0 : TURNS * 1000L * spec.workerNodes().size() / spec.rate();
    maxPauseMillis = spec.maxPause().toMillis();
  }

  /** {@code before} are the unsettled pauses of the last time, which keep their reasons. */
  public Found find(Unsettled recent, List<Pause> before, Sight sight) {
    Effort effort = recent.effort();
    boolean informed = sight.hasListened || before.stream().anyMatch(Pause::ongoing);
    long now = informed ? sight.millis : effort.end();
    Gap open = effort.commits().openGap(now);
    List<Gap> gaps =
        Gap.apart(
            effort.commits().gapsUntil(now).stream()
                .filter(
                    gap -> isLong(gap) || gap.millis() - gap.waitMillis() >= Spans.LEAST_GAP_MILLIS)
                .map(gap -> gap.within(recent.settledMillis(), gap.to()))
                .toList());
    // Without a reason, the workers' word may only be on its way. That of an earlier pause lapses
    // with the next commit, or word that is always late would keep the pause going for good.
    List<Pause> sinceLastCommit =
        before.stream().filter(pause -> pause.atMillis() >= open.from()).toList();
    boolean stand =
        isLong(open)
            || sight.hindrance != null
            || reasonFor(effort.offers().openGap(now), sinceLastCommit).isPresent();
    List<Gap> idle = stand ? effort.offers().gapsUntil(now) : effort.offers().gaps();
    long through = settledThrough(recent, gaps, open);
    Stops settled = new Stops(new ArrayList<>(), new ArrayList<>());
    Stops later = new Stops(new ArrayList<>(), new ArrayList<>());
    List<Gap> barren = new ArrayList<>();
    for (Gap gap : gaps) {
      boolean isOpen = gap.to() == now && gap.from() >= open.from();
      List<Pause> pauses = in(gap, idle, before, isOpen ? sight.hindrance : null, isOpen).toList();
      Stops into = gap.to() <= through ? settled : later;
      into.pauses.addAll(pauses);
      if (!pauses.isEmpty()) {
        barren.add(gap);
      }
    }
    effort.commits().gaps().stream()
        .filter(gap -> gap.millis() >= Math.max(Spans.LEAST_GAP_MILLIS, turnsMillis + Tenth.MILLIS))
        .forEach(barren::add);
    long accounted = barren.stream().mapToLong(Gap::to).reduce(through, Math::max);
    // Load may end before this is a pause. In less time, word of a commit may only be on its way.
    Gap lasting = effort.commits().openGap(effort.waitsForTheStore().end());
    if (lasting.millis() - lasting.waitMillis() >= IDLE_MILLIS + turnsMillis) {
      barren.add(lasting);
    }
    for (Gap gap : Gap.joined(barren)) {
      addOutages(gap.within(recent.settledMillis(), through), effort, settled);
      addOutages(gap.within(through, gap.to()), effort, later);
    }
    later.outages.removeIf(one -> one.cause() != Outage.Cause.STORE && one.atMillis() >= accounted);
    long told = Math.min(sight.millis, effort.end() + IDLE_MILLIS);
    long paused = recent.pausedMillis() + until(through, settled.pauses);
    return new Found(
        new Unsettled(through, paused, effort),
        settled,
        later,
        told - paused - until(told, later.pauses));
  }

  /** Whether it is known that a gap between commits, if one was open at this time, has ended. */
  public boolean committedUntil(long millis, Effort effort) {
    return millis - Spans.LEAST_GAP_MILLIS - turnsMillis <= effort.commits().end();
  }

  /** Only an acknowledgement parts two outages, wherever a slow commit may have been. */
  private static void addOutages(Gap barren, Effort effort, Stops into) {
    List<Gap> silent = effort.answers().gapsUntil(barren.to());
    for (Gap out : Gap.apart(barren.parts(silent, Spans.LEAST_GAP_MILLIS))) {
      boolean withheld =
          into.pauses.stream()
              .filter(pause -> pause.atMillis() < out.to() && out.from() < end(pause))
              .anyMatch(PauseFinder::wasOrdered);
      into.outages.addAll(Causes.of(out, effort, barren.to(), withheld));
    }
  }

  /** Whether a leader held the load back for a reason of the harness's own. */
  private static boolean wasOrdered(Pause pause) {
    return pause.reason().code() != ReasonCode.STORE_UNAVAILABLE && !isUnexplained(pause.reason());
  }

  private static boolean isUnexplained(Reason why) {
    return why.equals(BARREN) || why.equals(IDLE);
  }

  private Stream<Pause> in(
      Gap gap, List<Gap> idle, List<Pause> before, @Nullable Reason hindrance, boolean open) {
    // A leader takes a moment to see why nothing commits.
    Optional<Reason> known =
        reasonFor(gap, before)
            .filter(why -> gap.millis() > LONG_MILLIS || !isUnexplained(why))
            .or(() -> Optional.ofNullable(hindrance));
    long least = known.isPresent() ? Spans.LEAST_GAP_MILLIS : IDLE_MILLIS;
    List<Gap> stops = gap.parts(idle, least);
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

  /** The end of the last gap that is old enough, and that no later one can reach far into. */
  private static long settledThrough(Unsettled recent, List<Gap> apart, Gap open) {
    long latest = Math.min(open.to() - SETTLING_MILLIS, open.from() + Spans.LEAST_GAP_MILLIS);
    return recent.effort().commits().gaps().stream()
        .mapToLong(Gap::to)
        .filter(end -> end < latest)
        .filter(
            end ->
                apart.stream()
                    .noneMatch(gap -> gap.from() + Spans.LEAST_GAP_MILLIS < end && end < gap.to()))
        .reduce(recent.settledMillis(), Math::max);
  }

  private static long until(long millis, List<Pause> pauses) {
    return pauses.stream()
        .mapToLong(pause -> Math.max(0, Math.min(millis, end(pause)) - pause.atMillis()))
        .sum();
  }

  private static long end(Pause pause) {
    return pause.atMillis() + pause.millis();
  }
}
