package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Query;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files that the run's tables had at one moment. The catalog knows only the present ones, and
 * the raw WAL names nothing but files. So the latest listings are kept in the publication's
 * comment, where every reader finds them, also on the next primary.
 */
public final class FileListing {
  private static final int KEPT = 64;

  /** It takes no lock on the tables, which someone may be rewriting. */
  private static final String NOW =
      """
      WITH RECURSIVE tree AS (
        SELECT kind, id, value, c.oid, ARRAY[t.xmin] AS writers
        FROM (VALUES (?, ?, ?, ?), (?, ?, ?, ?), (?, ?, ?, ?)) AS run (kind, name, id, value)
          JOIN pg_class c ON c.oid = to_regclass(name) JOIN pg_type t ON t.oid = reltype
        UNION ALL
        SELECT kind, id, value, c.oid, writers || i.xmin
        FROM tree JOIN pg_inherits i ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid
        WHERE relispartition)
      SELECT concat_ws(' ', pg_current_wal_insert_lsn() - '0/0',
        (bool_and(logged) IS TRUE)::text, (bool_and(logged AND relreplident = 'f') IS TRUE)::text,
        string_agg(concat_ws(',', kind, c.oid, coalesce(nullif(reltablespace, 0), dattablespace),
          d.oid, relfilenode,
          coalesce((SELECT relfilenode FROM pg_class WHERE oid = c.reltoastrelid AND varies), 0),
          coalesce(columns, '1.1'),
          (SELECT x FROM unnest(writers || altered || CASE WHEN relfilenode <> c.oid THEN c.xmin END) x
            ORDER BY age(x) LIMIT 1)), ' ' ORDER BY c.oid))
      FROM tree JOIN pg_class c ON c.oid = tree.oid AND relkind <> 'p'
        JOIN pg_database d ON datname = current_database(),
        LATERAL (SELECT relpersistence = 'p' AND relkind = 'r'
          AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')) AS heap (logged),
        LATERAL (
          SELECT string_agg(concat_ws('.', attlen, 1 << (strpos('csid', attalign::text) - 1),
              CASE WHEN role IS NULL THEN NULL
                WHEN typoutput IN ('textout'::regproc, 'varcharout'::regproc)
                  AND getdatabaseencoding() <> 'UTF8' THEN 'ascii'
                ELSE regexp_replace(typoutput::text, '[^a-z0-9]', '_', 'g') END, role),
              '/' ORDER BY attnum),
            array_agg(a.xmin) FILTER (WHERE role IS NOT NULL),
            bool_or(role = 'value' AND attlen < 0)
          FROM pg_attribute a LEFT JOIN pg_type t ON t.oid = atttypid,
            LATERAL (SELECT CASE attname::text WHEN id THEN 'id' WHEN value THEN 'value' END) AS r (role)
          WHERE attrelid = c.oid AND attnum BETWEEN 1 AND (
            SELECT max(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attname::text IN (id, value))
        ) AS own (columns, altered, varies)""";

  /** Every commit that made the tables so starts below this LSN. */
  final long seenAt;

  /** Whether the WAL gets each of their changes. */
  final boolean logged;

  /** Whether it gets the old row too. */
  final boolean withOldRows;

  final List<TableFile> files;
  private final String text;

  FileListing(String text) {
    this.text = text;
    String[] words = text.split(" ", -1);
    seenAt = Long.parseLong(words[0]);
    logged = Boolean.parseBoolean(words[1]);
    withOldRows = Boolean.parseBoolean(words[2]);
    files = Stream.of(words).skip(3).map(TableFile::new).toList();
  }

  /** Those on record, the oldest first, and the present one. */
  record Listed(List<FileListing> recorded, FileListing now) {
    boolean isNew() {
      FileListing last = recorded.isEmpty() ? null : recorded.get(recorded.size() - 1);
      return last == null
          || last.logged != now.logged
          || last.withOldRows != now.withOldRows
          || !last.files.equals(now.files);
    }

    List<FileListing> all() {
      return isNew() ? Stream.concat(recorded.stream(), Stream.of(now)).toList() : recorded;
    }
  }

  static Query<Listed> listed(SchemaNames layout) {
    return Publication.of(layout)
        .listings()
        .map(
            line ->
                Stream.of(line.split(";", -1))
                    .filter(text -> !text.isEmpty())
                    .map(FileListing::new)
                    .toList())
        .and(now(layout), Listed::new);
  }

  /** Puts the present one on record if it is new, and gives all on record, the oldest first. */
  public static List<FileListing> update(Connection connection, SchemaNames layout)
      throws SQLException {
    Listed listed = listed(layout).on(connection);
    if (listed.isNew()) {
      Sql.execute(connection, "BEGIN");
      Slot.of(layout).lock(connection);
      listed = listed(layout).on(connection);
      if (listed.isNew()) {
        List<FileListing> all = listed.all();
        Publication.of(layout)
            .listings(
                connection,
                all.stream()
                    .skip(Math.max(0, all.size() - KEPT))
                    .map(FileListing::toString)
                    .collect(Collectors.joining(";")));
      }
      Sql.execute(connection, "COMMIT");
    }
    return listed.all();
  }

  /** Whether the tables' ids and values have types that can be read from the raw WAL. */
  public static boolean hasKnownTypes(Connection connection, SchemaNames layout)
      throws SQLException {
    return now(connection, layout).files.stream().allMatch(file -> file.layout.knowsTypes());
  }

  static FileListing now(Connection connection, SchemaNames layout) throws SQLException {
    return now(layout).on(connection);
  }

  private static Query<FileListing> now(SchemaNames layout) {
    Object[] names =
        Stream.of(SqlTable.values())
            .flatMap(
                table ->
                    Stream.of(
                        table.name(), layout.name(table), layout.id(table), layout.column(table)))
            .toArray();
    return Query.row(row -> new FileListing(row.getString(1)), NOW, names);
  }

  @Override
  public String toString() {
    return text;
  }
}
