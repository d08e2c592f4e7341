package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a setup has made, in any schema. The list is the comment on the run's procedure. An object
 * counts only while it has both the OID and the kind and name that it had then.
 */
public record Inventory(SchemaNames layout) {
  private static final String HEAD = "Made by the setup of Ledgerwatch: ";

  /** A query for the catalog and OID of all that any run's setup has made in the database. */
  static final String OF_ALL_RUNS =
      """
      SELECT class, id FROM pg_proc, jsonb_to_recordset(
        substring(obj_description(oid, 'pg_proc') FROM '^%s(.*)')::jsonb) AS m (class oid, id oid)
      WHERE proname = 'write_rows'"""
          .formatted(HEAD);

  /** Every object that is no part of another, apart from those that came with the server. */
  private static final String OBJECTS =
      Stream.of(
              "pg_namespace",
              "pg_extension",
              "pg_class",
              "pg_proc",
              "pg_type",
              "pg_operator",
              "pg_opfamily",
              "pg_cast",
              "pg_collation",
              "pg_event_trigger",
              "pg_publication",
              "pg_foreign_server",
              "pg_ts_config",
              "pg_ts_dict")
          .map("SELECT tableoid AS class, oid AS id, xmin FROM %s WHERE oid >= 16384"::formatted)
          .collect(Collectors.joining(" UNION ALL ", "(", ") AS objects"));

  private static final String BEFORE =
      "SELECT coalesce(jsonb_agg(o), '[]') FROM (SELECT class, id, xmin AS writer,"
          + " pg_describe_object(class, id, 0) AS name FROM "
          + OBJECTS
          + ") AS o";

  /** A row that is seen though its writer has not ended is this transaction's. */
  private static final String WRITTEN =
      """
      WITH old AS (SELECT * FROM jsonb_to_recordset(?::jsonb) AS o (class oid, id oid, writer text, name text)),
        changed AS MATERIALIZED (SELECT class, id, xmin::text FROM %s EXCEPT SELECT class, id, writer FROM old),
        written AS (SELECT class, id FROM changed, (SELECT pg_current_xact_id()::text::bigint) AS ids (now)
          WHERE 'in progress' = pg_xact_status(
          (now + ((xmin::bigint - now) << 32 >> 32))::text::xid8))
      """
          .formatted(OBJECTS);

  /** What this transaction has locked to write to it, alter it or drop it. */
  private static final String LOCKED =
      """
      (SELECT coalesce(classid, 'pg_class'::regclass) AS class, coalesce(relation, objid) AS id
        FROM pg_locks WHERE pid = pg_backend_pid()
          AND (locktype = 'relation' AND mode !~ '^(AccessShare|RowShare|ShareUpdate)'
            OR locktype = 'object' AND mode = 'AccessExclusiveLock')) AS locked""";

  /** The listed objects that are still there, with their indexes, triggers and partitions. */
  private static final String OURS =
      """
      WITH RECURSIVE made AS (
          SELECT * FROM jsonb_to_recordset(?::jsonb) AS m (class oid, id oid, type text, identity text)
          WHERE (type, identity) = (SELECT o.type, o.identity FROM pg_identify_object(class, id, 0) o)),
        ours AS (
          SELECT class, id FROM made
          UNION SELECT classid, objid FROM ours JOIN pg_depend ON refclassid = class AND refobjid = id
          WHERE deptype <> 'n' AND NOT EXISTS (SELECT FROM pg_class part, pg_class whole
            WHERE (part.tableoid, part.oid, whole.tableoid, whole.oid) = (classid, objid, class, id)
              AND part.relispartition AND part.relnamespace <> whole.relnamespace))
      """;

  /** The objects that are there now, for {@link #changed} and {@link #record}. */
  String survey(Connection connection) throws SQLException {
    return Sql.text(connection, BEFORE).orElseThrow();
  }

