package io.ledgerwatch.jdbc;

import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The journal's ids for a database that has no sequence: the monotonic clock, which all processes
 * of a Linux machine share and nothing sets back. The clocks of two machines cannot be compared, so
 * only the machine that made the claim may write. Thread-safe.
 */
final class MachineClock {
  private final String owner;
  private volatile boolean isTheClaimants;

  MachineClock(JournalTables tables) {
    owner = tables.name(JournalTables.OWNER);
  }

  /** Records that this machine's clock is the run's. */
  void claim(Connection connection) throws SQLException {
    Sql.update(connection, "DELETE FROM " + owner + " WHERE id = 2");
    Sql.update(connection, "INSERT INTO " + owner + " (id, body) VALUES (2, ?)", boot());
  }

  /** Two commits that draw the same id collide, and one of them is refused. */
  long nextId(Connection connection) throws SQLException {
    if (!isTheClaimants) {
      Optional<String> claimed =
          Sql.text(connection, "SELECT body FROM " + owner + " WHERE id = 2");
      if (!claimed.equals(Optional.of(boot()))) {
        throw new SQLException(
            "with the dialect's ids_by_clock, only the machine that began the run can write");
      }
      isTheClaimants = true;
    }
    return System.nanoTime();
  }

  private static String boot() throws SQLException {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new SQLException("the dialect's ids_by_clock needs Linux", e);
    }
  }
}
