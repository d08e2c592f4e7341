package io.ledgerwatch.jdbc;

import io.ledgerwatch.sql.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spreads new connections over endpoints that all serve the same rows, and passes over dead ones.
 */
final class Gateways implements Connections.Opener {
  private final List<Connections.Opener> gateways;
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  Gateways(List<Connections.Opener> gateways) {
    this.gateways = gateways;
  }

  @Override
  public Connection open() throws SQLException {
    int first = Math.floorMod(turn.getAndIncrement(), gateways.size());
    for (int tried = 0; ; tried++) {
      try {
        return gateways.get((first + tried) % gateways.size()).open();
      } catch (SQLException e) {
        if (tried == gateways.size() - 1) {
          throw e;
        }
      }
    }
  }
}
