package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.binlog.LoggedStatement;
import io.ledgerwatch.mariadb.binlog.Steps;
import io.ledgerwatch.mariadb.binlog.Writes;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commits that one node made outside the cluster, as with {@code wsrep_on = OFF}. They
 * are in its binlog under another GTID domain. A node that was voted out refuses to stream its
 * binlog, but still lists the events, which name the tables though not the rows.
 */
final class LocalCommits {
  private static final int EVENTS_PER_QUERY = 5000;
  private static final int QUERIES_PER_CALL = 10;
  private static final Pattern STATEMENT = Pattern.compile("(?s)(?:use (`(?:[^`]|``)++`); )?(.*)");

  private final Database database;
  private final Landmarks landmarks;

  /** Where the next search goes on, and the cluster's last position before there. */
  private Landmarks.@Nullable Place next;

  /** The node's GTIDs of other domains when the search last reached the binlog's end. */
  private List<String> searched = List.of();

  /** Whether the node had logged a commit of the cluster's since it started, up to there. */
  private boolean inCluster;

  private boolean rotated;
  private Mishaps.@Nullable LocalCommit found;

  LocalCommits(Database database, Landmarks landmarks) {
    this.database = database;
    this.landmarks = landmarks;
  }

  /** The first above a position. A long binlog is searched over several calls. */
  synchronized Mishaps.@Nullable LocalCommit first(Connection connection, long domain, long after)
      throws SQLException {
    List<String> foreign =
        Stream.of(Sql.text(connection, "SELECT @@gtid_binlog_pos").orElse("").split(",", -1))
            .filter(gtid -> !gtid.isEmpty() && !gtid.startsWith(domain + "-"))
            .toList();
    if (found != null && found.after() < after) {
      found = null;
      searched = List.of();
    }
    if (found == null && !foreign.isEmpty() && !foreign.equals(searched)) {
      searched = search(connection, domain, after) ? foreign : List.of();
    }
    return found;
  }

  synchronized Mishaps.@Nullable LocalCommit found() {
    return found;
  }

  /** Says whether it reached the end. */
  private boolean search(Connection connection, long domain, long after) throws SQLException {
    List<BinlogFile> files = BinlogFile.since(connection, domain, after);
    List<String> names = files.stream().map(BinlogFile::name).toList();
    Landmarks.Place at =
        next != null && next.position() >= after && names.contains(next.file())
            ? next
            : landmarks.before(files.get(0), after);
    inCluster &= at.equals(next);
    next = null; // A state transfer can replace the file, and the query then fails.
    for (int queries = 0; queries < QUERIES_PER_CALL; queries++) {
      List<BinlogEvent> events =
          BinlogEvent.list(connection, at.file(), at.offset(), EVENTS_PER_QUERY);
      at = scan(events, domain, after, at);
      int file = names.indexOf(at.file());
      boolean fileEnds = events.size() < EVENTS_PER_QUERY;
      if (found != null || (fileEnds && file == names.size() - 1)) {
        next = found == null ? at : null;
        return true;
      }
      at =
          fileEnds
              ? new Landmarks.Place(names.get(file + 1), Landmarks.FILE_START, at.position())
              : at;
    }
    next = at;
    return false;
  }

  /**
   * Returns where the last commit among the events begins, or where the last event begins if that
   * commit was already under way at the first.
   */
  Landmarks.Place scan(List<BinlogEvent> events, long domain, long after, Landmarks.Place from) {
    long position = from.position() == BinlogFile.NONE ? after : from.position();
    long resume = events.isEmpty() ? from.offset() : events.get(events.size() - 1).start();
    List<BinlogEvent> commit = new ArrayList<>();
    for (BinlogEvent event : events) {
      if (event.gtid().isPresent()) {
        commit.clear();
        resume = event.start() > from.offset() ? event.start() : resume;
        position = event.sequenceIn(domain).orElse(position);
      }
      inCluster =
          event.sequenceIn(domain).isPresent()
              || (inCluster && (rotated || !event.type().equals("Format_desc")));
      rotated = event.type().equals("Rotate");
      commit.add(event);
      BinlogEvent first = commit.get(0);
      boolean local = first.gtid().isPresent() && first.sequenceIn(domain).isEmpty();
      boolean ends =
          Set.of("Xid", "XA_prepare").contains(event.type())
              || event.info().equals("COMMIT")
              || commit.size() == EVENTS_PER_QUERY;
      if (found == null
          && local
          && ends
          && position >= after
          && writes(commit).isLocal(inCluster)) {
        found = new Mishaps.LocalCommit(first.gtid().orElseThrow(), position);
      }
    }
    return new Landmarks.Place(from.file(), resume, position);
  }

  private Writes writes(List<BinlogEvent> commit) {
    Steps<BinlogEvent> steps = new Steps<>();
    for (BinlogEvent event : commit) {
      if (!event.type().equals("Query") || !steps.follow(event.info())) {
        steps.add(event);
      }
    }
    Writes writes = new Writes();
    for (BinlogEvent event : steps.kept()) {
      Matcher text = STATEMENT.matcher(event.info());
      if (event.type().equals("Table_map")) {
        Stream.of(SqlTable.values())
            .filter(
                table ->
                    event
                        .info()
                        .endsWith("(" + database.name() + "." + database.label(table) + ")"))
            .forEach(writes::rows);
      } else if (event.type().startsWith("Delete_rows")) {
        writes.deletion();
      } else if (event.type().equals("Query") && text.matches()) {
        String current = LoggedStatement.unquoted(Objects.requireNonNullElse(text.group(1), ""));
        writes.statement(LoggedStatement.of(database, current, text.group(2)));
      }
    }
    return writes;
  }
}
