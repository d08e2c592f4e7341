package io.ledgerwatch.mariadb;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Transfers as XA transactions. One that is prepared and never decided holds the lock of its
 * receipt, so its fence waits until it has been rolled back here. Nobody was told that it has
 * committed, so that is always allowed, even if its worker is only slow.
 */
final class TwoPhase {
  private static final String OURS = "ledgerwatch-";
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final AtomicLong lookedAt = new AtomicLong(System.nanoTime());
  private volatile Set<String> undecided = Set.of();

  /** For one transaction. After a deadlock it has ended already, and must still be rolled back. */
  static TransactionBounds bounds() {
    String id = " '" + OURS + UUID.randomUUID() + "'";
    return new TransactionBounds(
        "XA START" + id,
        List.of("XA END" + id, "XA PREPARE" + id),
        "XA COMMIT" + id,
        List.of("?XA END" + id, "XA ROLLBACK" + id));
  }

  /** True at most once in each period. */
  boolean isDue() {
    long last = lookedAt.get();
    long now = System.nanoTime();
    return now - last > BETWEEN_LOOKS.toNanos() && lookedAt.compareAndSet(last, now);
  }

  /** Rolls back the transactions that were already prepared at the last look. */
  boolean rollBackAbandoned(Connection connection) throws SQLException {
    Set<String> before = undecided;
    undecided = Set.copyOf(Sql.list(connection, row -> row.getString("data"), "XA RECOVER"));
    for (String id : undecided) {
      if (before.contains(id) && id.matches(OURS + "[0-9a-f-]+")) {
        Sql.execute(connection, "XA ROLLBACK '" + id + "'");
      }
    }
    return true;
  }
}
