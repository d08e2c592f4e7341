package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.AccountLabels;
import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The functions through which a run sets off a user's code. Each is a {@code SECURITY DEFINER} of
 * the {@link LedgerRole}. The server lets nothing inside one change its role, so that code cannot
 * get the login's rights back.
 */
public record LedgerCalls(SchemaNames layout) implements AccountLabels {
  /** A condition on {@code pg_class}, given the run's schema: it is a lasting one of the user's. */
  private static final String OTHERS =
      """
      oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
        AND pg_get_userbyid(relowner) <> current_user AND relnamespace <> to_regnamespace(%s)""";

  /** No role can be denied what is granted to {@code PUBLIC}, as every function is at first. */
  private static final String REACHES_OTHERS =
      """
      SELECT 1 FROM pg_class WHERE %s AND CASE relkind
        WHEN 'S' THEN has_sequence_privilege(oid, 'USAGE')
        ELSE has_table_privilege(oid, 'DELETE, TRUNCATE, TRIGGER')
          OR has_any_column_privilege(oid, 'INSERT, UPDATE, REFERENCES') END
      UNION ALL SELECT 1 FROM pg_proc WHERE prosecdef AND has_function_privilege(oid, 'EXECUTE')
        AND pg_get_userbyid(proowner) <> current_user
      LIMIT 1""";

  /** The triggers on the run's tables that have another role's rights, given the run's schema. */
  private static final String OTHERS_TRIGGERS =
      """
      pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class t ON t.oid = tgrelid
        WHERE prosecdef AND pg_get_userbyid(proowner) <> current_user
        AND (pg_get_userbyid(t.relowner) = current_user OR t.relnamespace = to_regnamespace(%s))""";

  /**
   * Fails a transaction that has written there. It is slow, so it is left out if none can.
   *
   * <p>Locks do not say who wrote. So while there is a trigger that the setup did not make, such as
   * pg_repack's, only the tables that the setup could name count, outside that trigger's schema.
   */
  private static final String GUARD =
      """
      FOR stranger IN SELECT (SELECT CASE WHEN NOT EXISTS (SELECT FROM %s AND tgname <> ALL (%s)
            AND (pronamespace = pg_class.relnamespace OR pg_class.relname <> ALL (%s)))
          THEN relnamespace::regnamespace || '.' || relname END
        FROM pg_class WHERE oid = relation AND %s)
        FROM pg_locks WHERE pid = pg_backend_pid() AND mode !~ '^(AccessShare|RowShare|SIRead)'
      LOOP
        CONTINUE WHEN stranger IS NULL;
        RAISE insufficient_privilege
          USING MESSAGE = 'the ledger writes to ' || stranger || ', which is not the run''s';
      END LOOP;""";

  /**
   * Whoever plans a query may call the functions of its tables' indexes, constraints, statistics
   * and policies, and the login reads the setup's tables. So those keep the role's rights too.
   */
  private static final String AS_DEFINERS =
      """
      SELECT format('ALTER FUNCTION %s SECURITY DEFINER %s', oid::regprocedure,
          CASE WHEN concat(proconfig) !~ 'search_path=' THEN 'SET search_path = ' || ? END)
      FROM pg_proc WHERE pg_get_userbyid(proowner) = current_user AND prokind = 'f' AND NOT prosecdef
        AND (tableoid, oid) IN (SELECT refclassid, refobjid FROM pg_depend
          WHERE classid = ANY ('{pg_class, pg_constraint, pg_statistic_ext, pg_policy}'::regclass[]))""";

  /** A deferred trigger would otherwise fire at the commit, outside the function. */
  private static final String BODY =
      """
      #variable_conflict use_variable
      DECLARE
        result numeric;
        stranger text;
        done boolean;
      BEGIN
        %s
        done := FOUND;
        SET CONSTRAINTS ALL IMMEDIATE;
        %s
        RETURN done;
      END""";

  private static final String OPEN =
      """
      INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT new.n, $1%4$s FROM generate_series($2, $3) AS new (n)
      WHERE (SELECT 1 FROM %1$s AS old WHERE old.%3$s = new.n LIMIT 1) IS NULL;""";

  /** Keys look random, as an application's would, and follow from the number. */
  private static final String KEY = "encode(substr(sha256(int8send(%s)), 1, 16), 'hex')::uuid";

  @Override
  public Dialect dialect() {
    return layout;
  }

  /** A cast could be the setup's own code, which the run's login must not call. */
  @Override
  public String asText(String value) {
    return "concat(%s)".formatted(value);
  }

  @Override
  public String literal(String text) {
    return SchemaNames.literal(text);
  }

