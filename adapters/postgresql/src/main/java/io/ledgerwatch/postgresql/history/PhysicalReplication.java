package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.sql.SQLException;
import java.util.Optional;

/** A managed service may allow only logical replication. Nothing then bridges a lost slot. */
public final class PhysicalReplication {
  private PhysicalReplication() {}

  /** Starts a stream and ends it at once. It gives a sentence for the user if that is refused. */
  public static Optional<String> warning(PostgresServer primary) {
    Optional<RawWal.Format> format = primary.call(PostgresServer.USUAL, RawWal.Format::on);
    if (format.isEmpty()) {
      return Optional.empty();
    }
    long now = Position.of(primary).newest();
    try (RawWal unused =
        new RawWal(primary, format.get(), now - now % format.get().segmentBytes())) {
      return Optional.empty();
    } catch (SQLException e) {
      return refusal(e)
          .map(
              said ->
                  said
                      + ", so a failover that loses the run's slot ends the run as history-lost; store.options.journal = true needs no slot");
    }
  }

  /** A command that is not known, allowed or supported will not be later either. */
  static Optional<String> refusal(SQLException failure) {
    String said = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return Optional.of("the server refuses physical replication (" + said + ")")
        .filter(any -> String.valueOf(failure.getSQLState()).matches("(42|0A).*"));
  }
}
