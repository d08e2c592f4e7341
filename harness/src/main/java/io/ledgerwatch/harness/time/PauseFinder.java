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
 *
 * <p>It also finds the outages, which are the gaps between acknowledgements. Nothing else parts two
 * outages, and each is settled as a whole.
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
    List<Gap> silences = Gap.apart(effort.answers().gapsUntil(now));
    long through = settledThrough(recent, gaps, silences, open);
    Stops settled = new Stops(new ArrayList<>(), new ArrayList<>());
    Stops later = new Stops(new ArrayList<>(), new ArrayList<>());
    List<Gap> stopped = new ArrayList<>();
    for (Gap gap : gaps) {
      boolean isOpen = gap.to() == now && gap.from() >= open.from();
      List<Pause> pauses = in(gap, idle, before, isOpen ? sight.hindrance : null, isOpen).toList();
      Stops into = gap.to() <= through ? settled : later;
      into.pauses.addAll(pauses);
      if (!pauses.isEmpty()) {
        stopped.add(gap);
      }
    }
    long accounted =
        stopped.stream()
            .mapToLong(Gap::to)
            .reduce(Math.max(through, effort.answers().end()), Math::max);
    for (Gap out : outages(recent, stopped, accounted)) {
      Stops into = out.to() <= through ? settled : later;
      boolean withheld =
          Stream.concat(settled.pauses.stream(), later.pauses.stream())
              .filter(pause -> out.overlaps(pause.atMillis(), end(pause)))
              .anyMatch(PauseFinder::wasOrdered);
      into.outages.addAll(Causes.of(out, effort, out.to(), withheld));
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

  /**
   * The gaps between acknowledgements that are not settled, without those that a low rate leaves.
   *
   * @param stopped the gaps between commits that have a pause
   * @param accounted the last gap is known to have lasted until then
   */
  private List<Gap> outages(Unsettled recent, List<Gap> stopped, long accounted) {
    Spans answers = recent.effort().answers();
    // Load may end before this is a pause. In less time, word of a commit may only be on its way.
    Gap lasting = answers.openGap(recent.effort().waitsForTheStore().end());
    boolean lasts = lasting.millis() - lasting.waitMillis() >= IDLE_MILLIS + turnsMillis;
    long settled = recent.settledMillis();
    return Gap.apart(answers.gapsUntil(lasts ? Math.max(accounted, lasting.to()) : accounted))
        .stream()
        .filter(
            gap ->
                gap.millis() >= turnsMillis + Tenth.MILLIS
                    || stopped.stream().anyMatch(stop -> gap.overlaps(stop.from(), stop.to())))
        // One that begins with a late acknowledgement leaves that time to the longer one before it.
        .map(gap -> gap.isCutBy(settled) ? gap.within(settled, gap.to()) : gap)
        .filter(gap -> gap.to() > settled && gap.millis() >= Spans.LEAST_GAP_MILLIS)
        .toList();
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
  private static long settledThrough(
      Unsettled recent, List<Gap> barren, List<Gap> silences, Gap open) {
    long latest = Math.min(open.to() - SETTLING_MILLIS, open.from() + Spans.LEAST_GAP_MILLIS);
    Effort effort = recent.effort();
    return Stream.concat(effort.commits().gaps().stream(), effort.answers().gaps().stream())
        .mapToLong(Gap::to)
        .filter(end -> end < latest)
        .filter(
            end ->
                Stream.concat(barren.stream(), silences.stream())
                    .noneMatch(gap -> gap.isCutBy(end)))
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
