package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.binlog.Gtid;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A place in a binlog from which a feed can begin.
 *
 * @param before the commits before it; never changed
 * @param afterRestart whether MariaDB may have applied commits here that it did not log
 * @param first the commit that begins here; null at the start of a file
 */
record GtidPlace(
    String file, long offset, GtidSet before, boolean afterRestart, @Nullable Gtid first) {
  static final long FILE_START = 4;
  private static final int HEAD_EVENTS = 4;

  /** The start of a file, after the commits that its head lists. */
  static GtidPlace startOf(Connection connection, String file) throws SQLException {
    List<BinlogEvent> head = BinlogEvent.list(connection, file, FILE_START, HEAD_EVENTS);
    String listed =
        head.stream()
            .filter(event -> Set.of("Previous_gtids", "Gtid_list").contains(event.type()))
            .findFirst()
            .orElseThrow(() -> new SQLException(file + " does not list the GTIDs before it"))
            .info();
    return new GtidPlace(
        file, FILE_START, GtidSet.parse(listed), !BinlogEvent.showRotation(head, file), null);
  }

  GtidPlace alsoAfter(GtidSet unlisted) {
    return new GtidPlace(file, offset, before.with(unlisted), afterRestart, first);
  }
}
