package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.Catalog.Entry;
import io.ledgerwatch.mariadb.Catalog.Item;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a setup has made in the run's database. The list is a table there. Someone may later make an
 * object under a listed name, so each has a stamp too: a mark at the end of the comment of a table,
 * and the hash of any other's definition.
 */
record MariaInventory(Database database) {
  static final String TABLE = "made_by_setup";
  static final String COLUMNS =
      ", kind text, name text CHARSET utf8mb4, stamp longtext CHARSET utf8mb4";

  /** The kind of a {@link SetupLogin} that release 0.5.0 made through the binlog. */
  static final String LOGIN = "LOGIN";

  /** That of one which was made outside the binlog. Each is listed by its host. */
  static final String UNLOGGED_LOGIN = "UNLOGGED LOGIN";

  /** The kind of the one row that {@link #announce} writes. Its name is a time in seconds. */
  private static final String UNDER_WAY = "UNDER WAY";

  /** The longest that a run waits for a setup's statement. */
  private static final long STATEMENT_SECONDS = 60;

  private static final Set<String> BOOKKEEPING =
      Set.of(Contents.IN_USE, Contents.OWN_DATABASE, TABLE);
  private static final int MAX_COMMENT = 2048;

  /** The lists of release 0.4.0 have no stamps. */
  private record Row(Item item, @Nullable String stamp) {}

  /** All that the database holds now. */
  List<Entry> present(Connection connection) throws SQLException {
    return new Catalog(database)
        .entries(connection).stream()
            .filter(entry -> !(entry.item().isTable() && BOOKKEEPING.contains(entry.item().name())))
            .toList();
  }

  /**
   * Says that a statement is about to make something whose name is in this text. If the run is
   * killed before {@link #take}, what gets such a name while that statement may run is the setup's.
   */
  void announce(Connection connection, String text) throws SQLException {
    Sql.update(
        connection,
        "REPLACE INTO " + table() + " VALUES (-1, ?, unix_timestamp(), ?)",
        UNDER_WAY,
        text);
  }

  /** Stamps and lists all that is {@link #present} as the setup's. */
  void take(Connection connection) throws SQLException {
    Set<Row> listed = rows(connection);
    for (Entry entry : present(connection)) {
      Item item = entry.item();
      String stamp = stamp(entry);
      if (!listed.contains(new Row(item, stamp))) {
        add(connection, item, stamp);
      }
      if (!item.isTable() && !listed.contains(new Row(item, birth(entry)))) {
        add(connection, item, birth(entry));
      }
      if (item.isTable() && !entry.text().endsWith(stamp)) {
        int kept = Math.min(entry.text().length(), MAX_COMMENT - stamp.length() - 1);
        Sql.execute(connection, "USE " + database.quoted());
        Sql.update(
            connection,
            "ALTER TABLE " + database.identifier(item.name()) + " COMMENT ?",
            (entry.text().substring(0, kept) + " " + stamp).stripLeading());
      }
    }
    announce(connection, "");
  }

  void addLogin(Connection connection, String host) throws SQLException {
    add(connection, new Item(UNLOGGED_LOGIN, host), "");
  }

  /** The row stays, as rows are numbered by their count. */
  void forgetUnloggedLogin(Connection connection) throws SQLException {
    Sql.update(connection, "UPDATE " + table() + " SET kind = '' WHERE kind = ?", UNLOGGED_LOGIN);
  }

  /** All that the setup has made, whatever has become of it. */
  Set<Item> listed(Connection connection) throws SQLException {
    return Stream.concat(rows(connection).stream().map(Row::item), own(connection).stream())
        .collect(Collectors.toSet());
  }

  /**
   * What a member has that is the setup's. With no stamp, that is a trigger or a listed object
   * which is no younger than the table of markers, since that was made after the setup.
   */
  Set<Item> own(Connection connection) throws SQLException {
    Set<Row> rows = rows(connection);
    boolean unstamped = rows.stream().anyMatch(row -> row.stamp == null);
    List<Entry> present = present(connection);
    long setupEnded =
        present.stream()
            .filter(entry -> entry.item().equals(new Item("TABLE", SqlTable.MARKER.label())))
            .mapToLong(Entry::createdSecond)
            .findAny()
            .orElse(0);
    return present.stream()
        .filter(
            entry ->
                unstamped
                    ? entry.createdSecond() <= setupEnded
                        && (entry.item().kind().equals("TRIGGER")
                            || rows.contains(new Row(entry.item(), null)))
                    : isStamped(entry, rows)
                        || rows.stream().anyMatch(row -> announces(row, entry)))
        .map(Entry::item)
        .collect(Collectors.toSet());
  }

  private boolean isStamped(Entry entry, Set<Row> rows) {
    return (!entry.item().isTable() || entry.text().endsWith(stamp(entry)))
        && rows.contains(new Row(entry.item(), stamp(entry)));
  }

  private static boolean announces(Row row, Entry entry) {
    return row.item.kind().equals(UNDER_WAY)
        && entry.createdSecond() <= Long.parseLong(row.item.name()) + STATEMENT_SECONDS
        && Pattern.compile("(?i)(?<![\\w$])" + Pattern.quote(entry.item().name()) + "(?![\\w$])")
            .matcher(Objects.requireNonNull(row.stamp))
            .find();
  }

  private String stamp(Entry entry) {
    return entry.item().isTable()
        ? database.setupMark(entry.item().name())
        : entry.text().isEmpty() ? birth(entry) : entry.text();
  }

  /** A second stamp, for a login to which a routine does not show its definition. */
  private static String birth(Entry entry) {
    return "made at " + entry.createdSecond() + " by " + entry.definer();
  }

  private void add(Connection connection, Item item, String stamp) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO %s SELECT count(*), ?, ?, ? FROM %1$s".formatted(table()),
        item.kind(),
        item.name(),
        stamp);
  }

  private Set<Row> rows(Connection connection) throws SQLException {
    return new HashSet<>(
        Sql.list(
            connection,
            row ->
                new Row(
                    new Item(row.getString("kind"), row.getString("name")),
                    row.getMetaData().getColumnCount() > 3 ? row.getString("stamp") : null),
            "SELECT * FROM " + table()));
  }

  private String table() {
    return database.quoted() + "." + TABLE;
  }
}
