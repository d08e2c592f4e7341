package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.binlog.Gtid;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * MariaDB's {@code RESET MASTER} during a run. It begins a new history, as a clone does.
 *
 * @param name tells it from other resets
 * @param forgotten stands for the GTIDs that it wiped, unless someone has set them again. Without
 *     these, the positions of a member that has had two sources would fall
 */
record Reset(String name, GtidSet forgotten) {
  static final Reset NONE = new Reset("", new GtidSet());

  /** No commit has followed it yet. */
  static final Reset UNFINISHED = new Reset(" reset", new GtidSet());

  /** More than a file has before its first commit. */
  private static final int FIRST_EVENTS = 20;

  /** Looks at a binlog from which no file was purged, and whose head lists these commits. */
  static Reset find(
      Connection connection, List<String> files, GtidSet listed, StartingCommits start)
      throws SQLException {
    if (start.commits().size() == 0) {
      return NONE;
    }
    if (listed.containsAll(start.commits())) {
      return new Reset(" reset after " + listed.size(), new GtidSet());
    }
    for (String file : files) {
      Optional<Gtid> first =
          BinlogEvent.list(connection, file, GtidPlace.FILE_START, FIRST_EVENTS).stream()
              .flatMap(event -> event.gtid().stream())
              .map(Gtid::ofMariadb)
              .findFirst();
      if (first.isPresent()) {
        return first
            .filter(start::isLater)
            .map(gtid -> new Reset(" reset before " + gtid, start.mostBefore(gtid)))
            .orElse(NONE);
      }
    }
    return UNFINISHED;
  }
}
