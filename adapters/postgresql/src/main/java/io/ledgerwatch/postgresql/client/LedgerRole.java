package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The role that runs a user's setup and ledger, and owns what they make. It owns nothing else, so
 * the server refuses their changes to anything else, however those are spelled.
 *
 * <p>A login that owns nothing of the user's is that role itself, and so keeps what it was granted,
 * which it could not pass on. Any other needs a role with the name of the run's slot, and makes
 * that if it may.
 */
record LedgerRole(SchemaNames layout) {
  /**
   * Words on a right of a role by which the server would let it harm what is no run's. It may own
   * this database, or a schema, if nobody else has a table there.
   */
  private static final String OTHER_RIGHT =
      """
      WITH me AS (SELECT * FROM pg_roles WHERE oid = to_regrole(?)),
        runs AS (SELECT quote_ident(nspname) FROM pg_namespace WHERE oid = to_regnamespace(?)
          OR oid IN (SELECT pronamespace FROM pg_proc WHERE proname = 'write_rows'))
      SELECT 'is a superuser' FROM me WHERE rolsuper
      UNION ALL SELECT 'may drop any replication slot' FROM me WHERE rolreplication AND ?
      UNION ALL SELECT format('is a member of %%I', r.rolname) FROM me, pg_roles r
        WHERE pg_has_role(me.oid, r.oid, 'USAGE') AND (r.rolsuper OR r.rolname
          IN ('pg_write_server_files', 'pg_execute_server_program', 'pg_signal_backend'))
      UNION ALL SELECT format('owns the %%s %%s', o.type, o.identity)
        FROM me, pg_database db, pg_shdepend d, pg_identify_object(classid, objid, 0) o
        WHERE datname = current_database() AND dbid IN (0, db.oid) AND deptype = 'o'
          AND pg_has_role(me.oid, refobjid, 'USAGE')
          AND coalesce(o.schema, o.identity) NOT IN (TABLE runs)
          AND coalesce(o.schema, o.identity) !~ '^(pg_temp|ledgerwatch_[0-9a-f]{8}$)'
          AND (classid, objid) NOT IN (%s)
          AND classid <> 'pg_default_acl'::regclass
          AND (o.type <> 'schema' AND (classid, objid) <> (db.tableoid, db.oid)
            OR EXISTS (SELECT FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
              AND relowner <> me.oid AND objid IN (db.oid, relnamespace)))
      UNION ALL SELECT format('may set the sequence %%s (REVOKE UPDATE on it, also from PUBLIC)',
          seqrelid::regclass)
        FROM me, pg_sequence JOIN pg_class c ON c.oid = seqrelid
        WHERE relowner <> me.oid AND has_sequence_privilege(me.oid, seqrelid, 'UPDATE')
      LIMIT 1"""
          .formatted(Inventory.OF_ALL_RUNS);

  /** A query that has a row once this transaction has made, altered or granted a role. */
  static final String CHANGED_ROLES =
      """
      SELECT 1 FROM pg_locks, pg_roles WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
        AND rolname = current_user AND (relation IN ('pg_authid'::regclass, 'pg_auth_members'::regclass)
          OR rolcreaterole AND relation IN ('pg_db_role_setting'::regclass, 'pg_shdescription'::regclass))""";

  static final String MAY_MAKE_ROLES =
      "SELECT 1 FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolcreaterole)";

  /**
   * Takes a step as that role, in the open transaction. The run's schema must be there. A role that
   * was made here may make schemas, and objects in {@code public}, during this step alone.
   */
  void run(Connection connection, Script setup, NamedCode code, PostgresServer.Step step)
      throws SQLException {
    String login = Sql.text(connection, "SELECT quote_ident(current_user)").orElseThrow();
    if (!role().exists(connection)
        && Sql.text(connection, MAY_MAKE_ROLES).isPresent()
        && otherRight(connection, code, login).isPresent()) {
      make(connection);
    }
    String role = isGranted(connection) ? name() : login;
    Optional<String> right = otherRight(connection, code, role);
    if (right.isPresent()) {
      throw setup.refusal(
          "it must run as a role that can change nothing of yours, and %s %s. A superuser can make one: %s"
              .formatted(role, right.get(), statements(login)));
    }
    if (!role.equals(login)) {
      onSchema(connection, "GRANT ALL ON %s TO " + role + " WITH GRANT OPTION");
    }
    boolean lent = role.equals(name()) && role().wasMadeHere(connection);
    if (lent) {
      onDatabase(connection, "GRANT CREATE ON %s TO " + role);
    }
    Sql.execute(connection, "SET LOCAL ROLE " + role);
    step.on(connection);
    if (!lent && Sql.text(connection, CHANGED_ROLES).isPresent()) {
      throw setup.refusal("it changes a role, which is not the run's, so it was rolled back");
    }
    Sql.execute(connection, "SET LOCAL ROLE " + login);
    if (lent) {
      onDatabase(connection, "REVOKE CREATE ON %s FROM " + role);
    }
  }

  /** Takes back what the role was given, and drops it if it was made here and owns nothing. */
  void drop(Connection connection) throws SQLException {
    if (isGranted(connection)) {
      onSchema(connection, "REVOKE ALL ON %s FROM " + name() + " CASCADE");
      role().drop(connection);
    }
  }

  private MadeRole role() {
    return new MadeRole(name());
  }

  /** Those by which a user makes it beforehand. */
  String statements(String login) {
    return "CREATE ROLE %s ROLE %s; GRANT CREATE ON DATABASE %s TO %1$s"
        .formatted(name(), login, SchemaNames.quote(layout.database()));
  }

  /** A superuser's ledger may read any table, as its login could. */
  private void make(Connection connection) throws SQLException {
    role().make(connection, "");
    Sql.execute(connection, "GRANT " + name() + " TO CURRENT_USER");
    String mayGrant = "SELECT 1 WHERE pg_has_role('pg_read_all_data', 'MEMBER WITH ADMIN OPTION')";
    if (Sql.text(connection, mayGrant).isPresent()) {
      Sql.execute(connection, "GRANT pg_read_all_data TO " + name());
    }
  }

  /** A login cannot put its REPLICATION aside, so it runs no setup that could change a slot. */
  private Optional<String> otherRight(Connection connection, NamedCode code, String role)
      throws SQLException {
    return Sql.text(
        connection,
        OTHER_RIGHT,
        role,
        SchemaNames.quote(layout.schema()),
        code.callOnSlots().isPresent());
  }

  /** On the run's schema, and on the tables that the login will make in it. */
  private void onSchema(Connection connection, String change) throws SQLException {
    String schema = "SCHEMA " + SchemaNames.quote(layout.schema());
    Sql.execute(connection, change.formatted(schema));
    Sql.execute(
        connection, "ALTER DEFAULT PRIVILEGES IN " + schema + " " + change.formatted("TABLES"));
  }

  /** On the database and on {@code public}, as far as the login may, and that schema is there. */
  private void onDatabase(Connection connection, String change) throws SQLException {
    Sql.execute(connection, change.formatted("DATABASE " + SchemaNames.quote(layout.database())));
    Sql.tries(connection, change.formatted("SCHEMA public"), state -> state.matches("3F000|42501"));
  }

  private boolean isGranted(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT 1 WHERE pg_has_role(to_regrole(?), 'USAGE')", name())
        .isPresent();
  }

  private String name() {
    return layout.runName();
  }
}
