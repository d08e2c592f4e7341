package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The table that gives commits their positions, and so holds a run's history.
 *
 * <p>A heartbeat moves all commits that it sees in the {@link Journal} into this table. A row has
 * one line for each position above {@code previous_id} and through {@code id}. The cut commits with
 * the heartbeat, so neither a failover nor an unknown outcome can separate the two, and the lock on
 * the heartbeat's row keeps cuts in single file.
 */
public record Cuts(String table) {
  private static final int COMMITS_PER_CUT_ROW = 256;
  private static final int COMMITS_PER_QUERY = 16_384;

  private record CutRow(long id, long previousId, String body) {}

  /** Gives the empty tables their first position. */
  public void begin(Connection connection) throws SQLException {
    insertCut(connection, 0, List.of(RowImages.NO_ROWS));
  }

  /** Gives positions to the commits that are visible, and then to the heartbeat that calls this. */
  void cut(Connection connection, Journal journal, List<RowImages> heartbeat) throws SQLException {
    long newest = newest(connection);
    List<String> lines = new ArrayList<>(journal.take(connection));
    lines.add(RowImages.encode(heartbeat));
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
          Sql.list(
              connection,
              row -> new CutRow(row.getLong(1), row.getLong(2), row.getString(3)),
              query,
              position,
              end + COMMITS_PER_CUT_ROW,
              end)) {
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

  private long position(Connection connection, String select) throws SQLException {
    return Sql.text(connection, "SELECT " + select.formatted(table))
        .map(Long::valueOf)
        .orElseThrow(
            () ->
                new StoreException(
                    StoreException.Kind.UNAVAILABLE, "the table " + table + " is empty"));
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
