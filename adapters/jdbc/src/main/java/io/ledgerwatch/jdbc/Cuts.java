package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The table that gives commits their positions, and so holds a run's history.
 *
 * <p>A heartbeat moves all commits that it sees in the {@link Journal} into this table. A row has
 * one line for each position above {@code previous_id} and through {@code id}. The cut commits with
 * the heartbeat, so neither a failover nor an unknown outcome can separate the two. A backlog is
 * first moved by cuts that have no heartbeat. The lock on the last row keeps all cuts in single
 * file.
 */
public record Cuts(String table) {
  private static final int COMMITS_PER_CUT_ROW = 256;
  private static final int COMMITS_PER_QUERY = 16_384;
  private static final int COMMITS_PER_SEARCH = 1_024;

  record CutRow(long id, long previousId, String body) {}

  /** Gives the empty tables their first position. */
  public void begin(Connection connection) throws SQLException {
    insertCut(connection, 0, List.of(RowImages.NO_ROWS));
  }

  /** Gives positions to the commits that are visible, and then to the heartbeat that calls this. */
  void cut(Connection connection, Journal journal, List<RowImages> heartbeat) throws SQLException {
    long newest = lockLast(connection);
    List<String> lines = new ArrayList<>(journal.take(connection));
    lines.add(RowImages.encode(heartbeat));
    append(connection, newest, lines);
  }

  /** Gives positions to the oldest commits of a journal that is too long for a heartbeat. */
  void cutOldest(Connection connection, Journal journal) throws SQLException {
    long newest = lockLast(connection);
    append(connection, newest, journal.takeOldest(connection));
  }

  /** The row that ends at a position. */
  Optional<CutRow> endingAt(Connection connection, long position) throws SQLException {
    String query = "SELECT id, previous_id, body FROM " + table + " WHERE id = ?";
    return Sql.list(connection, Cuts::row, query, position).stream().findFirst();
  }

  /** Those of some lines that no cut above a position has. It stops once it has found them all. */
  Set<String> lackedAbove(Connection connection, long position, Set<String> lines)
      throws SQLException {
    Set<String> lacked = new HashSet<>(lines);
    String query = "SELECT body FROM " + table + " WHERE id > ? AND id <= ?";
    long newest = newest(connection);
    for (long from = position; from < newest && !lacked.isEmpty(); from += COMMITS_PER_SEARCH) {
      Sql.each(
          connection,
          row -> row.getString(1).lines().forEach(lacked::remove),
          query,
          from,
          from + COMMITS_PER_SEARCH);
    }
    return lacked;
  }

  /** Gives the highest position, which no other transaction can then raise. */
  private long lockLast(Connection connection) throws SQLException {
    // It changes nothing. Not every database can lock a row by a query.
    String lock = "UPDATE " + table + " SET previous_id = ? WHERE id = ? AND previous_id = ?";
    String query = "SELECT id, previous_id FROM %s WHERE id = (SELECT max(id) FROM %1$s)";
    while (true) {
      CutRow last =
          Sql.list(
                  connection,
                  row -> new CutRow(row.getLong(1), row.getLong(2), ""),
                  query.formatted(table))
              .stream()
              .findFirst()
              .orElseThrow(this::empty);
      Sql.update(connection, lock, last.previousId, last.id, last.previousId);
      if (newest(connection) == last.id) {
        return last.id;
      }
    }
  }

  private void append(Connection connection, long newest, List<String> lines) throws SQLException {
    for (int from = 0; from < lines.size(); from += COMMITS_PER_CUT_ROW) {
      insertCut(
          connection,
          newest + from,
          lines.subList(from, Math.min(lines.size(), from + COMMITS_PER_CUT_ROW)));
    }
  }

  /** The highest position that a server has. */
  long newest(Connection connection) throws SQLException {
    return position(connection, "max(id) FROM %s");
  }

  /** The position above which it has all. */
  long start(Connection connection) throws SQLException {
    return position(connection, "previous_id FROM %s WHERE id = (SELECT min(id) FROM %1$s)");
  }

  /** See {@link io.ledgerwatch.api.RowHistory#changes}. */
  void changes(
      Connection connection, KeyRange range, long after, long through, Consumer<Changes> pages)
      throws SQLException {
    BlockingStore.requireReached(newest(connection), through);
    String query =
        "SELECT id, previous_id, body FROM "
            + table
            + " WHERE id > ? AND id < ? AND previous_id < ? ORDER BY id";
    long position = after;
    while (position < through) {
      long end = Math.min(through, position + COMMITS_PER_QUERY);
      Changes page = new Changes(64);
      for (CutRow cut :
          Sql.list(connection, Cuts::row, query, position, end + COMMITS_PER_CUT_ROW, end)) {
        if (cut.previousId > position) {
          break;
        }
        list(cut, range, position, Math.min(end, cut.id), page);
        position = Math.min(end, cut.id);
      }
      if (position < end) {
        throw new StoreException(
            StoreException.Kind.COLLECTED,
            "the table " + table + " has no row for position " + (position + 1));
      }
      if (page.size() > 0) {
        pages.accept(page);
      }
    }
  }

  /** Deletes the history below a position. The last cut stays, as the next one continues it. */
  void trim(Connection connection, long position) throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM " + table + " WHERE id < ?",
        Math.min(position, newest(connection)));
  }

  private static CutRow row(ResultSet row) throws SQLException {
    return new CutRow(row.getLong(1), row.getLong(2), row.getString(3));
  }

  private long position(Connection connection, String select) throws SQLException {
    return Sql.text(connection, "SELECT " + select.formatted(table))
        .map(Long::valueOf)
        .orElseThrow(this::empty);
  }

  private StoreException empty() {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "the table " + table + " is empty");
  }

  private void list(CutRow cut, KeyRange range, long after, long through, Changes into) {
    try {
      String[] lines = cut.body.split("\n", -1);
      if (lines.length != cut.id - cut.previousId) {
        throw new IllegalArgumentException("it has " + lines.length + " lines");
      }
      for (long position = after + 1; position <= through; position++) {
        long at = position;
        RowImages.decode(
            lines[(int) (at - cut.previousId - 1)],
            range::contains,
            row -> into.add(at, row.key(), row.before(), row.after()));
      }
    } catch (IllegalArgumentException e) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "row %d of the table %s is damaged: %s".formatted(cut.id, table, e.getMessage()),
          e);
    }
  }

  private void insertCut(Connection connection, long previous, List<String> lines)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO " + table + " (id, previous_id, body) VALUES (?, ?, ?)",
        previous + lines.size(),
        previous,
        String.join("\n", lines));
  }
}
