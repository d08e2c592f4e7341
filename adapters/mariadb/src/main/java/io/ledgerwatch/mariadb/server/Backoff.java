package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Dials a server that is down only a few times a second; other calls get the last failure at once.
 * A rejoining node is down for many seconds, and every reader's tries would take its CPU.
 */
final class Backoff implements Connections.Opener {
  static final Duration GAP = Duration.ofMillis(400);

  private final Connections.Opener opener;
  private final LongSupplier nanoTime;
  private @Nullable SQLException failure;
  private long triedAt;

  Backoff(Connections.Opener opener, LongSupplier nanoTime) {
    this.opener = opener;
    this.nanoTime = nanoTime;
  }

  @Override
  public Connection open() throws SQLException {
    takeTurn();
    try {
      Connection connection = opener.open();
      ended(null);
      return connection;
    } catch (SQLException e) {
      ended(e);
      throw e;
    }
  }

  private synchronized void takeTurn() throws SQLException {
    long now = nanoTime.getAsLong();
    if (failure != null && now - triedAt < GAP.toNanos()) {
      throw failure;
    }
    triedAt = now;
  }

  private synchronized void ended(@Nullable SQLException cause) {
    failure = cause;
  }
}
