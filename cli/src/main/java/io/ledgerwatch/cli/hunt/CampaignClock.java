package io.ledgerwatch.cli.hunt;

import java.time.Duration;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** How long a campaign has run, in all of its starts, and how long it has still to go. */
final class CampaignClock {
  private final LongSupplier nanoTime;
  private final long startedAt;
  private final Duration before;
  private final Optional<Duration> limit;
  private final IntSupplier jobs;
  private Duration inRuns = Duration.ZERO;
  private long runs;

  /**
   * Starts now.
   *
   * @param before how long its earlier starts had run
   * @param limit no run starts after this time
   */
  CampaignClock(
      LongSupplier nanoTime, Duration before, Optional<Duration> limit, IntSupplier jobs) {
    this.nanoTime = nanoTime;
    this.before = before;
    this.limit = limit;
    this.jobs = jobs;
    startedAt = nanoTime.getAsLong();
  }

  Duration elapsed() {
    return before.plusNanos(nanoTime.getAsLong() - startedAt);
  }

  boolean isOver() {
    return limit.filter(time -> elapsed().compareTo(time) > 0).isPresent();
  }

  /** Takes a run that has just ended. */
  synchronized void ran(Duration startedAfter) {
    inRuns = inRuns.plus(elapsed().minus(startedAfter));
    runs++;
  }

  /** An estimate, for so many seeds that have yet to start or to end. */
  synchronized Optional<Duration> left(long seeds) {
    Duration each = runs == 0 ? Duration.ZERO : inRuns.dividedBy(runs);
    // The runs that are under way are half done, on average.
    int atOnce = jobs.getAsInt();
    Duration bySeeds =
        each.multipliedBy(Math.max(seeds, atOnce)).dividedBy(atOnce).minus(each.dividedBy(2));
    Optional<Duration> byLimit = limit.map(time -> time.minus(elapsed()).plus(each));
    return runs == 0
        ? byLimit
        : Optional.of(byLimit.filter(time -> time.compareTo(bySeeds) < 0).orElse(bySeeds));
  }
}
