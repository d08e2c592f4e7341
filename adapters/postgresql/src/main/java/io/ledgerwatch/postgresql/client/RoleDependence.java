package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Takes a check only if the server's catalog shows that its rows are the same for the {@link
 * LedgerRole} as for the login, since a check that finds no row passes. The server parses the
 * check, and its tree leads to every view and function that runs with the reader's rights. What the
 * server has no tree of, such as PL/pgSQL, could ask for anything, and is refused unread.
 *
 * <p>A migration may replace a view or a function during the run, so each try is judged again. A
 * standby can parse no function, and a parsed one would keep a team from dropping its view. So the
 * names that each check uses are kept in the comment of the {@link CheckFunction}.
 */
record RoleDependence(SchemaNames layout) {
  /** Finds the relations and functions in a tree. */
  private static final String FIELDS =
      "regexp_matches(tree, ' :(relid|funcid|opfuncid|aggfnoid|winfnoid) ([0-9]+)', 'g') AS field";

  /** Adds the names in a check's tree to those of the other checks. */
  private static final String NAMES =
      """
      SELECT ?::jsonb || jsonb_build_object(md5(?), coalesce(jsonb_object_agg(identity, field[1]), '{}'))
      FROM (SELECT ?::text) AS parsed (tree), %s,
        pg_identify_object(CASE field[1] WHEN 'relid' THEN 'pg_class' ELSE 'pg_proc' END::regclass, field[2]::oid, 0)
      WHERE field[2]::oid >= 16384"""
          .formatted(FIELDS);

  /** Makes a tree of what those names mean now. No relation or function has the number 1. */
  private static final String TREE_OF_NAMES =
      """
      SELECT string_agg(format(' :%s %s', value, coalesce(
        CASE value WHEN 'relid' THEN to_regclass(key)::oid ELSE to_regprocedure(key)::oid END, 1)), '')
      FROM jsonb_each_text(?::jsonb -> md5(?))""";

  /** The server's information functions that give all readers one answer, or else an error. */
  private static final String[] ALIKE =
      """
      pg_backend_pid pg_basetype pg_blocking_pids pg_char_to_encoding pg_client_encoding
      pg_collation_actual_version pg_collation_for pg_column_compression pg_column_size
      pg_column_toast_chunk_id pg_conf_load_time pg_control_checkpoint pg_control_init
      pg_control_recovery pg_control_system pg_current_snapshot pg_current_wal_flush_lsn
      pg_current_wal_insert_lsn pg_current_wal_lsn pg_database_collation_actual_version
      pg_database_size pg_describe_object pg_encoding_to_char pg_filenode_relation
      pg_get_constraintdef pg_get_expr pg_get_function_arguments pg_get_function_identity_arguments
      pg_get_function_result pg_get_functiondef pg_get_indexdef pg_get_partition_constraintdef
      pg_get_partkeydef pg_get_replica_identity_index pg_get_ruledef pg_get_serial_sequence
      pg_get_statisticsobjdef pg_get_triggerdef pg_get_userbyid pg_get_viewdef
      pg_get_wal_replay_pause_state pg_identify_object pg_indexes_size pg_input_error_info
      pg_is_in_recovery pg_is_wal_replay_paused pg_last_committed_xact pg_last_wal_receive_lsn
      pg_last_wal_replay_lsn pg_last_xact_replay_timestamp pg_options_to_table pg_partition_ancestors
      pg_partition_tree pg_postmaster_start_time pg_relation_filenode pg_relation_filepath
      pg_relation_size pg_table_size pg_tablespace_location pg_tablespace_size pg_total_relation_size
      pg_typeof pg_xact_commit_timestamp pg_xact_status"""
          .split("\\s+");

  /** Lists that are whole for a monitor. The manual promises that of all statistics too. */
  private static final String[] MONITORED =
      """
      pg_available_extension_versions pg_available_extensions pg_get_keywords pg_get_multixact_members
      pg_get_publication_tables pg_get_replication_slots pg_lock_status pg_prepared_xact
      pg_show_all_settings pg_timezone_names"""
          .split("\\s+");

