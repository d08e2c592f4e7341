package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The role that runs a user's setup, ledger and functions, and owns what they make. It owns nothing
 * else, so the server refuses their changes to anything else, however those are spelled.
 *
 * <p>The login cannot be that role: it needs REPLICATION, with which it may drop any slot. A login
 * that may make roles makes one with the name of the run's slot. Any other needs {@link #STANDING}.
 */
public record LedgerRole(SchemaNames layout) {
  /** The one that an administrator makes, for all runs of a login. */
  private static final String STANDING = "ledgerwatch_ledger";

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
      UNION ALL SELECT 'may drop any replication slot' FROM me WHERE rolreplication
      UNION ALL SELECT 'may make roles' FROM me WHERE rolcreaterole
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

  /** The database and {@code public}, as far as a role may make nothing there. */
  private static final String CLOSED_PLACES =
      """
      SELECT format('DATABASE %I', current_database())
        WHERE NOT has_database_privilege(?, current_database(), 'CREATE')
      UNION ALL SELECT 'SCHEMA public'
        WHERE NOT has_schema_privilege(?, to_regnamespace('public'), 'CREATE')""";

  /** Any role may change its own password. */
  private static final String CHANGED_ROLES =
      """
      SELECT 1 FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
        AND relation IN ('pg_authid'::regclass, 'pg_auth_members'::regclass)""";

  /** Those by which an administrator makes the standing role for a login. */
  public String statements(String login) {
    return "CREATE ROLE %s; GRANT %1$s TO %s; GRANT CREATE ON DATABASE %s TO %1$s"
        .formatted(STANDING, login, SchemaNames.quote(layout.database()));
  }

  /** The end of a sentence for a user whose code was denied something. */
  String readsOnly() {
    return "reads only what is granted to it. Unless your login may make roles, that role is "
        + STANDING;
  }

  /**
   * Takes a step as that role, in the open transaction. The run's schema must be there. During this
   * step the role may make schemas, and objects in {@code public}, if the login can grant that.
   */
  void run(
      Connection connection,
      Function<String, IllegalArgumentException> refusal,
      PostgresServer.Step step)
      throws SQLException {
    String login = Sql.text(connection, "SELECT quote_ident(current_user)").orElseThrow();
    if (granted(connection).isEmpty()
        && !ofRun().exists(connection)
        && loginHas(connection, "rolsuper OR rolcreaterole")) {
      make(connection);
    }
    String need = "it must run as a role that can change nothing of yours, and ";
    Optional<String> granted = granted(connection);
    if (granted.isEmpty()) {
      throw refusal.apply(need + whyNone(connection, login));
    }
    String role = granted.get();
    Optional<String> right =
        Sql.text(connection, OTHER_RIGHT, role, SchemaNames.quote(layout.schema()));
    if (right.isPresent()) {
      throw refusal.apply(need + role + " " + right.get());
    }
    onSchema(connection, login, "GRANT ALL ON %s TO " + role + " WITH GRANT OPTION");
    List<String> lent = Sql.list(connection, row -> row.getString(1), CLOSED_PLACES, role, role);
    onEach(connection, lent, "GRANT CREATE ON %s TO " + role);
    boolean made = new MadeRole(role).wasMadeHere(connection);
    Sql.execute(connection, "SET LOCAL ROLE " + role);
    step.on(connection);
    if (!made && Sql.text(connection, CHANGED_ROLES).isPresent()) {
      throw refusal.apply("it changes a role, which is not the run's, so it was rolled back");
    }
    Sql.execute(connection, "SET LOCAL ROLE " + login);
    onEach(connection, lent, "REVOKE CREATE ON %s FROM " + role);
  }

  /** The login reads the role's tables and calls its functions, so it must inherit its rights. */
  private String whyNone(Connection connection, String login) throws SQLException {
    String member =
        "SELECT rolname FROM pg_roles WHERE rolname IN (?, ?) AND pg_has_role(oid, 'MEMBER')";
    Optional<String> role = Sql.text(connection, member, layout.runName(), STANDING);
    if (role.isEmpty()) {
      return "%s may drop any replication slot. A superuser can make one: %s"
          .formatted(login, statements(login));
    }
    return "%s does not inherit that role's rights. A superuser can change that: %s"
        .formatted(
            login,
            inheritsByGrant(connection)
                ? "GRANT %s TO %s WITH INHERIT TRUE".formatted(role.get(), login)
                : "ALTER ROLE " + login + " INHERIT");
  }

