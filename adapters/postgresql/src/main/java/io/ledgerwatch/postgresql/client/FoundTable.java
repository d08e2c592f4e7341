package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A table that has the name and just the columns of one of a run's, and what others have tied to
 * it.
 *
 * @param inherited whether other tables show their rows through it, as its children or partitions
 * @param referenced whether a foreign key points at it
 * @param needed whether dropping it would fail, or would take something of someone else's along
 */
public record FoundTable(
    SqlTable kind,
    String name,
    boolean partitioned,
    boolean inherited,
    boolean referenced,
    boolean needed) {
  /** The columns of the relation {@code c}, as in {@code id bigint, body text}. */
  public static final String COLUMNS =
      """
      (SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)""";

  private static final String QUERY =
      """
      SELECT relkind = 'p',
        EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
        EXISTS (SELECT FROM pg_constraint WHERE confrelid = c.oid),
        EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = c.oid)
          OR EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
          OR EXISTS (SELECT FROM pg_depend WHERE deptype IN ('n', 'a')
            AND (refclassid, refobjid) IN (('pg_class'::regclass, c.oid), ('pg_type'::regclass, reltype))
            AND (classid, objid) NOT IN (SELECT tableoid, oid FROM pg_constraint
              WHERE conrelid = c.oid AND contype IN ('p', 'n')))
      FROM pg_class c WHERE oid = to_regclass(?) AND relkind IN ('r', 'p') AND ? =
      """
          + COLUMNS;

  /** The run's own publication counts as a need too. */
  public static List<FoundTable> all(Connection connection, SchemaNames layout)
      throws SQLException {
    List<FoundTable> found = new ArrayList<>();
    for (SqlTable kind : SqlTable.values()) {
      String name = layout.name(kind);
      found.addAll(
          Sql.list(
              connection,
              row ->
                  new FoundTable(
                      kind,
                      name,
                      row.getBoolean(1),
                      row.getBoolean(2),
                      row.getBoolean(3),
                      row.getBoolean(4)),
              QUERY,
              name,
              columns(kind)));
    }
    return found;
  }

  public static String columns(SqlTable kind) {
    return "id bigint, " + kind.column() + (kind == SqlTable.ACCOUNT ? " bigint" : " text");
  }

  /** Its name in a statement that must leave alone the tables that inherit from it. */
  String only() {
    return partitioned ? name : "ONLY " + name;
  }
}
