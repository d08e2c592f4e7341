package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The run's publication. The first line of its comment is a seal, which names the transactions that
 * wrote its rows in the catalog. Any later change breaks it, also one that is undone. The second
 * line is a note on the slot of the same name.
 */
public record Publication(String name) {
  private static final String SEAL =
      "concat_ws(' ', 'Made by Ledgerwatch:', p.oid, p.xmin, (SELECT string_agg("
          + "prrelid || '/' || r.xmin, ' ' ORDER BY prrelid) FROM pg_publication_rel r"
          + " WHERE prpubid = p.oid))";

  private static final String FILES =
      "(SELECT string_agg(' #' || relfilenode, '') FROM pg_publication_rel"
          + " JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid)";

  private static final String COMMENT = "coalesce(obj_description(p.oid, 'pg_publication'), '')";
  private static final String ITSELF = " FROM pg_publication p WHERE pubname = ?";

  /**
   * Each table that is there must be in it. One that has been dropped has left the seal's list, and
   * that is damage for the audit to find. A change whose commit still waits for a standby is in the
   * WAL, though no query shows it yet.
   */
  private static final String STATE =
      """
      WITH p AS (SELECT oid, xmin, xmax FROM pg_publication WHERE pubname = ?),
        r AS (SELECT prrelid, r.xmin, r.xmax FROM p JOIN pg_publication_rel r ON prpubid = p.oid),
        seal AS (SELECT split_part({comment}, E'\\n', 1) || ' ' AS text FROM p)
      SELECT CASE
        WHEN NOT starts_with(text, concat_ws(' ', 'Made by Ledgerwatch:', p.oid, p.xmin, ''))
          OR EXISTS (SELECT FROM pg_class c LEFT JOIN r ON prrelid = c.oid
            WHERE relnamespace = to_regnamespace(?) AND relname IN ('account', 'receipt', 'marker')
              AND (strpos(text, ' ' || prrelid || '/' || r.xmin || ' ') > 0) IS NOT TRUE)
          THEN 'altered'
        WHEN EXISTS (SELECT FROM (SELECT xmax FROM p UNION ALL SELECT xmax FROM r) AS rows (writer)
          WHERE CASE WHEN writer = '0' THEN false
            ELSE EXISTS (SELECT FROM pg_locks WHERE transactionid = writer) END)
          THEN 'open'
        ELSE 'whole' END
      FROM p, seal"""
          .replace("{comment}", COMMENT);

  public static Publication of(SchemaNames layout) {
    return new Publication(layout.runName());
  }

  public boolean exists(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT 1" + ITSELF, name).isPresent();
  }

  /** Makes it, or gives it the tables that have been made again, and seals it. */
  public void publish(Connection connection, SchemaNames layout) throws SQLException {
    boolean again = exists(connection);
    Sql.execute(
        connection,
        (again ? "ALTER PUBLICATION %s SET TABLE %s" : "CREATE PUBLICATION %s FOR TABLE %s")
            .formatted(name, layout.tablesAlone()));
    String seal = "SELECT " + SEAL + (again ? "" : " || " + FILES) + ITSELF;
    comment(connection, Sql.text(connection, seal, name).orElseThrow(), note(connection));
  }

  /** Whether one of its tables had this file when it was made. No table returns to an old file. */
  public boolean beganWith(Connection connection, long file) throws SQLException {
    return (line(connection, 1, "").orElse("") + " ").contains(" #" + file + " ");
  }

  public void drop(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP PUBLICATION IF EXISTS " + name);
  }

  /**
   * Fails as "collected" unless it has given every change to the tables up to now. The server
   * leaves changes out with no error while a table is out of it and, from release 18, if it is
   * dropped.
   */
  public void requireWhole(Connection connection, SchemaNames layout) throws SQLException {
    String state =
        Sql.text(connection, STATE, name, SchemaNames.quote(layout.schema())).orElse("altered");
    if (state.equals("altered")) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "the run's publication " + name + " was dropped or altered");
    }
    if (state.equals("open")) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "someone is altering the run's publication " + name);
    }
  }

  /** The empty text if there is none. */
  public String note(Connection connection) throws SQLException {
    return line(connection, 2, "").orElse("");
  }

  /** Does nothing unless it is there, and is this role's. */
  public void note(Connection connection, String note) throws SQLException {
    Optional<String> seal = line(connection, 1, " AND pg_has_role(pubowner, 'USAGE')");
    if (seal.isPresent()) {
      comment(connection, seal.get(), note);
    }
  }

  private Optional<String> line(Connection connection, int number, String condition)
      throws SQLException {
    return Sql.text(
        connection,
        "SELECT split_part(" + COMMENT + ", E'\\n', ?)" + ITSELF + condition,
        number,
        name);
  }

  private void comment(Connection connection, String seal, String note) throws SQLException {
    Sql.execute(
        connection,
        "COMMENT ON PUBLICATION " + name + " IS " + SchemaNames.literal(seal + "\n" + note));
  }
}