  /** Lists what this transaction has made since a survey. */
  void record(Connection connection, String before) throws SQLException {
    String made =
        """
        SELECT coalesce(jsonb_agg(m), '[]') FROM (SELECT class, id, type, identity
          FROM (TABLE written EXCEPT SELECT class, id FROM old) AS new, pg_identify_object(class, id, 0)
          WHERE identity !~ '^pg_(toast_)?temp' AND type <> 'index' AND NOT EXISTS (SELECT FROM pg_depend
            WHERE (classid, objid, objsubid) = (class, id, 0) AND deptype IN ('i', 'e'))) AS m""";
    String list = Sql.text(connection, WRITTEN + made, before).orElseThrow();
    Sql.execute(
        connection,
        "COMMENT ON PROCEDURE %s IS %s"
            .formatted(Write.signature(layout), SchemaNames.literal(HEAD + list)));
  }

  /**
   * An object of a survey that this transaction has changed since. The {@link LedgerRole} can do
   * that through a grant to everyone, or through a {@code SECURITY DEFINER} of the user's.
   */
  Optional<String> changed(Connection connection, String before) throws SQLException {
    String changed =
        """
        SELECT name FROM old WHERE (class, id) IN (TABLE written UNION SELECT * FROM %s)
          AND (class, id) <> ('pg_namespace'::regclass, to_regnamespace(?))"""
            .formatted(LOCKED);
    return Sql.text(connection, WRITTEN + changed, before, SchemaNames.quote(layout.schema()));
  }

  public boolean exists(Connection connection) throws SQLException {
    return list(connection).isPresent();
  }

  /** Runs a query with one parameter on {@code ours}, the catalog and OID of each listed object. */
  <T> List<T> query(Connection connection, Sql.RowReader<T> reader, String select, String parameter)
      throws SQLException {
    String list =
        list(connection)
            .orElseThrow(() -> new SQLException("the list of the setup's objects is gone"));
    return Sql.list(connection, reader, OURS + select, list, parameter);
  }

  /** Drops all that is listed. Refuses if that would take anything else along. */
  public void drop(Connection connection) throws SQLException {
    Optional<String> list = list(connection);
    if (list.isEmpty()) {
      return;
    }
    String others =
        """
        SELECT format('%s, which the setup of the last run made, stays: %s depends on it',
          pg_describe_object(refclassid, refobjid, 0), pg_describe_object(classid, objid, objsubid))
        FROM ours JOIN pg_depend ON refclassid = class AND refobjid = id
        WHERE (classid, objid) NOT IN (TABLE ours)
        UNION ALL SELECT format('%s, which the setup of the last run made, stays: it is a part of %s',
          inhrelid::regclass, inhparent::regclass)
        FROM ours JOIN pg_inherits ON (class, id) = ('pg_class'::regclass, inhrelid)
        WHERE (class, inhparent) NOT IN (TABLE ours) LIMIT 1""";
    Optional<String> held = Sql.text(connection, OURS + others, list.get());
    if (held.isPresent()) {
      throw new IllegalArgumentException(held.get().replaceAll("\\p{Cntrl}", "?"));
    }
    List<String> drops =
        Sql.list(
            connection,
            row -> row.getString(1),
            OURS
                + "SELECT format('DROP %s IF EXISTS %s CASCADE', replace(type, 'composite ', ''),"
                + " identity) FROM made ORDER BY type <> 'event trigger', type <> 'table', id",
            list.get());
    for (String drop : drops) {
      Sql.execute(connection, drop);
    }
  }

  private Optional<String> list(Connection connection) throws SQLException {
    String comment =
        "SELECT obj_description(oid, 'pg_proc') FROM pg_proc"
            + " WHERE pronamespace = to_regnamespace(?) AND proname = 'write_rows'";
    return Sql.text(connection, comment, SchemaNames.quote(layout.schema()))
        .filter(text -> text.startsWith(HEAD))
        .map(text -> text.substring(HEAD.length()));
  }
}
