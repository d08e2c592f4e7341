package io.ledgerwatch.sql;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A team's pooler or balancer, through which transfers go, and nothing else. */
public final class WriteEndpoint {
  /** A balancer takes a few health checks to find a new cluster. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private WriteEndpoint() {}

  /** Whether a batch moves money. A fence and a heartbeat do not. */
  public static boolean isFor(Transactions batch) {
    return !batch.payments().isEmpty()
        || IntStream.range(0, batch.keys().size())
            .anyMatch(write -> SqlTable.of(batch.keys().get(write)) == SqlTable.ACCOUNT);
  }

  /**
   * Refuses one that does not lead to the store.
   *
   * @param place says in words where a connection has led
   * @param meant what it says on each member that takes writes
   */
  public static void require(
      Connections pooler, Connections.Work<String> place, Supplier<Collection<String>> meant) {
    Retry.within(
        PATIENCE,
        "store.write_endpoint does not lead to the store",
        () -> {
          Collection<String> members = meant.get();
          String reached = pooler.call(place);
          if (!members.contains(reached)) {
            pooler.giveBack(pooler.take(), false); // A new connection may be led elsewhere.
            throw new StoreException(
                StoreException.Kind.UNAVAILABLE,
                "it reaches %s, and store.endpoints take writes in %s"
                    .formatted(reached, String.join(" and ", members)));
          }
        });
  }
}
