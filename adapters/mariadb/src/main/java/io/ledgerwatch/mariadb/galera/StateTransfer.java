package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Finds where a full state transfer has replaced a node's binlog. SQL does not tell of a transfer,
 * so it is known by its traces.
 */
final class StateTransfer {
  /** Above the size of a file that has only its head. */
  private static final int SMALL_BYTES = 1 << 16;

  /** InnoDB gives the time at which a table's definition was last written, or changed hands. */
  private static final String WRITTEN =
      MariaServer.IN_UTC
          + "SELECT min(UNIX_TIMESTAMP(create_time)) FROM information_schema.tables"
          + " WHERE table_schema = ? AND engine = 'InnoDB'";

  private final Database database;
  private final ToLongFunction<BinlogFile> begunAt;
  private volatile Map.Entry<String, Long> known = Map.entry("", 0L);

  /** {@code begunAt} gives the second in which the server began a file. */
  StateTransfer(Database database, ToLongFunction<BinlogFile> begunAt) {
    this.database = database;
    this.begunAt = begunAt;
  }

  /**
   * The position up to which the last transfer stands for the node's commits: 0 if none shows, and
   * {@link BinlogFile#NONE} if no commit has followed it yet.
   *
   * @param life the second in which the server started
   */
  long through(Connection connection, long domain, String life) throws SQLException {
    Map.Entry<String, Long> last = known;
    if (last.getKey().equals(life)) {
      return last.getValue();
    }
    if (!MariaServer.isReady(connection)) {
      return 0;
    }
    List<Map.Entry<String, Long>> sizes = Binlog.sizes(connection);
    List<String> own = sizes.stream().map(Map.Entry::getKey).toList();
    long through = 0;
    // A donor begins a new file, and sends it along. So the joiner has a file that a rotation
    // began, and nothing ended. What it logged after that is its own to keep.
    for (int i = sizes.size() - 2; i >= 0 && through == 0; i--) {
      if (sizes.get(i).getValue() < SMALL_BYTES) {
        BinlogFile.Head sent = BinlogFile.read(connection, domain, sizes.get(i).getKey()).head();
        if (sent.byRotation() && sent.isAll() && sent.after() > 0) {
          through = sent.after();
          own = own.subList(i + 1, own.size());
        }
      }
    }
    through = Math.max(through, byTheTables(connection, domain, Long.parseLong(life), own));
    known = through == BinlogFile.NONE ? last : Map.entry(life, through);
    return through;
  }

  /**
   * With mariabackup the joiner drops the donor's file. But only a transfer writes every table
   * after the server has started, and before it has begun its binlog. The times are by one clock.
   */
  private long byTheTables(Connection connection, long domain, long started, List<String> own)
      throws SQLException {
    long written = Sql.text(connection, WRITTEN, database.name()).map(Long::parseLong).orElse(0L);
    if (written <= started) {
      return 0;
    }
    BinlogFile oldest = BinlogFile.read(connection, domain, own.get(0));
    return !oldest.head().byRotation() && written <= begunAt.applyAsLong(oldest)
        ? beforeFirstCommit(connection, domain, own)
        : 0;
  }

  private static long beforeFirstCommit(Connection connection, long domain, List<String> names)
      throws SQLException {
    for (String name : names) {
      long first = BinlogFile.read(connection, domain, name).first();
      if (first != BinlogFile.NONE) {
        return first - 1;
      }
    }
    return BinlogFile.NONE;
  }
}
