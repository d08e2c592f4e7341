package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Snapshots of a group's member. Where all write, a member can show a commit of its own while it
 * has yet to apply heartbeats that come before that, and the audit could not place such a snapshot.
 * So one counts only if its markers are still the same once the member has all commits below its
 * last.
 */
public record GroupSnapshots(
    Connections connections, Reads reads, Supplier<CompletableFuture<Snapshots.Snapshot>> plain) {
  private static final KeyRange MARKERS = KeyRange.table(Keys.MARKERS);
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(2);

  /** Blocks. */
  public Snapshots.Snapshot open() {
    String onePrimary = "SELECT 1 FROM dual WHERE @@group_replication_single_primary_mode";
    boolean allWrite = connections.call(on -> Sql.text(on, onePrimary)).isEmpty();
    long deadline = System.nanoTime() + LIMIT.toNanos();
    do {
      Snapshots.Snapshot snapshot = plain.get().join();
      boolean counts = false;
      try {
        counts =
            !allWrite
                || connections.call(on -> catchesUp(on, deadline) && hasMarkersOf(on, snapshot));
      } finally {
        if (!counts) {
          snapshot.close();
        }
      }
      if (counts) {
        return snapshot;
      }
    } while (System.nanoTime() - deadline < 0);
    throw new StoreException(
        StoreException.Kind.UNAVAILABLE, "it shows commits out of the group's order");
  }

  private static boolean catchesUp(Connection now, long deadline) throws SQLException {
    GtidSet executed = GtidSet.executed(now, Product.MYSQL);
    GtidSet due = GroupNumbers.of(now).filled(executed);
    while (!executed.containsAll(due) && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(RETRY.toNanos());
      executed = GtidSet.executed(now, Product.MYSQL);
    }
    return executed.containsAll(due);
  }

  private boolean hasMarkersOf(Connection now, Snapshots.Snapshot snapshot) throws SQLException {
    List<String> present = new ArrayList<>();
    List<String> shown = new ArrayList<>();
    reads.scan(now, MARKERS, page -> add(page, present));
    snapshot.scan(MARKERS, page -> add(page, shown)).join();
    return present.equals(shown);
  }

  private static void add(Rows page, List<String> into) {
    for (int i = 0; i < page.size(); i++) {
      into.add(Arrays.toString(page.values().get(i)));
    }
  }
}