  /**
   * The trees of the check, of the views that it reads, and of its functions' default arguments and
   * parsed bodies. An aggregate leads to the functions that it is made of, and a table to its
   * partitions and children.
   */
  private static final String REACHED =
      """
      WITH RECURSIVE reached (kind, id, tree) AS (
          SELECT 'check', ?::regproc::oid, ?::text COLLATE "C"
        UNION SELECT used.kind, used.id, CASE used.kind
            WHEN 'relation' THEN concat((SELECT ev_action::text FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
                WHERE ev_class = used.id AND ev_type = '1' AND relkind = 'v'),
              (SELECT string_agg(' :relid ' || inhrelid, '') FROM pg_inherits WHERE inhparent = used.id))
            ELSE (SELECT concat(proargdefaults, CASE WHEN NOT prosecdef THEN prosqlbody END, (
                SELECT string_agg(' :funcid ' || refobjid, '') FROM pg_depend WHERE prokind = 'a'
                  AND (classid, objid, refclassid) = (p.tableoid, p.oid, p.tableoid)))
              FROM pg_proc p WHERE p.oid = used.id) END
          FROM reached, %s,
            LATERAL (SELECT CASE field[1] WHEN 'relid' THEN 'relation' ELSE 'function' END, field[2]::oid)
              AS used (kind, id))
      """
          .formatted(FIELDS);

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
   *   <li>those of the server's information functions that are listed above. One that a later
   *       release adds is not.
   * </ul>
   *
   * <p>In a tree, {@code USER} and its synonyms are the value functions of the type {@code name},
   * but for {@code SESSION_USER} and {@code CURRENT_CATALOG}.
   */
  private static final String UNKNOWN =
      """
      SELECT 'current_user', false FROM reached WHERE tree ~ '[{]SQLVALUEFUNCTION :op (?!1[23] )[0-9]+ :type 19 '
      UNION SELECT 'a view or function that has been replaced', false FROM reached WHERE id <> 0
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid = id UNION ALL SELECT FROM pg_proc WHERE oid = id)
      UNION SELECT format('the foreign table %s', oid::regclass), false
        FROM reached JOIN pg_class ON oid = id WHERE kind = 'relation' AND relkind = 'f'
      UNION SELECT format('the function %s', p.oid::regproc), monitored
        FROM reached JOIN pg_proc p ON p.oid = id JOIN pg_language l ON l.oid = prolang,
          LATERAL (SELECT p.oid < 16384) AS server (own),
          LATERAL (SELECT own AND (proname = ANY (?::text[]) OR proname ^@ 'pg_stat_get_')) AS list (monitored)
        WHERE kind = 'function' AND NOT prosecdef AND prosqlbody IS NULL AND NOT CASE
          WHEN NOT own AND lanname NOT IN ('c', 'internal') THEN false
          WHEN provolatile = 'i' OR prorettype = 'void'::regtype
            OR NOT has_function_privilege('public', p.oid, 'EXECUTE') THEN true
          WHEN monitored THEN pg_has_role((SELECT proowner FROM pg_proc JOIN reached ON oid = id AND kind = 'check'),
              'pg_monitor', 'USAGE')
          WHEN proname ^@ 'pg_' THEN own AND proname = ANY (?::text[])
        ELSE own AND EXISTS (
            SELECT FROM pg_proc same JOIN pg_type t ON t.oid = ANY (same.proargtypes::oid[] || same.prorettype)
            WHERE same.proname = p.proname AND same.oid < 16384 AND (typcategory IN ('D', 'T')
              OR typname ^@ 'any' OR typname IN ('json', 'jsonb', 'numeric', 'float8', 'bytea', 'uuid')))
          END
      ORDER BY 2, 1""";

  private record Use(String what, boolean monitorSuffices) {}

  /**
   * The check must have been opened as a cursor before, which shows that it is one query.
   *
   * @param notes what this has returned for the plan's earlier checks
   * @return the same with this check's names, for the comment of the {@link CheckFunction}
   */
  String requireNone(Connection connection, String check, String notes) throws SQLException {
    String parsed = SchemaNames.quote(layout.schema()) + ".ledgerwatch_parsed_check";
    function()
        .execute(
            connection,
            "CREATE FUNCTION %s() RETURNS void BEGIN ATOMIC %s\n; END".formatted(parsed, check));
    String tree =
        Sql.text(connection, "SELECT prosqlbody::text FROM pg_proc WHERE oid = ?::regproc", parsed)
            .orElseThrow();
    Optional<Use> first = firstUnknown(connection, tree);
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
    return Sql.text(connection, NAMES, notes, check, tree).orElseThrow();
  }

  /** Fails a try of a check that would no longer be taken. */
  void requireStillNone(Connection snapshot, String check) throws SQLException {
    String tree = Sql.text(snapshot, TREE_OF_NAMES, function().notes(snapshot), check).orElse("");
    Optional<Use> first = firstUnknown(snapshot, tree);
    if (first.isPresent()) {
      throw new SQLException(
          "since the run began, its rows have come to depend on who reads them, through "
              + first.get().what);
    }
  }

  private Optional<Use> firstUnknown(Connection connection, String tree) throws SQLException {
    return Sql.list(
            connection,
            row -> new Use(row.getString(1).replaceAll("\\p{Cntrl}", "?"), row.getBoolean(2)),
            REACHED + UNKNOWN,
            function().name(),
            tree,
            MONITORED,
            ALIKE)
        .stream()
        .findFirst();
  }

  private CheckFunction function() {
    return new CheckFunction(layout);
  }
}
