package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.FoundTable;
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
 * @param statistics the files of the catalog that {@code ANALYZE} writes
 */
record RawTables(List<Table> tables, List<Integer> statistics) {
  private static final String STATISTICS =
      """
      SELECT relfilenode FROM pg_class WHERE oid IN (SELECT unnest(ARRAY[oid, reltoastrelid])
        FROM pg_class WHERE oid = 'pg_statistic'::regclass)""";

  /** A table with just the columns that Ledgerwatch makes. */
  private static final String PLAIN =
      """
      SELECT c.oid, coalesce(nullif(c.reltablespace, 0), d.dattablespace), d.oid, c.relfilenode,
        c.xmin::text::bigint, age(c.xmin) >= (SELECT age(xmin) FROM pg_publication WHERE pubname = ?),
        pg_snapshot_xmin(pg_current_snapshot())::text::bigint
      FROM pg_class c, pg_database d
      WHERE c.oid = to_regclass(?) AND d.datname = current_database()
        AND c.relkind = 'r' AND c.relpersistence = 'p' AND c.relreplident = 'f' AND c.relnatts = 2
        AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'heap')
        AND ? = (SELECT string_agg(attname || ' ' || atttypid::regtype, ', ' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)""";

  /**
   * @param since the transaction that made it, or last altered it
   * @param unaltered whether that was before the run
   * @param oldestRunning the oldest transaction that was running when it was looked up
   */
  record Table(
      SqlTable kind,
      int id,
      int tablespace,
      int database,
      int file,
      int since,
      boolean unaltered,
      int oldestRunning) {}

  /** Empty unless all are plain. */
  static Optional<RawTables> on(Connection connection, SchemaNames layout) throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (SqlTable kind : SqlTable.values()) {
      tables.addAll(
          Sql.list(
              connection,
              row ->
                  new Table(
                      kind,
                      (int) row.getLong(1),
                      (int) row.getLong(2),
                      (int) row.getLong(3),
                      (int) row.getLong(4),
                      (int) row.getLong(5),
                      row.getBoolean(6),
                      (int) row.getLong(7)),
              PLAIN,
              layout.runName(),
              layout.name(kind),
              FoundTable.columns(kind)));
    }
    return Optional.of(
            new RawTables(tables, Sql.list(connection, row -> (int) row.getLong(1), STATISTICS)))
        .filter(all -> tables.size() == SqlTable.values().length);
  }

  /** Whether all have been as they are since the run began. */
  boolean areUnaltered() {
    return tables.stream().allMatch(Table::unaltered);
  }

  /** Whether a transaction had ended when they were looked up, so that they show what it did. */
  boolean show(int xid) {
    return tables.stream().allMatch(table -> table.oldestRunning - xid > 0);
  }

  int database() {
    return tables.get(0).database;
  }

  /** Whether all were as they are before a transaction began. Its id may have wrapped around. */
  boolean areOlderThan(int xid) {
    return tables.stream().allMatch(table -> xid - table.since > 0);
  }

  /** The table whose file a record changes. */
  @Nullable SqlTable of(RecordParts parts) {
    for (Table table : tables) {
      if (table.file == parts.file
          && table.database == parts.database
          && table.tablespace == parts.tablespace) {
        return table.kind;
      }
    }
    return null;
  }

  /** Whether news of a change to a relation concerns one of these. An id of 0 stands for all. */
  boolean include(int database, int relation) {
    return tables.stream()
        .anyMatch(
            table ->
                (database == 0 || database == table.database)
                    && (relation == 0 || relation == table.id));
  }
}
