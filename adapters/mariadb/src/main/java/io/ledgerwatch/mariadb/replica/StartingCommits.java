package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.Product;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cluster when the run made its tables. An administrator can change a member's set of GTIDs
 * with no commit, and this is the measure by which such a change is known.
 *
 * @param commits the source's; empty if they are not known
 * @param serverIds those of all members
 */
public record StartingCommits(GtidSet commits, List<String> serverIds) {
  /** The text that {@link #parse} reads. */
  public static String note(Connection source, Product product, List<String> serverIds)
      throws SQLException {
    return GtidSet.executedText(source, product) + ";" + String.join(";", serverIds);
  }

  static StartingCommits parse(String note) {
    List<String> parts = List.of(note.split(";", -1));
    return new StartingCommits(GtidSet.parse(parts.get(0)), parts.subList(1, parts.size()));
  }

  /**
   * Which of the GTIDs that MySQL never logged were added to {@code gtid_purged} during the run.
   * Nobody can add one that the server has, so a set that includes the start came with a copy of
   * the run's rows. If the member lacks the start, its tables came from another cluster.
   */
  GtidSet declared(GtidSet unlogged, GtidSet executed) {
    return unlogged.containsAll(commits) || !executed.containsAll(commits)
        ? new GtidSet()
        : unlogged.without(commits);
  }

  /** Whether one of MariaDB's has a higher number than any that its domain had at the start. */
  boolean isLater(Gtid gtid) {
    return commits.reaches(new Gtid(gtid.origin(), 1)) && !commits.reaches(gtid);
  }

  /** The most that MariaDB can have had before a commit: each server made the one before it. */
  GtidSet mostBefore(Gtid gtid) {
    GtidSet most = commits.copy();
    Stream.concat(
            Stream.of(gtid.origin()), serverIds.stream().map(id -> gtid.domain() + "-" + id + "-"))
        .forEach(origin -> most.add(new Gtid(origin, gtid.number() - 1)));
    return most;
  }
}
