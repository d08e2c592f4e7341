package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.FoundTable;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The run's tables, by the numbers that the WAL has for them.
 *
 * @param furtherColumns whether a row may have columns after the two that Ledgerwatch makes
 */
record RawTables(List<Table> tables, boolean furtherColumns) {
  /** A table that begins with the columns that Ledgerwatch makes. */
  private static final String PLAIN =
      """
      SELECT c.relnatts, coalesce(nullif(c.reltablespace, 0), d.dattablespace), d.oid, c.relfilenode,
        c.xmin::text::bigint, age(c.xmin) >= (SELECT age(xmin) FROM pg_publication WHERE pubname = ?)
      FROM pg_class c, pg_database d
      WHERE c.oid = to_regclass(?) AND d.datname = current_database()
        AND c.relkind = 'r' AND c.relpersistence = 'p' AND c.relreplident = 'f'
        AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'heap')
        AND ? = (SELECT string_agg(attname || ' ' || atttypid::regtype, ', ' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = c.oid AND attnum IN (1, 2))""";

  /**
   * @param since the transaction that made it, or last altered it
   * @param unaltered whether it has had this file since before the run
   */
  record Table(
      SqlTable kind,
      int columns,
      int tablespace,
      int database,
      int file,
      int since,
      boolean unaltered) {}

  /** Empty unless all are plain. */
  static Optional<RawTables> on(Connection connection, SchemaNames layout) throws SQLException {
    Publication publication = Publication.of(layout);
    List<Table> tables = new ArrayList<>();
    for (SqlTable kind : SqlTable.values()) {
      tables.addAll(
          Sql.list(
              connection,
              row ->
                  new Table(
                      kind,
                      row.getInt(1),
                      (int) row.getLong(2),
                      (int) row.getLong(3),
                      (int) row.getLong(4),
                      (int) row.getLong(5),
                      row.getBoolean(6) || publication.beganWith(connection, row.getLong(4))),
              PLAIN,
              layout.runName(),
              layout.name(kind),
              FoundTable.columns(kind)));
    }
    return Optional.of(new RawTables(tables, true))
        .filter(all -> tables.size() == SqlTable.values().length);
  }

  /** For a reader that can leave further columns to the server, which knows them by name. */
  Optional<RawTables> onlyBare() {
    return Optional.of(new RawTables(tables, false))
        .filter(any -> tables.stream().allMatch(table -> table.columns == 2));
  }

  /** Whether all have had their files since the run began. */
  boolean areUnaltered() {
    return tables.stream().allMatch(Table::unaltered);
  }

  int database() {
    return tables.get(0).database;
  }

  /** Whether all were as they are before a transaction began. Its id may have wrapped around. */
  boolean areOlderThan(int xid) {
    return tables.stream().allMatch(table -> xid - table.since > 0);
  }

  /** The table that has a file. */
  @Nullable SqlTable of(int tablespace, int database, int file) {
    for (Table table : tables) {
      if (table.file == file && table.database == database && table.tablespace == tablespace) {
        return table.kind;
      }
    }
    return null;
  }
}
