package io.ledgerwatch.api;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A follower's own count of the changes that it was sent and has left out, with no error. A rise
 * fails the run, or makes it inconclusive where not {@link #countsOnlyTheRun}.
 */
public interface Drops {
  /** The count has a change this long after the follower has gone past it, if not sooner. */
  Duration LAG = Duration.ofMillis(2500);

  /**
   * Only a rise matters: it may count from any time before the run, and may start again. It answers
   * "not yet", with words for the user, while it cannot vouch for what it has gone past.
   */
  CompletableFuture<Long> count();

  /** False if the count can also rise though no change of the run's was left out. */
  default CompletableFuture<Boolean> countsOnlyTheRun() {
    return CompletableFuture.completedFuture(true);
  }

  /** Whether it counts only writes to markers, each of which is a commit by itself. */
  default boolean countsMarkers() {
    return false;
  }

  /** What it leaves out by design in every run, as words after its name, for the report. */
  default Optional<String> excluded() {
    return Optional.empty();
  }

  /**
   * How it may have left changes of this run out uncounted, as words after its name. That bars a
   * pass.
   */
  default CompletableFuture<Optional<String>> blindSpot() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Where not {@link #countsOnlyTheRun}: what a rise shows, as words after the follower's name. */
  default CompletableFuture<Optional<String>> doubt() {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
