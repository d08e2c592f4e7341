package io.ledgerwatch.postgresql.cluster;

import java.util.Optional;

/** Whoever looks after a throwaway cluster's members for the launcher. */
interface Operator {
  /** Takes the next step that the cluster needs, and returns whether it is whole. */
  boolean tend();

  /** Empty until it has been given what a new primary needs. */
  Optional<ManagedServer> primary();

  /** Why it could not replace the primary now, if it could not. */
  default Optional<String> ailment() {
    return primary().isPresent() ? Optional.empty() : Optional.of("an election is under way");
  }

  /** The slower upkeep of one standby. It is called every few seconds, beside {@link #tend}. */
  void keepUp(ManagedServer standby, ManagedServer primary);

  /** Makes another member the primary, and returns once it is. */
  void failover();
}