  private static boolean inheritsByGrant(Connection connection) throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 16;
  }

  /** A sentence for the user, if a run made the role and it is still there. */
  Optional<String> remains(Connection connection) throws SQLException {
    return ofRun().wasMadeHere(connection)
        ? Optional.of(
            "But the role %s stays, as it is in use or this login may not drop it."
                .formatted(layout.runName()))
        : Optional.empty();
  }

  /** Takes back what the role was given, and drops it if it was made here and owns nothing. */
  void drop(Connection connection) throws SQLException {
    String given =
        """
        SELECT DISTINCT defaclrole::regrole::text, pg_get_userbyid(grantee)
        FROM pg_default_acl, aclexplode(defaclacl) WHERE defaclnamespace = to_regnamespace(?)
          AND pg_get_userbyid(grantee) IN (?, ?) AND pg_has_role(defaclrole, 'USAGE')""";
    for (Map.Entry<String, String> loginAndRole :
        Sql.list(
            connection,
            row -> Map.entry(row.getString(1), row.getString(2)),
            given,
            SchemaNames.quote(layout.schema()),
            layout.runName(),
            STANDING)) {
      onSchema(
          connection,
          loginAndRole.getKey(),
          "REVOKE ALL ON %s FROM " + loginAndRole.getValue() + " CASCADE");
    }
    ofRun().drop(connection);
  }

  MadeRole ofRun() {
    return new MadeRole(layout.runName());
  }

  /** A superuser's may read any row and any statistic, as its login could. */
  private void make(Connection connection) throws SQLException {
    ofRun().make(connection, loginHas(connection, "rolsuper") ? "BYPASSRLS" : "");
    Sql.execute(
        connection,
        "GRANT "
            + layout.runName()
            + " TO CURRENT_USER"
            + (inheritsByGrant(connection) ? " WITH INHERIT TRUE" : ""));
    String mayGrant = "SELECT 1 WHERE pg_has_role(?, 'MEMBER WITH ADMIN OPTION')";
    for (String reader : List.of("pg_read_all_data", "pg_monitor")) {
      if (Sql.text(connection, mayGrant, reader).isPresent()) {
        Sql.execute(connection, "GRANT " + reader + " TO " + layout.runName());
      }
    }
  }

  /** A superuser has every role, but the standing one would let its ledger read less. */
  private Optional<String> granted(Connection connection) throws SQLException {
    return Sql.text(
        connection,
        "SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'USAGE')"
            + " AND (rolname = ? OR rolname = ? AND NOT ?) ORDER BY rolname",
        layout.runName(),
        STANDING,
        loginHas(connection, "rolsuper"));
  }

  private static boolean loginHas(Connection connection, String attributes) throws SQLException {
    String has = "SELECT 1 FROM pg_roles WHERE rolname = current_user AND (%s)";
    return Sql.text(connection, has.formatted(attributes)).isPresent();
  }

  /** On the run's schema, and on the tables that the login has made or will make in it. */
  private void onSchema(Connection connection, String login, String change) throws SQLException {
    String schema = "SCHEMA " + SchemaNames.quote(layout.schema());
    String tables =
        "SELECT oid::regclass::text FROM pg_class WHERE relowner = to_regrole(?) AND"
            + layout.inCatalog();
    onEach(connection, Sql.list(connection, row -> row.getString(1), tables, login), change);
    Sql.execute(connection, change.formatted(schema));
    Sql.execute(
        connection,
        "ALTER DEFAULT PRIVILEGES FOR ROLE %s IN %s %s"
            .formatted(login, schema, change.formatted("TABLES")));
  }

  /** As far as the login may. */
  private static void onEach(Connection connection, List<String> objects, String change)
      throws SQLException {
    for (String object : objects) {
      Sql.tries(connection, change.formatted(object), PostgresSetup.DENIED::equals);
    }
  }
}
