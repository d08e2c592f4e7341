package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The table of accounts that a setup has made. */
record AccountTable(SchemaNames layout, Script script) {
  private static final String KEYS = "uuid|text|character varying";
  private static final String INTEGERS = "smallint|integer|bigint";

  /** It and its partitions, at every level. */
  private static final String TREE =
      " FROM pg_class c, to_regclass(?) AS root"
          + " WHERE (c.oid = root OR c.oid IN (SELECT relid FROM pg_partition_tree(root)))";

  private static final String UNFIT =
      """
      SELECT min(c.oid::regclass || CASE
        WHEN relkind NOT IN ('r', 'p') THEN ' is no table of this server'
        WHEN relpersistence <> 'p' THEN ' is unlogged, so no standby has its rows'
        WHEN relkind = 'r' AND relhassubclass
          THEN ' has tables that inherit from it; use PARTITION BY'
        WHEN relkind = 'r' AND NOT EXISTS (SELECT FROM pg_index
            JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
            WHERE indrelid = c.oid AND attname = ? AND indisunique AND indpred IS NULL)
          THEN ' needs a primary key or a unique index on its id' END)"""
          + TREE;

  /** A domain counts as the type beneath it. */
  private static final String TYPE =
      """
      WITH RECURSIVE types (id) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname = ?
        UNION SELECT typbasetype FROM types JOIN pg_type ON oid = id WHERE typtype = 'd')
      SELECT format_type(id, NULL) FROM types JOIN pg_type ON oid = id WHERE typtype <> 'd'""";

  private static final String MADE_ELSEWHERE =
      "SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
          + " WHERE relname = ? AND c.xmin = pg_current_xact_id()::xid";

  /** Refuses one that a run cannot use, and has the WAL give the old values of its rows. */
  void adopt(Connection connection) throws SQLException {
    String name = layout.name(SqlTable.ACCOUNT);
    for (SqlTable own : List.of(SqlTable.RECEIPT, SqlTable.MARKER)) {
      if (layout.has(connection, own)) {
        throw script.takesName(own);
      }
    }
    if (!layout.has(connection, SqlTable.ACCOUNT)) {
      throw script.refusal(
          "it makes no table "
              + name
              + Sql.text(connection, MADE_ELSEWHERE, layout.label(SqlTable.ACCOUNT))
                  .map(
                      ", but one in the schema %s; leave that name out, or make it the store.prefix"
                          ::formatted)
                  .orElse("; name yours in store.options.account_table"));
    }
    if (layout.columns().accountKey().isPresent()) {
      requireType(connection, layout.columns().accountKey().get(), KEYS, "account_key");
      addNumbers(connection, name);
    }
    requireType(connection, layout.id(SqlTable.ACCOUNT), INTEGERS, "account_id");
    requireType(
        connection, layout.column(SqlTable.ACCOUNT), INTEGERS + "|numeric", "account_balance");
    Optional<String> unfit = Sql.text(connection, UNFIT, layout.id(SqlTable.ACCOUNT), name);
    if (unfit.isPresent()) {
      throw script.refusal(unfit.get());
    }
    PlannedFunctions.requireConfined(connection, layout);
    logOldRows(connection, name);
  }

  /** The audit reads accounts by their numbers. No index of a partitioned table need have them. */
  private void addNumbers(Connection connection, String name) throws SQLException {
    String id = layout.quotedId(SqlTable.ACCOUNT);
    if (Sql.text(connection, TYPE, name, layout.id(SqlTable.ACCOUNT)).isEmpty()) {
      Sql.execute(connection, "ALTER TABLE " + name + " ADD COLUMN " + id + " bigint");
      String leaves = "SELECT c.oid::regclass::text" + TREE + " AND relkind = 'r'";
      for (String table : Sql.list(connection, row -> row.getString(1), leaves, name)) {
        Sql.execute(connection, "CREATE UNIQUE INDEX ON " + table + " (" + id + ")");
      }
    }
  }

  /** Alters those of a table and its partitions that the role owns. */
  static void logOldRows(Connection connection, String name) throws SQLException {
    String lacking =
        "SELECT c.oid::regclass::text"
            + TREE
            + " AND relkind IN ('r', 'p') AND relreplident <> 'f' AND pg_has_role(relowner, 'USAGE')";
    for (String table : Sql.list(connection, row -> row.getString(1), lacking, name)) {
      Sql.execute(connection, "ALTER TABLE " + table + " REPLICA IDENTITY FULL");
    }
  }

  private void requireType(Connection connection, String column, String types, String option)
      throws SQLException {
    script.requireType(
        option,
        SchemaNames.quote(column),
        Sql.text(connection, TYPE, layout.name(SqlTable.ACCOUNT), column),
        types);
  }
}
