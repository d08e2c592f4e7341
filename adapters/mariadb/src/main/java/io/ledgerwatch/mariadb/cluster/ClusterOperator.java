package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.Optional;

/** Does for a throwaway cluster what its servers leave to a person. */
interface ClusterOperator {
  /** A member that could not apply a commit is evidence, and is left as it is for this long. */
  Duration INQUEST = Duration.ofSeconds(30);

  Duration FAILOVER_LIMIT = Duration.ofSeconds(45);

  /** Brings the first cluster up. */
  default void form() {
    Retry.within(
        Duration.ofMinutes(2),
        "the members did not form a cluster; see their logs",
        () -> {
          tend();
          unformed()
              .ifPresent(
                  why -> {
                    throw new StoreException(StoreException.Kind.NOT_YET, why);
                  });
        });
  }

  /** What the first cluster still lacks. */
  default Optional<String> unformed() {
    return ailment();
  }

  /** Looks at every member, and does what is due. */
  void tend();

  /** What was amiss at the last look. */
  default Optional<String> ailment() {
    return Optional.empty();
  }

  /** Returns once another member takes the writes. */
  default void failover() {
    throw new UnsupportedOperationException("this store cannot be told to fail over");
  }
}
