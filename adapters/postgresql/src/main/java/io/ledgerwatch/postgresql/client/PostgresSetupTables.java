package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.SetupTables;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a setup's tables with a plain {@code COPY}. That is not planned, so it calls none of the
 * setup's functions.
 */
record PostgresSetupTables(SchemaNames layout) implements SetupTables {
  /** Members may be configured to print one value in different ways. */
  private static final String ONE_SPELLING =
      """
      SET LOCAL DateStyle = 'ISO, YMD'; SET LOCAL IntervalStyle = postgres; SET LOCAL TimeZone = 'UTC';
      SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex; SET LOCAL lc_monetary = 'C';
      SET LOCAL search_path = pg_catalog; SET LOCAL quote_all_identifiers = off;
      SET LOCAL row_security = off; SET LOCAL tcp_user_timeout = '20s'""";

  private static final String TABLES =
      """
      SELECT CASE WHEN nspname = ? THEN '' ELSE nspname || '.' END || relname, c.oid::regclass::text,
        CASE WHEN relpersistence <> 'p' THEN 'it is unlogged'
          WHEN NOT has_table_privilege(c.oid, 'SELECT') THEN 'the login may not read it'
          WHEN row_security_active(c.oid) THEN 'its row security applies to the login' ELSE '' END
      FROM ours JOIN pg_class c ON (class, id) = (c.tableoid, c.oid)
        JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r'""";

  @Override
  public List<Table> list(Connection snapshot) throws SQLException {
    Sql.execute(snapshot, ONE_SPELLING);
    return new Inventory(layout)
        .query(
            snapshot,
            row -> new Table(row.getString(1), row.getString(2), row.getString(3)),
            TABLES,
            layout.schema());
  }

  @Override
  public void eachRow(Connection snapshot, Table table, Consumer<byte[]> rows) throws SQLException {
    SchemaNames.copy(snapshot, table.quoted(), rows);
  }
}
