package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;

/**
 * The GTIDs that a MySQL member has, and that no file of its binlog ever listed.
 *
 * @param copied those that came with its rows, by a clone or a dump
 * @param declared those that someone has added to {@code gtid_purged} during the run. They do not
 *     count, since nothing tells between which commits they were added
 * @param logged all its others, when this was found out. A clone or a reset makes them unlogged
 */
record Unlogged(GtidSet copied, GtidSet declared, GtidSet logged) {
  static final Unlogged NONE = new Unlogged(new GtidSet(), new GtidSet(), new GtidSet());

  /** The login may not read the table, or the server has no plugin for clones. */
  private static final Set<Integer> NO_RECORD = Set.of(1142, 1146);

  /** What the member's last clone brought, if it tells this login. It cuts a long set short. */
  static Optional<GtidSet> cloned(Connection connection) throws SQLException {
    try {
      return Sql.text(
              connection,
              "SELECT gtid_executed FROM performance_schema.clone_status WHERE state = 'Completed' AND gtid_executed <> '' AND length(gtid_executed) < 4000")
          .map(GtidSet::parse);
    } catch (SQLException e) {
      if (!NO_RECORD.contains(e.getErrorCode())) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Sorts those that the member has now. It goes by the run's start; for a member that got its rows
   * since, by its own record of that clone; and failing that, by this earlier look at it.
   */
  Unlogged then(
      GtidSet unlogged, GtidSet executed, StartingCommits start, Optional<GtidSet> cloned) {
    GtidSet loggedNow = executed.without(unlogged);
    boolean sameBinlog = logged.size() > 0 && loggedNow.containsAll(logged);
    GtidSet added =
        start
            .declared(unlogged, executed)
            .or(
                () ->
                    cloned
                        // The record outlives a later load from a dump. The binlog then begins
                        // further on.
                        .filter(
                            clone ->
                                clone.containsAll(start.commits())
                                    && unlogged.containsAll(clone)
                                    && !loggedNow.goesOnFrom(unlogged.without(clone)))
                        .or(() -> Optional.of(copied).filter(any -> sameBinlog))
                        .map(unlogged::without))
            .orElseGet(GtidSet::new);
    return new Unlogged(unlogged.without(added), added, loggedNow);
  }

  /** Whether a later look can tell that it meets the same binlog. */
  boolean canBeRecognised() {
    return copied.size() == 0 || logged.size() > 0;
  }
}