  @Override
  public String isKeyOf(String key, String number) {
    return "lower(trim(%s)) = %s::text".formatted(asText(key), KEY.formatted(number));
  }

  /** Gives a balance to those ids that have no row, and says whether there were any. */
  public boolean open(Connection connection, long first, long last, long balance)
      throws SQLException {
    String call = "SELECT 1 WHERE " + name("open") + "(?, ?, ?)";
    return Sql.text(connection, call, balance, first, last).isPresent();
  }

  /** The function that takes one transaction's steps; see {@link Write}. */
  String writer() {
    return name("write");
  }

  /** Runs one statement of a setup, between {@link #beforeSetup} and {@link #afterSetup}. */
  void execute(Connection connection, String statement) throws SQLException {
    // EXECUTE takes a SELECT INTO only if another statement follows it.
    Sql.text(connection, "SELECT " + name("setup") + "(?)", statement + "\n; SELECT");
  }

  /** The connection must have the ledger's role. */
  void beforeSetup(Connection connection) throws SQLException {
    create(connection, name("setup") + "(text)", "RETURNS void", "BEGIN EXECUTE $1; END");
  }

  /** The connection must have the ledger's role. */
  void afterSetup(Connection connection, NamedCode code) throws SQLException {
    Sql.execute(connection, "DROP FUNCTION " + name("setup") + "(text)");
    for (String change :
        Sql.list(connection, row -> row.getString(1), AS_DEFINERS, layout.searchPath())) {
      Sql.execute(connection, change);
    }
    String guard = tablesGuard(connection, code);
    String traits = "RETURNS boolean SET search_path = " + layout.searchPath();
    SqlTable table = SqlTable.ACCOUNT;
    String columns = layout.quotedPair(table);
    String values = "";
    Optional<String> key = layout.columns().accountKey();
    if (key.isPresent()) {
      create(
          connection,
          name("key") + "(bigint)",
          "RETURNS " + type(connection, key.get()) + " IMMUTABLE STRICT",
          "BEGIN RETURN %s; END".formatted(KEY.formatted("$1")));
      columns += ", " + SchemaNames.quote(key.get());
      values += ", " + layout.accountKey("new.n");
    }
    Optional<String> currency = layout.columns().accountCurrency();
    if (currency.isPresent()) {
      List<String> codes = layout.columns().currencyCodes();
      columns += ", " + SchemaNames.quote(currency.get());
      values +=
          ", (%s)[1 + new.n %% %d]::text::%s"
              .formatted(array(codes.stream()), codes.size(), type(connection, currency.get()));
    }
    String open = OPEN.formatted(layout.name(table), columns, layout.quotedId(table), values);
    create(
        connection, name("open") + "(bigint, bigint, bigint)", traits, BODY.formatted(open, guard));
    create(
        connection,
        writer() + Write.STEP_PARAMETERS,
        traits,
        BODY.formatted(Write.ledgerSteps(layout), guard));
  }

  private String type(Connection connection, String column) throws SQLException {
    String query =
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname = ?";
    return Sql.text(connection, query, layout.name(SqlTable.ACCOUNT), column)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the setup's table of accounts has no column " + SchemaNames.quote(column)));
  }

  private String tablesGuard(Connection connection, NamedCode code) throws SQLException {
    String schema = SchemaNames.literal(SchemaNames.quote(layout.schema()));
    String others = OTHERS.formatted(schema);
    if (Sql.text(connection, REACHES_OTHERS.formatted(others)).isEmpty()) {
      return "";
    }
    String triggers = OTHERS_TRIGGERS.formatted(schema);
    List<String> ofSetup =
        Sql.list(connection, row -> row.getString(1), "SELECT tgname FROM " + triggers);
    List<String> tables =
        Sql.list(
            connection,
            row -> row.getString(1),
            "SELECT DISTINCT relname FROM pg_class WHERE " + others);
    return GUARD.formatted(
        triggers, array(ofSetup.stream()), array(tables.stream().filter(code::names)), others);
  }

  private static String array(Stream<String> names) {
    return names.map(SchemaNames::literal).collect(Collectors.joining(",", "ARRAY[", "]::name[]"));
  }

  /** A setup that is a dump of a run's schema has made the function already. */
  private static void create(Connection connection, String signature, String traits, String body)
      throws SQLException {
    Sql.execute(
        connection,
        "CREATE OR REPLACE FUNCTION %s %s LANGUAGE plpgsql SECURITY DEFINER AS %s"
            .formatted(signature, traits, SchemaNames.literal(body)));
    Sql.execute(connection, "REVOKE ALL ON FUNCTION " + signature + " FROM PUBLIC");
  }

  private String name(String job) {
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_" + job;
  }
}
