package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reader that lags so far that it still has an earlier run's tables. Every run numbers its
 * cuts from 0, so that reader's history would be taken for this run's. Thread-safe.
 */
final class CurrentRun {
  private final JdbcCluster cluster;
  private volatile @Nullable String ofTheWriter;

  CurrentRun(JdbcCluster cluster) {
    this.cluster = cluster;
  }

  /** A reader never goes back to an earlier run, so this holds for its connection's next reads. */
  void requireOn(JdbcServer reader, Connection connection) throws SQLException {
    String shown = cluster.journal().run(connection);
    if (!shown.equals(ofTheWriter)) {
      ofTheWriter = cluster.writer().call(JdbcServer.QUICK, cluster.journal()::run);
    }
    if (!shown.equals(ofTheWriter)) {
      throw new StoreException(
          StoreException.Kind.NOT_YET,
          reader.endpoint() + " has led to a reader that still has an earlier run's tables");
    }
  }
}
