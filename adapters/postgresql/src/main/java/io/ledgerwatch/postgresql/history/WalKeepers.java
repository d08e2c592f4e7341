package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds standbys that have the primary's WAL, and so may have kept more of it. */
final class WalKeepers {
  /** A manager has the others follow a new primary within a turn or two, each of up to 10 s. */
  private static final Duration TO_FOLLOW = Duration.ofSeconds(20);

  private final Members members;
  private @Nullable Lineage awaited;
  private long awaitedSince;

  WalKeepers(Members members) {
    this.members = members;
  }

  /** Fails as "unavailable" while a member that has not been tried may be about to follow. */
  Optional<PostgresServer> another(PostgresServer primary, List<PostgresServer> tried) {
    Lineage lineage = Lineage.of(primary);
    List<PostgresServer> left =
        members.servers().stream().filter(server -> !tried.contains(server)).toList();
    Optional<PostgresServer> found =
        Pool.askEach(left, Lineage::of).entrySet().stream()
            .filter(answer -> answer.getValue().equals(lineage))
            .map(answer -> left.get(answer.getKey()))
            .findFirst();
    if (found.isEmpty() && !left.isEmpty() && mayFollow(lineage)) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "the primary lacks WAL that " + left.get(0).endpoint() + " may have");
    }
    return found;
  }

  private synchronized boolean mayFollow(Lineage lineage) {
    if (!lineage.equals(awaited)) {
      awaited = lineage;
      awaitedSince = System.nanoTime();
    }
    return System.nanoTime() - awaitedSince < TO_FOLLOW.toNanos();
  }
}
