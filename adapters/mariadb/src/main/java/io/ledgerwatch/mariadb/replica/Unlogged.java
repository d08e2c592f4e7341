package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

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

  /** The GTIDs that a member's binlog lists, or did before its files were purged. */
  static GtidSet everLogged(Connection connection) throws SQLException {
    GtidSet listed = GtidPlace.startOf(connection, Binlog.files(connection).get(0)).before();
    GtidSet purged = GtidSet.parse(purgedText(connection));
    return GtidSet.executed(connection, Product.MYSQL).without(purged).with(listed);
  }

  static String purgedText(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT @@global.gtid_purged").orElse("");
  }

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
   * Sorts those that the member has now. It goes by the run's start, or, for a member that got its
   * rows since, by its own record of that clone. A dump leaves no record, so then all of them
   * count, unless there is a sign that some were only declared.
   *
   * <p>This earlier look and the other members can only forbid that count, and never choose
   * another. So all processes that give a position for a commit give the same one.
   *
   * @param loggedElsewhere asks the other members what their binlogs have ever listed
   * @throws StoreException if nothing tells which of them count
   */
  Unlogged then(
      GtidSet unlogged,
      GtidSet executed,
      StartingCommits start,
      Optional<GtidSet> cloned,
      Supplier<GtidSet> loggedElsewhere) {
    GtidSet loggedNow = executed.without(unlogged);
    Optional<GtidSet> added =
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
                        .map(unlogged::without));
    if (added.isPresent()) {
      return new Unlogged(unlogged.without(added.get()), added.get(), loggedNow);
    }
    if (logged.size() > 0 && loggedNow.containsAll(logged)) {
      requireNone(unlogged.without(copied));
    } else if (start.commits().size() > 0 && unlogged.containsAll(start.commits())) {
      GtidSet foreign =
          unlogged.withoutOriginsOf(start.commits().with(copied).with(logged).with(loggedNow));
      requireNone(foreign.size() == 0 ? foreign : foreign.withoutOriginsOf(loggedElsewhere.get()));
    }
    return new Unlogged(unlogged, new GtidSet(), loggedNow);
  }

  private static void requireNone(GtidSet unexplained) {
    if (unexplained.size() > 0) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "its commits cannot be numbered: it was loaded from a dump or a clone, and nothing shows that %d of the GTIDs in its gtid_purged came with those rows"
              .formatted(unexplained.size()));
    }
  }

  /** Whether a later look can tell that it meets the same binlog. */
  boolean canBeRecognised() {
    return copied.size() == 0 || logged.size() > 0;
  }
}
