package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The two tables that hold a run's history.
 *
 * <p>The table {@code journal} has a row for each commit that has no position yet. A transaction
 * inserts that row last, while it holds the lock of every row that it wrote. So if one transaction
 * overwrote another, or began after the other was acknowledged, it has the higher id, and whoever
 * sees it also sees the other. The ids may have gaps of any size.
 *
 * <p>A heartbeat moves all journal rows that it sees, in the order of their ids, into the table
 * {@code cut}. A row of that table has one line for each position above {@code previous_id} and
 * through {@code id}. The cut commits with the heartbeat, so neither a failover nor an unknown
 * outcome can separate the two, and the lock on the heartbeat's row keeps cuts in single file.
 */
record JournalHistory(JournalTables tables) {
  private static final int COMMITS_PER_CUT_ROW = 256;
  private static final int COMMITS_PER_QUERY = 16_384;

  /** The positions that a server has: those above {@code start} and through {@code newest}. */
  record Extent(long start, long newest) {}

  private record Entry(long id, String body) {}

  private record CutRow(long id, long previousId, String body) {}

  /** Gives the empty tables their first position. */
  void begin(Connection connection) throws SQLException {
    insertCut(connection, 0, List.of(RowImages.NO_ROWS));
  }

  /** It must be the last statement of its transaction. */
  void append(Connection connection, List<RowImages> rows) throws SQLException {
    Sql.update(
        connection, "INSERT INTO " + journal() + " (body) VALUES (?)", RowImages.encode(rows));
  }

  /** Gives positions to the commits that are visible, and then to the heartbeat that calls this. */
  void cut(Connection connection, List<RowImages> heartbeat) throws SQLException {
    long newest = extent(connection).newest();
    List<Entry> entries = entries(connection);
    // A range or a list of ids could make the server wait for rows that are not committed yet.
    try (PreparedStatement delete =
        connection.prepareStatement("DELETE FROM " + journal() + " WHERE id = ?")) {
      for (Entry entry : entries) {
        delete.setLong(1, entry.id);
        delete.addBatch();
      }
      if (!entries.isEmpty()) { // Some drivers refuse an empty batch.
        delete.executeBatch();
      }
    }
    List<String> lines =
        Stream.concat(entries.stream().map(Entry::body), Stream.of(RowImages.encode(heartbeat)))
            .toList();
    for (int from = 0; from < lines.size(); from += COMMITS_PER_CUT_ROW) {
      insertCut(
          connection,
          newest + from,
          lines.subList(from, Math.min(lines.size(), from + COMMITS_PER_CUT_ROW)));
    }
  }

  /** For each row, the net change by the visible commits that have no position yet. */
  NavigableMap<Long, RowImages> uncut(Connection connection) throws SQLException {
    NavigableMap<Long, RowImages> net = new TreeMap<>();
    for (Entry entry : entries(connection)) {
      RowImages.decode(entry.body).forEach(row -> net.merge(row.key(), row, RowImages::followedBy));
    }
    return net;
  }

  Extent extent(Connection connection) throws SQLException {
    String query =
        "SELECT previous_id, (SELECT max(id) FROM %s) FROM %1$s WHERE id = (SELECT min(id) FROM %1$s)"
            .formatted(cuts());
    return Sql.list(connection, row -> new Extent(row.getLong(1), row.getLong(2)), query).stream()
        .findFirst()
        .orElseThrow(
            () ->
                new StoreException(
                    StoreException.Kind.UNAVAILABLE, "the table " + cuts() + " is empty"));
  }

  /** See {@link io.ledgerwatch.api.RowHistory#changes}. */
  void changes(
      Connection connection, KeyRange range, long after, long through, Consumer<Changes> pages)
      throws SQLException {
    BlockingStore.requireReached(extent(connection).newest(), through);
    String query =
        "SELECT id, previous_id, body FROM "
            + cuts()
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
            "the table " + cuts() + " has no row for position " + (position + 1));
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
        "DELETE FROM " + cuts() + " WHERE id < ?",
        Math.min(position, extent(connection).newest()));
  }

  private void list(CutRow cut, KeyRange range, long after, long through, Changes into) {
    try {
      String[] lines = cut.body.split("\n", -1);
      if (lines.length != cut.id - cut.previousId) {
        throw new IllegalArgumentException("it has " + lines.length + " lines");
      }
      for (long position = after + 1; position <= through; position++) {
        for (RowImages row : RowImages.decode(lines[(int) (position - cut.previousId - 1)])) {
          if (range.contains(row.key())) {
            into.add(position, row.key(), row.before(), row.after());
          }
        }
      }
    } catch (IllegalArgumentException e) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "row %d of the table %s is damaged: %s".formatted(cut.id, cuts(), e.getMessage()),
          e);
    }
  }

  /** One statement reads them all, so that they come from one snapshot. */
  private List<Entry> entries(Connection connection) throws SQLException {
    return Sql.list(
        connection,
        row -> new Entry(row.getLong(1), row.getString(2)),
        "SELECT id, body FROM " + journal() + " ORDER BY id");
  }

  private void insertCut(Connection connection, long previous, List<String> lines)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO " + cuts() + " (id, previous_id, body) VALUES (?, ?, ?)",
        previous + lines.size(),
        previous,
        String.join("\n", lines));
  }

  private String journal() {
    return tables.name(JournalTables.JOURNAL);
  }

  private String cuts() {
    return tables.name(JournalTables.CUT);
  }
}
