package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SetupTables;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The database that a plan's prefix names. */
public record Database(Product product, String name, LedgerNames columns) implements Dialect {
  private static final int NO_DATABASE = 1049;
  private static final int NO_TABLE = 1146;
  private static final int SNAPSHOT_TRIES = 3;
  private static final String SNAPSHOT_NOW =
      "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY";

  /** With the tables that Ledgerwatch makes itself. */
  public Database(Product product, String name) {
    this(product, name, LedgerNames.PLAIN);
  }

  public static Database of(Product product, StoreSettings settings) {
    String name = SqlTable.schema(settings.prefix(), 64);
    if (name.endsWith(" ") || name.chars().anyMatch(c -> c > '~')) {
      throw new IllegalArgumentException(
          "store.prefix names a database, so it must be ASCII and not end in a space");
    }
    return new Database(
        product, name, LedgerNames.of(MariaOptions.of(product, settings.options()).all(), 64));
  }

  /** The run's table of this name, if it has one. */
  public Optional<SqlTable> table(String label) {
    return Stream.of(SqlTable.values()).filter(table -> label(table).equals(label)).findFirst();
  }

  /**
   * Ends the comment of a table that a setup has made. It has the name, since {@code CREATE TABLE
   * ... LIKE} and {@code RENAME} keep a comment.
   */
  public String setupMark(String table) {
    return "(set up by Ledgerwatch as " + name + "." + table + ")";
  }

  public String quoted() {
    return identifier(name);
  }

  @Override
  public String identifier(String text) {
    return '`' + text.replace("`", "``") + '`';
  }

  @Override
  public String name(SqlTable table) {
    return quoted() + "." + quotedLabel(table);
  }

  /** Left to itself, the optimizer scans the table for a range that holds all of it. */
  @Override
  public String indexed(Connection connection, SqlTable table) throws SQLException {
    String index =
        "SELECT index_name FROM information_schema.statistics WHERE table_schema = ?"
            + " AND table_name = ? AND column_name = ? AND seq_in_index = 1";
    return name(table)
        + Sql.text(connection, index, name, label(table), id(table))
            .map(found -> " FORCE INDEX (`" + found.replace("`", "``") + "`)")
            .orElse("");
  }

  /**
   * A table that is swapped in after a snapshot was taken, and before it is locked, could look
   * empty. On MySQL one read therefore locks every table, and then takes the snapshot.
   *
   * <p>On MariaDB such a snapshot may hold a commit and lack an earlier one. Only one that is asked
   * for by name waits for the commits in progress. The tables are locked afterwards, so it counts
   * only if they are those that this session had locked before it.
   */
  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    for (int tries = 0; tries < SNAPSHOT_TRIES; tries++) {
      Sql.execute(connection, product.either(SNAPSHOT_NOW, "START TRANSACTION READ ONLY"));
      try {
        if (product == Product.MYSQL) {
          Sql.execute(connection, "SELECT " + readOfEachTable());
          return;
        }
        if (locksTheSameTables(connection)) {
          return;
        }
      } catch (SQLException e) {
        if (!lacksTable(connection, e)) {
          throw e;
        }
        if (isBeingCloned(connection)) {
          break;
        }
        if (product == Product.MYSQL) {
          Sql.execute(connection, SNAPSHOT_NOW); // The read that failed has taken none.
        }
        return;
      }
    }
    throw new SQLException("the run's tables are being replaced");
  }

  /** Without a setup there are only the run's tables, which the snapshot has locked. */
  @Override
  public Set<String> tableLives(Connection connection) throws SQLException {
    String made =
        "SELECT concat_ws(' ', table_name, create_time) FROM information_schema.tables"
            + " WHERE table_schema = ?";
    return columns.setup().isEmpty()
        ? Set.of()
        : Set.copyOf(Sql.list(connection, row -> row.getString(1), made, name));
  }

  /** A follower may keep its tables in Aria or MyISAM. */
  @Override
  public boolean hasSnapshots(Connection connection, SqlTable table) throws SQLException {
    String engine =
        "SELECT engine FROM information_schema.tables WHERE table_schema = ? AND table_name = ?";
    return Sql.text(connection, engine, name, label(table)).equals(Optional.of("InnoDB"));
  }

  @Override
  public Optional<SetupTables> setupTables() {
    return columns.setup().map(any -> new MariaSetupTables(this));
  }

  @Override
  public SqlChecks checks() {
    return new MariaChecks(this);
  }

  /**
   * A swap by two renames leaves a table missing for any length of time, which is an outage and no
   * loss. So rows count as gone only if all of the run's tables are missing.
   */
  @Override
  public boolean lacksTable(Connection connection, SQLException failure) throws SQLException {
    return namesNoTable(failure) && missingTables(connection) == SqlTable.values().length;
  }

  /** Whether a statement failed for a table that was not there at that moment. */
  public static boolean namesNoTable(SQLException failure) {
    return failure.getErrorCode() == NO_DATABASE || failure.getErrorCode() == NO_TABLE;
  }

  private int missingTables(Connection connection) throws SQLException {
    int missing = 0;
    for (SqlTable table : SqlTable.values()) {
      try {
        Sql.execute(connection, "SELECT 1 FROM " + name(table) + " LIMIT 0");
      } catch (SQLException e) {
        if (!namesNoTable(e)) {
          throw e;
        }
        missing++;
      }
    }
    return missing;
  }

  /** MySQL's CLONE drops every table first, answers meanwhile, and ends with a restart. */
  private boolean isBeingCloned(Connection connection) throws SQLException {
    return product == Product.MYSQL
        && !MariaServer.status(connection, "Com_clone").containsValue("0");
  }

  /** InnoDB gives the time at which a table was made, rebuilt or renamed as its creation. */
  private boolean locksTheSameTables(Connection connection) throws SQLException {
    String lock =
        """
        SELECT @locked <=> (@locked := (SELECT group_concat(create_time ORDER BY table_name)
          FROM information_schema.tables WHERE table_schema = ? AND table_name IN (?, 'receipt', 'marker'))), %s"""
            .formatted(readOfEachTable());
    return Sql.text(connection, lock, name, columns.accountTable()).equals(Optional.of("1"));
  }

  private String readOfEachTable() {
    return Stream.of(SqlTable.values())
        .map(table -> "(SELECT 1 FROM " + name(table) + " LIMIT 1)")
        .collect(Collectors.joining(", "));
  }
}
