package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a run's rows on a connection. A table that is not there has no rows. A damaged server can
 * show one id twice; that row's value is then both values, as in {@code "95 and 100"}.
 */
public record Reads(Dialect dialect) {
  /** One row for each key, in that order. A key may be asked for twice. */
  public Rows read(Connection connection, long[] keys) throws SQLException {
    Map<Long, byte[]> found = new HashMap<>(keys.length * 2);
    for (SqlTable table : SqlTable.values()) {
      KeyRange own = table.ownKeys();
      long[] ids = Arrays.stream(keys).filter(own::contains).map(Keys::index).sorted().toArray();
      for (int from = 0, to; from < ids.length; from = to) {
        to = Math.min(ids.length, from + dialect.pageRows());
        while (to < ids.length && ids[to] == ids[to - 1]) {
          to++; // An id in two queries would look like a row that is there twice.
        }
        long[] page = Arrays.copyOfRange(ids, from, to);
        collect(connection, table, dialect.byIds(connection, select(table), page), found);
      }
      KeyRange strays = strays(table);
      if (Arrays.stream(keys).anyMatch(strays::contains)) {
        collectStrays(connection, table, found);
      }
    }
    Rows rows = new Rows(0, keys.length);
    for (long key : keys) {
      rows.add(key, found.get(key));
    }
    return rows;
  }

  /** The rows of a range: one page at a time, in key order. */
  public void scan(Connection connection, KeyRange range, Consumer<Rows> pages)
      throws SQLException {
    for (SqlTable table : SqlTable.values()) {
      Optional<KeyRange> own = range.intersect(table.ownKeys());
      if (own.isPresent()) {
        scanOwn(connection, table, own.get(), pages);
      }
      if (range.intersect(strays(table)).isPresent()) {
        Map<Long, byte[]> found = new TreeMap<>();
        collectStrays(connection, table, found);
        found.keySet().removeIf(key -> !range.contains(key));
        if (!found.isEmpty()) {
          Rows rows = new Rows(0, found.size());
          found.forEach(rows::add);
          pages.accept(rows);
        }
      }
    }
  }

  private void scanOwn(Connection connection, SqlTable table, KeyRange range, Consumer<Rows> pages)
      throws SQLException {
    String sql = select(table) + " BETWEEN ? AND ?";
    // While most ids have a row, a page is a range of ids. That spares the server the counting,
    // and the sorting, which is a third of its work.
    boolean dense = true;
    for (long from = range.from(); from < range.to(); ) {
      long to = dense ? Math.min(range.to(), from + dialect.pageRows()) : range.to();
      String page = dense ? sql : sql + " ORDER BY 1 " + dialect.limit(dialect.pageRows());
      Rows found = new Rows(0, 0);
      try {
        found = dialect.rows(connection, table, page, Keys.index(from), Keys.index(to - 1));
      } catch (SQLException e) {
        if (!dialect.lacksTable(connection, e)) {
          throw e;
        }
      }
      found = dense ? inKeyOrder(found, from) : found;
      // A full page may have cut between two rows of one id, so the next page reads that id again.
      from =
          dense || found.size() < dialect.pageRows()
              ? to
              : Math.max(found.keys().get(dialect.pageRows() - 1), from + 1);
      dense &= found.size() > dialect.pageRows() / 2;
      pages.accept(oneForEachKey(found, from));
    }
  }

  /** Takes rows from a key on. A damaged server may add others, which go to either end. */
  private static Rows inKeyOrder(Rows found, long from) {
    if (ascends(found)) {
      return found;
    }
    long[] order = new long[found.size()];
    Arrays.setAll(
        order,
        i ->
            Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, found.keys().get(i) - from))
                    << Integer.SIZE
                | i);
    Arrays.sort(order);
    Rows sorted = new Rows(0, found.size());
    for (long place : order) {
      sorted.keys().add(found.keys().get((int) place));
      sorted.values().add(found.values(), (int) place);
    }
    return sorted;
  }

  /** Whether each key is above the one before. */
  private static boolean ascends(Rows rows) {
    for (int i = 1; i < rows.size(); i++) {
      if (rows.keys().get(i) <= rows.keys().get(i - 1)) {
        return false;
      }
    }
    return true;
  }

  private static Rows oneForEachKey(Rows found, long below) {
    if (ascends(found) && (found.size() == 0 || found.keys().get(found.size() - 1) < below)) {
      return found;
    }
    Rows page = new Rows(0, found.size());
    for (int i = 0; i < found.size() && found.keys().get(i) < below; i++) {
      long key = found.keys().get(i);
      int first = i;
      while (i + 1 < found.size() && found.keys().get(i + 1) == key) {
        i++;
      }
      if (i == first) {
        page.keys().add(key);
        page.values().add(found.values(), i);
      } else {
        page.add(
            key,
            IntStream.rangeClosed(first, i)
                .mapToObj(found.values()::get)
                .reduce(Reads::both)
                .orElseThrow());
      }
    }
    return page;
  }

  private void collectStrays(Connection connection, SqlTable table, Map<Long, byte[]> into)
      throws SQLException {
    String id = dialect.quotedId(table);
    String sql = select(table) + " < 0 OR %s >= %d OR %1$s IS NULL".formatted(id, Keys.FIRST_STRAY);
    collect(connection, table, connection.prepareStatement(sql), into);
  }

  private void collect(
      Connection connection, SqlTable table, PreparedStatement query, Map<Long, byte[]> into)
      throws SQLException {
    try (query) {
      Sql.rows(
          query,
          row -> {
            long id = row.getLong(1);
            long key = row.wasNull() ? table.keyWithoutId() : table.key(id);
            into.merge(key, table.read(row.getString(2)), Reads::both);
          });
    } catch (SQLException e) {
      if (!dialect.lacksTable(connection, e)) {
        throw e;
      }
    }
  }

  private String select(SqlTable table) {
    return "SELECT "
        + dialect.quotedPair(table)
        + " FROM "
        + dialect.name(table)
        + " WHERE "
        + dialect.quotedId(table);
  }

  private static KeyRange strays(SqlTable table) {
    return new KeyRange(table.ownKeys().to(), table.keys().to());
  }

  private static byte[] both(byte[] one, byte[] other) {
    return SqlTable.value(new String(one, UTF_8) + " and " + new String(other, UTF_8));
  }
}
