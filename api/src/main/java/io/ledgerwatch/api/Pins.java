package io.ledgerwatch.api;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The ability to hold old versions, or at least to be told which may be collected. */
public interface Pins {
  /** The name of a run's pin. */
  String AUDIT = "audit";

  /** The name of the doctor's pin. A store outside Ledgerwatch is given only these two. */
  String DOCTOR = "doctor";

  /**
   * Asks every copy to keep this version and all later ones, until the lease ends. A pin only moves
   * forward: a lower version renews the lease and nothing else. Completes once the store has
   * registered the pin. It may fail as "collected" if the pinned version is gone, which makes the
   * run inconclusive.
   *
   * @return the share of the store's budget for history that is in use, where 1 means that pinned
   *     versions are about to be lost
   */
  CompletableFuture<Double> pin(String name, long version, Duration lease);

  /**
   * The same, with each copy's own position. Only a store whose members differ in their positions
   * needs to override it.
   */
  default CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
    return pin(name, Collections.min(positions.values()), lease);
  }

  CompletableFuture<Void> unpin(String name);

  /**
   * What kept the last pin from doing all of its work, as a sentence for the report: a refused
   * compaction, say. A pin that can tell the share in use gives it despite such trouble, so that
   * load pauses before the store is full. It does not block.
   */
  default Optional<String> trouble() {
    return Optional.empty();
  }
}
