package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Takes a check only if the server's catalog shows that its rows are the same for the {@link
 * LedgerRole} as for the login, since a check that finds no row passes. The server parses the
 * check, and its tree leads to every view and function that runs with the reader's rights. What the
 * server has no tree of, such as PL/pgSQL, could ask for anything, and is refused unread.
 */
record RoleDependence(SchemaNames layout) {
  /**
   * The trees of the check, of the views that it reads, and of its functions' default arguments and
   * parsed bodies. An aggregate leads to the functions that it is made of, and a table to its
   * partitions and children.
   */
  private static final String REACHED =
      """
      WITH RECURSIVE reached (kind, id, tree) AS (
          SELECT 'check', oid, prosqlbody::text FROM pg_proc WHERE oid = ?::regproc
        UNION SELECT used.kind, used.id, CASE used.kind
            WHEN 'relation' THEN concat((SELECT ev_action::text FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
                WHERE ev_class = used.id AND ev_type = '1' AND relkind = 'v'),
              (SELECT string_agg(' :relid ' || inhrelid, '') FROM pg_inherits WHERE inhparent = used.id))
            ELSE (SELECT concat(proargdefaults, CASE WHEN NOT prosecdef THEN prosqlbody END, (
                SELECT string_agg(' :funcid ' || refobjid, '') FROM pg_depend WHERE prokind = 'a'
                  AND (classid, objid, refclassid) = (p.tableoid, p.oid, p.tableoid)))
              FROM pg_proc p WHERE p.oid = used.id) END
          FROM reached,
            regexp_matches(tree, ' :(relid|funcid|opfuncid|aggfnoid|winfnoid) ([0-9]+)', 'g') AS field,
            LATERAL (SELECT CASE field[1] WHEN 'relid' THEN 'relation' ELSE 'function' END, field[2]::oid)
              AS used (kind, id))
      """;

  /**
   * What is not known to treat all readers alike, and whether {@code pg_monitor} would be enough.
   * These are known to:
   *
   * <ul>
   *   <li>a definer, which has its owner's rights whoever calls it;
   *   <li>native code that is immutable, that gives no value, or that a role may call only after a
   *       grant, and so is denied aloud;
   *   <li>the server's functions on times, numbers, JSON and values of any type. They are not
   *       immutable only because they follow settings, which the login and the role share;
   *   <li>the server's information functions, except for its questions of yes or no about an
   *       object, and those that give a sequence's value or else null. Lists and statistics are
   *       whole only for a monitor.
   * </ul>
   *
   * <p>In a tree, {@code USER} and its synonyms are the value functions of the type {@code name},
   * but for {@code SESSION_USER} and {@code CURRENT_CATALOG}.
   */
  private static final String UNKNOWN =
      """
      SELECT 'current_user', false FROM reached WHERE tree ~ '[{]SQLVALUEFUNCTION :op (?!1[23] )[0-9]+ :type 19 '
      UNION SELECT format('the foreign table %s', oid::regclass), false
        FROM reached JOIN pg_class ON oid = id WHERE kind = 'relation' AND relkind = 'f'
      UNION SELECT format('the function %s', p.oid::regproc), informs
        FROM reached JOIN pg_proc p ON p.oid = id JOIN pg_language l ON l.oid = prolang,
          LATERAL (SELECT p.oid < 16384) AS server (own),
          LATERAL (SELECT own AND proname ^@ 'pg_' AND (prorettype <> 'bool'::regtype OR pronargs = 0)
            AND proname NOT IN ('pg_sequence_last_value', 'pg_get_sequence_data')) AS information (informs)
        WHERE kind = 'function' AND NOT prosecdef AND prosqlbody IS NULL AND NOT CASE
          WHEN NOT own AND lanname NOT IN ('c', 'internal') THEN false
          WHEN provolatile = 'i' OR prorettype = 'void'::regtype
            OR NOT has_function_privilege('public', p.oid, 'EXECUTE') THEN true
          WHEN informs THEN NOT proretset AND NOT proname ^@ 'pg_stat'
            OR pg_has_role((SELECT proowner FROM pg_proc JOIN reached ON oid = id AND kind = 'check'),
              'pg_monitor', 'USAGE')
          ELSE own AND EXISTS (
            SELECT FROM pg_proc same JOIN pg_type t ON t.oid = ANY (same.proargtypes::oid[] || same.prorettype)
            WHERE same.proname = p.proname AND same.oid < 16384 AND (typcategory IN ('D', 'T')
              OR typname ^@ 'any' OR typname IN ('json', 'jsonb', 'numeric', 'float8', 'bytea', 'uuid')))
          END
      ORDER BY 2, 1""";

  private record Use(String what, boolean monitorSuffices) {}

  /** The check must have been opened as a cursor before, which shows that it is one query. */
  void requireNone(Connection connection, String check) throws SQLException {
    String parsed = SchemaNames.quote(layout.schema()) + ".ledgerwatch_parsed_check";
    new CheckFunction(layout)
        .execute(
            connection,
            "CREATE FUNCTION %s() RETURNS void BEGIN ATOMIC %s\n; END".formatted(parsed, check));
    List<Use> unknown =
        Sql.list(
            connection,
            row -> new Use(row.getString(1).replaceAll("\\p{Cntrl}", "?"), row.getBoolean(2)),
            REACHED + UNKNOWN,
            parsed);
    Optional<Use> first = unknown.stream().findFirst();
    if (first.isPresent() && first.get().monitorSuffices) {
      throw new SQLException(
          "to get every row of " + first.get().what + " it needs pg_monitor", PostgresSetup.DENIED);
    }
    if (first.isPresent()) {
      throw new IllegalArgumentException(
          ("its rows may depend on who reads them, through %s, and a check runs as the ledger's role."
                  + " Make your function SECURITY DEFINER, or read those rows in one that is")
              .formatted(first.get().what));
    }
  }
}
