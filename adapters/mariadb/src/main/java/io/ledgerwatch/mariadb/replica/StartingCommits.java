package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * The cluster when the run made its tables. An administrator can change a member's set of GTIDs
 * with no commit, and this is the measure by which such a change is known.
 *
 * @param commits the source's, or those of some of its origins; empty if they are not known
 * @param serverIds those of all members
 */
public record StartingCommits(GtidSet commits, List<String> serverIds) {
  /**
   * The text that {@link #parse} reads. If it has no room for all origins, the source's own is
   * enough: whatever a member never logged of the others then counts at no time of the run.
   */
  public static String note(Connection source, MariaOptions options, List<String> serverIds)
      throws SQLException {
    return note(
        GtidSet.executedText(source, options.product()),
        Sql.text(source, "SELECT " + MemberRole.origin(options)).orElseThrow(),
        serverIds);
  }

  static String note(String executed, String ownOrigin, List<String> serverIds) {
    String ids = ";" + String.join(";", serverIds);
    StringJoiner note = new StringJoiner(",", "", ids);
    List<String> origins =
        Stream.of(executed.split(",", -1))
            .sorted(Comparator.comparing(origin -> !origin.startsWith(ownOrigin)))
            .toList();
    for (String origin : origins) {
      if (StartNote.COMMITS.canHold(origin + "," + note)) {
        note.add(origin);
      }
    }
    return note.toString();
  }

  static StartingCommits parse(String note) {
    List<String> parts = List.of(note.split(";", -1));
    return new StartingCommits(GtidSet.parse(parts.get(0)), parts.subList(1, parts.size()));
  }

  /**
   * Which of the GTIDs that MySQL never logged were added to {@code gtid_purged} during the run.
   * Nobody can add one that the server has, so a set that includes the start came with a copy of
   * the run's rows. If the member lacks the start, its tables came from another cluster. In both
   * cases the start cannot tell.
   */
  Optional<GtidSet> declared(GtidSet unlogged, GtidSet executed) {
    return unlogged.containsAll(commits) || !executed.containsAll(commits)
        ? Optional.empty()
        : Optional.of(unlogged.without(commits));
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
