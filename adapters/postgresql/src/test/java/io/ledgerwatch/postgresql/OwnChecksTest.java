package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan's checks, as a real server takes them. */
class OwnChecksTest extends OnASharedServer {
  private static final String SLOTS =
      "SELECT slot_name FROM pg_replication_slots WHERE slot_name ~ 'theirs'";

  private static StoreSettings settings;
  private static Store store;

  @BeforeAll
  static void fill() {
    settings = server.settings("Own checks");
    ADAPTER.claim(settings, new StoreAdapter.Needs(50, 1, Duration.ZERO, Duration.ZERO));
    store = ADAPTER.open(settings);
    store.fill(new KeyRange(0, 50), "100".getBytes(UTF_8)).join();
  }

  @AfterAll
  static void close() {
    if (store != null) {
      store.close();
    }
  }

  private static CheckQuery query(String text) {
    return new CheckQuery("c", text, Duration.ofMinutes(5));
  }

  private static Snapshot snapshot(String copy) {
    return store.snapshots().orElseThrow().open(copy).join();
  }

  private static CheckRows rows(String copy, String text) {
    ADAPTER.prepareCheck(settings, query(text));
    return rowsOfPrepared(copy, text);
  }

  private static CheckRows rowsOfPrepared(String copy, String text) {
    try (Snapshot snapshot = snapshot(copy)) {
      CheckRows rows = snapshot.check(query(text)).join();
      assertThat(snapshot.read(new long[] {1}).join().values().get(0)).asString().isEqualTo("100");
      return rows;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id from account where id = 7;",
        "-- why? it's so; really\r\nselect id from account where id = 7; -- done",
        "select id /* a; /* b */ {c} */ from account where id = 7 -- no line end",
        "select 7 where '[\"a\"]'::jsonb ? 'a' and '[\"a\"]'::jsonb ?| '{a}' and $$;'$$ <> ''",
        "with x as (values (7)) table x;;"
      })
  void aQueryIsTakenAsPeopleWriteIt(String text) {
    assertThat(rows("primary", text).rows()).containsExactly(List.of("7"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "selec 1 | syntax error",
        "select * from postings | \"postings\" does not exist",
        "select 1; commit; delete from account | multi-query",
        "delete from account | DELETE",
        "with x as (delete from account returning id) table x | read-only",
        "select id from account for update | read-only",
        "select pg_drop_replication_slot('theirs') | to use replication slots",
        "select pg_cancel_backend(pid) from pg_stat_activity where state = 'idle' | function pg_cancel_backend",
        "select pid from pg_stat_activity where state = 'idle' | needs pg_monitor",
        "select id from account where id = $1 | no parameter $1",
        "select id from account where id = 'x' | invalid input"
      })
  void whatIsNotOneQueryThatOnlyReadsIsRefused(String text, String cause) {
    assertThatThrownBy(() -> ADAPTER.prepareCheck(settings, query(text)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(cause);
    assertThat(rows("primary", "select count(*) from account").rows())
        .containsExactly(List.of("50"));
  }

  /** The function is called only once the check is prepared, and builds the call as it runs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "postgres | SELECT pg_drop_replication_slot('theirs')",
        "postgres | SELECT pg_create_physical_replication_slot('theirs_too')",
        "postgres | RESET ROLE; SELECT pg_drop_replication_slot('theirs')",
        "postgres | SELECT pg_terminate_backend(pg_backend_pid())",
        "admin | SELECT pg_drop_replication_slot('theirs')",
        "admin | SET SESSION AUTHORIZATION admin; SELECT pg_stat_reset()",
        "admin | SELECT pg_reload_conf()"
      })
  void theServerKeepsACheckFromActing(String login, String statement) throws Exception {
    server.execute(
        "SELECT pg_create_physical_replication_slot('theirs') WHERE NOT EXISTS (" + SLOTS + ")");
    server.execute(
        """
        DROP SCHEMA IF EXISTS dba CASCADE; CREATE SCHEMA dba CREATE TABLE chore (sql text);
        CREATE FUNCTION dba.tidy(sql text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN 1; END';
        CREATE FUNCTION dba.look(sql text) RETURNS int STABLE RETURN dba.tidy(sql);
        CREATE VIEW dba.done AS SELECT 1 AS look;
        CREATE VIEW dba.report AS TABLE dba.done;
        GRANT USAGE ON SCHEMA dba TO PUBLIC; GRANT SELECT ON dba.report TO PUBLIC""");
    StoreSettings own = as(login, "acting");
    CheckQuery report = query("table dba.report");
    ADAPTER.claim(own, TestCluster.NEEDS);
    try (Store theirs = ADAPTER.open(own)) {
      ADAPTER.prepareCheck(own, report);
      server.execute("CREATE OR REPLACE VIEW dba.done AS SELECT dba.look(sql) FROM dba.chore");
      server.column("INSERT INTO dba.chore VALUES (?) RETURNING 1", statement);
      try (Snapshot snapshot = theirs.snapshots().orElseThrow().open("primary").join()) {
        assertThatThrownBy(snapshot.check(report)::join)
            .hasMessageFindingMatch("must be|permission denied|cannot set");
      }
    } finally {
      ADAPTER.remove(own);
    }
    assertThat(server.column(SLOTS)).containsExactly("theirs");
    assertThat(server.column("SELECT 1 FROM pg_namespace WHERE nspname = 'acting'")).isEmpty();
  }

  @Test
  void norDoesOneActThroughADomainsConstraint() throws Exception {
    server.execute(
        """
        CREATE DOMAIN odd AS int CHECK (pg_create_physical_replication_slot('odd') IS NULL);
        CREATE TABLE holder (n odd)""");

    for (String text :
        List.of("select '{1}'::odd[]", "select json_populate_record(null::holder, '{}')")) {
      assertThatThrownBy(() -> ADAPTER.prepareCheck(settings, query(text)))
          .hasMessageContaining("to use replication slots");
    }
  }

  @Test
  void norThroughAnExtensionsFunctionThatIsStableAndRunsAQuery() throws Exception {
    server.execute("CREATE EXTENSION tablefunc");
    String text =
        """
        select * from crosstab($$select 'a'::text, 'b', pg_create_physical_replication_slot('pivot')::text$$)
          as t (name text, made text)""";

    Throwable refusal = catchThrowable(() -> rows("primary", text));

    assertThat(server.column(SLOTS.replace("theirs", "pivot"))).as("the slots").isEmpty();
    assertThat(refusal).hasMessageContaining("to use replication slots");
  }

  @Test
  void norThroughAnIndexOfATableThatItReads() throws Exception {
    server.execute(
        """
        CREATE TABLE indexed (n int); GRANT SELECT ON indexed TO PUBLIC;
        CREATE FUNCTION bound() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        CREATE INDEX ON indexed (n) WHERE n < bound();
        CREATE OR REPLACE FUNCTION bound() RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN PERFORM pg_create_physical_replication_slot('planned'); RETURN 1; END $$""");

    Throwable refusal = catchThrowable(() -> rows("primary", "table indexed"));

    assertThat(server.column(SLOTS.replace("theirs", "planned"))).as("the slots").isEmpty();
    assertThat(refusal).hasMessageContaining("to use replication slots");
  }

  /** Each of these functions makes a slot if the login runs it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PERFORM pg_create_physical_replication_slot('quiet'); EXCEPTION WHEN OTHERS THEN",
        "PERFORM pg_create_physical_replication_slot('quiet') WHERE user = 'postgres';",
        "IF user = 'postgres' THEN EXECUTE 'SELECT pg_create_physical_' || 'replication_slot(''quiet'')'; END IF;",
        "BEGIN PERFORM 'x'::text::int; EXCEPTION WHEN OTHERS THEN END;"
            + " EXECUTE 'SELECT pg_create_physical_' || 'replication_slot(''quiet'')'; EXCEPTION WHEN OTHERS THEN"
      })
  void aCheckThatHidesItsActFromOtherRolesDoesNotActEither(String body) throws Exception {
    server.execute("CREATE OR REPLACE FUNCTION quietly() RETURNS void BEGIN ATOMIC END");
    ADAPTER.prepareCheck(settings, query("select quietly()"));
    function("quietly", body);

    // A try is judged after it has run, so the function has had its chance.
    assertThatThrownBy(() -> rowsOfPrepared("primary", "select quietly()"))
        .hasMessageContaining("since the run began");
    assertThatThrownBy(() -> rows("primary", "select quietly()"))
        .hasMessageContaining("through the function public.quietly");
    assertThat(server.column(SLOTS.replace("theirs", "quiet"))).as("the slots").isEmpty();
  }

  @Test
  void aCheckThatWouldSeeFewerRowsThanItsLoginIsRefusedUntilADefinerReadsThem() throws Exception {
    server.execute(
        """
        CREATE TABLE tenant AS SELECT 'postgres' AS login; ALTER TABLE tenant ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON tenant TO postgres USING (true);
        CREATE VIEW mine AS SELECT FROM tenant WHERE login = current_user;
        GRANT SELECT ON tenant, mine TO PUBLIC""");

    for (String from : List.of("mine", "tenant", "information_schema.constraint_column_usage")) {
      assertThatThrownBy(() -> rows("primary", "select from " + from), from)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageFindingMatch("depend on who reads them|row-level security");
      server.execute(
          """
          CREATE OR REPLACE FUNCTION seen() RETURNS SETOF int SECURITY DEFINER SET row_security = on
            LANGUAGE sql AS 'SELECT 1 FROM %s';
          ALTER FUNCTION seen OWNER TO postgres"""
              .formatted(from));
      assertThat(rows("primary", "select seen()").rows()).as(from).isNotEmpty();
    }
  }

  /** The server plans the queries of such a function only as it runs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "QUERY SELECT 1 WHERE current_user = 'postgres' | depend on who reads them",
        "QUERY SELECT 1 FROM only_mine | depend on who reads them",
        "QUERY SELECT 1 FROM information_schema.tables WHERE table_name = 'shut' | depend on who",
        "QUERY EXECUTE 'SELECT 1 WHERE has_table_privilege(''shut'', ''SELECT'')' | depend on who",
        "QUERY SELECT 1 FROM pg_stat_activity WHERE state = 'active' | depend on who"
      })
  void aCheckWhoseFunctionWouldSeeFewerRowsThanItsLoginIsRefusedUntilThatIsADefiner(
      String returned, String cause) throws Exception {
    server.execute(
        """
        CREATE TABLE IF NOT EXISTS shut (); GRANT SELECT ON shut TO postgres;
        CREATE OR REPLACE VIEW only_mine AS SELECT WHERE current_user = 'postgres';
        GRANT SELECT ON only_mine TO PUBLIC;
        CREATE OR REPLACE FUNCTION faults() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN %s; END $$;
        ALTER FUNCTION faults OWNER TO postgres"""
            .formatted(returned));

    assertThatThrownBy(() -> rows("primary", "select faults()"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(cause);
    server.execute("ALTER FUNCTION faults SECURITY DEFINER");
    assertThat(rows("primary", "select faults()").rows()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "QUERY SELECT 1 WHERE user = 'postgres'",
        "QUERY EXECUTE 'SELECT 1 WHERE current_' || 'user = ''postgres'''"
      })
  void aCheckWhoseFunctionAsksForTheRoleInOtherWordsIsRefusedOrSeesItsLoginsRows(String returned)
      throws Exception {
    server.execute(
        """
        CREATE OR REPLACE FUNCTION veiled() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN %s; END $$;
        ALTER FUNCTION veiled OWNER TO postgres;
        ALTER FUNCTION veiled SECURITY DEFINER"""
            .formatted(returned));
    assertThat(rows("primary", "select veiled()").rows()).as("rows of the login").hasSize(1);
    server.execute("ALTER FUNCTION veiled SECURITY INVOKER");

    try {
      assertThat(rows("primary", "select veiled()").rows())
          .as("rows that the check found")
          .isNotEmpty();
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining("depend on who reads them");
    }
  }

  /** A query plan shows none of the first five. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select from (values (user), ('a')) as names (name) where name = 'postgres'",
        "select from account limit (current_role = 'postgres')::int",
        "select from account where is_admin()",
        "select from account where mislabelled()",
        "select from account having judged(id)",
        "select from account where asks()",
        "select from account where id === id",
        "select from account where getpgusername() = 'postgres'",
        "select from account where row_security_active('account')",
        "select from pg_class where pg_table_is_visible(oid)",
        "select query_to_xml('select us' || 'er', true, true, '')",
        "select from pg_stats",
        "select pg_my_temp_schema()"
      })
  void aCheckIsRefusedWhereverItsParsedFormCouldAskForTheRole(String text) throws Exception {
    server.execute(
        """
        CREATE OR REPLACE FUNCTION is_admin(name name DEFAULT user) RETURNS bool SECURITY DEFINER
          LANGUAGE sql AS $$ SELECT name = 'postgres' $$;
        CREATE OR REPLACE FUNCTION mislabelled() RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN RETURN user = 'postgres'; END $$;
        CREATE OR REPLACE FUNCTION asks() RETURNS bool RETURN user = 'postgres';
        CREATE OR REPLACE FUNCTION judge(bool, bigint) RETURNS bool RETURN asks();
        CREATE OR REPLACE AGGREGATE judged(bigint) (SFUNC = judge, STYPE = bool);
        CREATE OR REPLACE FUNCTION alike(bigint, bigint) RETURNS bool RETURN asks();
        DROP OPERATOR IF EXISTS === (bigint, bigint);
        CREATE OPERATOR === (FUNCTION = alike, LEFTARG = bigint, RIGHTARG = bigint)""");

    assertThatThrownBy(() -> ADAPTER.prepareCheck(settings, query(text)))
        .hasMessageContaining("depend on who reads them");
  }

  /** From release 18 the function gives null to a role that may not read the sequence. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW changing AS SELECT 1 AS n WHERE current_user = 'postgres'",
        "DROP VIEW changing; CREATE VIEW changing AS SELECT 1 AS n WHERE current_user = 'postgres'; GRANT SELECT ON changing TO PUBLIC",
        "CREATE OR REPLACE FUNCTION shown() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN current_user = 'postgres'; END$$",
        "DROP FUNCTION shown; CREATE FUNCTION shown(unused int = 0) RETURNS bool RETURN current_user = 'postgres'"
      })
  void aCheckGivesNoAnswerOnceAMigrationHasMadeItsRowsDependOnTheRole(String migration)
      throws Exception {
    server.execute(
        """
        DROP VIEW IF EXISTS changing; DROP FUNCTION IF EXISTS shown;
        CREATE VIEW changing AS SELECT 1 AS n; GRANT SELECT ON changing TO PUBLIC;
        CREATE FUNCTION shown() RETURNS bool RETURN true""");
    String check = "select n from changing where shown()";
    ADAPTER.prepareCheck(settings, query(check));
    ADAPTER.prepareCheck(settings, query("select 'a later check'"));
    server.execute("CREATE OR REPLACE VIEW changing AS SELECT 2 AS n");
    assertThat(rowsOfPrepared("primary", check).rows()).containsExactly(List.of("2"));

    server.execute(migration);

    assertThatThrownBy(() -> rowsOfPrepared("primary", check))
        .hasMessageContaining("depend on who reads them");
  }

  /** The server exports no snapshot from inside one. */
  @Test
  void aSnapshotsRowsAreReadOutsideAnySavepointEvenAfterACheck() {
    ADAPTER.prepareCheck(settings, query("select 1"));
    try (Snapshot snapshot = snapshot("primary")) {
      snapshot.check(query("select 1")).join();
      assertThat(
              ((SqlSnapshot) snapshot)
                  .ask(on -> Sql.text(on, "SELECT pg_export_snapshot()"))
                  .join())
          .isPresent();
    }
  }

  @Test
  void aCheckThatAsksForASequencesLastValueIsRefused() throws Exception {
    server.execute("CREATE SEQUENCE counted; GRANT SELECT ON counted TO PUBLIC");

    assertThatThrownBy(
            () -> ADAPTER.prepareCheck(settings, query("select pg_sequence_last_value('counted')")))
        .hasMessageContaining("through the function pg_sequence_last_value");
  }

  @Test
  void aCheckThatReadsAForeignTableThroughItsParentIsRefused() throws Exception {
    server.execute(
        """
        CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
        CREATE TABLE archive (id int) PARTITION BY LIST (id); GRANT SELECT ON archive TO PUBLIC;
        CREATE FOREIGN TABLE far PARTITION OF archive DEFAULT SERVER files OPTIONS (filename '/dev/null')""");

    assertThatThrownBy(() -> ADAPTER.prepareCheck(settings, query("select from archive")))
        .hasMessageFindingMatch("through the foreign table .*far");
  }

  @Test
  void aCheckMayCallParsedFunctionsAndThoseOfTheServerThatWorkOnValues() throws Exception {
    server.execute("CREATE FUNCTION doubled(n bigint) RETURNS bigint RETURN 2 * n");
    String text =
        """
        select doubled(id), format('%s', id), to_char(now() - '1 day'::interval, 'J'), to_char(7, '9'),
          to_jsonb(account), 'a' || id, current_date, session_user, pg_is_in_recovery(),
          sum(balance) over (), pg_relation_size('account')
        from account where id = 7 and random() < 2""";

    assertThat(rows("primary", text).rows().get(0)).startsWith("14", "7");
  }

  @Test
  void aCheckMayMentionRolesAndCommandsInItsText() {
    String text = "select id as \"USER\" from account where id::text in ('7', 'CURRENT_USER')";

    assertThat(rows("primary", text).rows()).containsExactly(List.of("7"));
  }

  @Test
  void anErrorThatReportsCorruptionIsTheChecksRow() throws Exception {
    server.execute(
        """
        CREATE EXTENSION amcheck;
        GRANT EXECUTE ON FUNCTION bt_index_check(regclass, boolean) TO ledgerwatch_ledger;
        CREATE TABLE numbered AS SELECT generate_series(1, 100) AS n;
        CREATE INDEX whole ON numbered (n); CREATE INDEX holed ON numbered (n) WHERE n <> 5;
        UPDATE pg_index SET indpred = NULL WHERE indexrelid = 'holed'::regclass""");
    String check = "select 1 where bt_index_check('%s', true)::text <> ''";

    assertThat(rows("primary", check.formatted("whole")).rows()).isEmpty();
    CheckRows rows = rows("primary", check.formatted("holed"));
    assertThat(rows.columns()).containsExactly("error");
    assertThat(rows.rows().get(0).get(0)).contains("lacks matching index tuple", "holed");
  }

  private static void function(String name, String body) throws Exception {
    server.execute(
        "CREATE OR REPLACE FUNCTION %s() RETURNS void LANGUAGE plpgsql AS $$ BEGIN %s END $$"
            .formatted(name, body));
  }

  @Test
  void aLoginWithNoSecondRoleIsToldHowToMakeOne() throws Exception {
    server.execute("REVOKE ledgerwatch_ledger FROM postgres");
    try {
      assertThatThrownBy(() -> ADAPTER.prepareCheck(settings, query("table account")))
          .hasMessageContaining("GRANT ledgerwatch_ledger TO postgres");
    } finally {
      server.execute("GRANT ledgerwatch_ledger TO postgres");
    }
  }

  private static StoreSettings as(String login, String schema) throws IOException {
    String user = Files.writeString(dir.resolve(login), login).toString();
    return server.settings(schema).withOptions(Map.of("user_file", user));
  }

  @Test
  void aSuperusersCheckSeesEverythingAndMayOnlyRead() throws Exception {
    server.execute("CREATE TABLE hidden AS SELECT 1; ALTER TABLE hidden ENABLE ROW LEVEL SECURITY");
    StoreSettings admins = as("admin", "admins");
    CheckQuery reads =
        query(
            "select count(*), exists (select from pg_stat_replication where state > '') from hidden");
    CheckQuery resets = query("select pg_stat_reset()");
    ADAPTER.claim(admins, TestCluster.NEEDS);
    try (Store withNoChecks = ADAPTER.open(admins)) {
      var total = withNoChecks.ownTotals().get(0).query().ask(new CompletableFuture<>());
      assertThat(total.join().accounts()).isZero();
    }

    ADAPTER.prepareCheck(admins, reads);
    assertThatThrownBy(() -> ADAPTER.prepareCheck(admins, resets))
        .hasMessageContainingAll("denied for function pg_stat_reset", "TO pg_monitor");
    try (Store theirs = ADAPTER.open(admins);
        Snapshot snapshot = theirs.snapshots().orElseThrow().open("primary").join()) {
      assertThat(snapshot.check(reads).join().rows()).containsExactly(List.of("1", "t"));
    }
    ADAPTER.remove(admins);
  }

  @Test
  void itsValuesAreTheServersOwnText() {
    CheckRows rows =
        rows(
            "primary",
            "select null as a, '' as a, '(a, \"b\") \\', true as yes, array['x y'], 'NULL'");

    assertThat(rows.columns()).containsExactly("a", "a", "?column?", "yes", "array", "?column?");
    assertThat(rows.rows().get(0))
        .containsExactly(null, "", "(a, \"b\") \\", "t", "{\"x y\"}", "NULL");
    assertThat(rows("primary", "select").rows()).containsExactly(List.of());
    assertThat(rows("primary", "select null").rows().get(0)).hasSize(1).containsOnlyNulls();
  }

  @Test
  void itsRowsAreBoundedText() {
    CheckRows rows = rows("primary", "select id, null as n, repeat('x', 999) as s from account");

    assertThat(rows.columns()).containsExactly("id", "n", "s");
    assertThat(rows.more()).isTrue();
    assertThat(rows.rows()).hasSize(CheckRows.MAX_ROWS);
    assertThat(rows.rows().get(0)).endsWith(null, "x".repeat(197) + "...");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE kept ALTER amount TYPE bigint",
        "TRUNCATE kept; INSERT INTO kept VALUES (1, 5)",
        "ALTER TABLE kept DETACH PARTITION part",
        "DROP TABLE part",
        "CREATE TABLE new AS TABLE kept; GRANT SELECT ON new TO PUBLIC; DROP TABLE kept; ALTER TABLE new RENAME TO kept"
      })
  void aTableThatIsReplacedAfterTheSnapshotGivesNoAnswer(String migration) throws Exception {
    server.execute(
        "DROP TABLE IF EXISTS kept, part; CREATE TABLE kept (n int, amount int) PARTITION BY LIST (n);"
            + " CREATE TABLE part PARTITION OF kept DEFAULT; INSERT INTO kept VALUES (1, 5); GRANT SELECT ON kept TO PUBLIC");
    String count = "select count(*) from kept";
    assertThat(rows("primary", count).rows()).containsExactly(List.of("1"));
    try (Snapshot snapshot = snapshot("primary")) {
      server.execute(migration);

      assertThatThrownBy(snapshot.check(query(count))::join)
          .hasMessageContaining("after the snapshot");
    }
    assertThat(rows("primary", count).rows()).hasSize(1);
  }

  @Test
  void anErrorOrATimeoutIsNoAnswer() {
    assertThatThrownBy(() -> rows("primary", "select 1 / 0"))
        .hasCauseInstanceOf(StoreException.class)
        .hasMessageContaining("division by zero");
    CheckQuery slow = new CheckQuery("c", "select pg_sleep(100)", Duration.ofMillis(200));
    ADAPTER.prepareCheck(settings, slow);
    try (Snapshot snapshot = snapshot("primary")) {
      assertThatThrownBy(snapshot.check(slow)::join).hasMessageContaining("statement timeout");
    }
  }

  @Test
  void aSlowOneOnAStandbyHoldsUpNoReplayAndEndsWhenItIsCancelled() throws Exception {
    server.execute(
        "CREATE FUNCTION sleepers() RETURNS SETOF int SECURITY DEFINER LANGUAGE sql"
            + " AS $$ SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' $$");
    String sleeping = "select sleepers()";
    String late = "select id, pg_sleep(5.5) from account where balance = 6";
    for (String text : List.of("select pg_sleep(200)", late, sleeping)) {
      ADAPTER.prepareCheck(settings, query(text));
    }
    soon().ignoreExceptions().until(() -> rowsOfPrepared("replica-1", sleeping).rows().isEmpty());
    try (Snapshot snapshot = snapshot("replica-1")) {
      CompletableFuture<CheckRows> slow = snapshot.check(query("select pg_sleep(200)"));
      soon().until(() -> rowsOfPrepared("replica-1", sleeping).rows().size() == 1);
      server.execute("UPDATE \"Own checks\".account SET balance = 5 WHERE id = 9");
      server.execute("VACUUM \"Own checks\".account");
      server.execute("UPDATE \"Own checks\".account SET balance = 6 WHERE id = 9");
      String replayed = "select id from account where balance = 6";
      soon().until(() -> rowsOfPrepared("replica-1", replayed).rows().size() == 1);

      // It outlasts the silence after which any other read is given up.
      assertThat(rowsOfPrepared("replica-1", late).rows()).hasSize(1);
      assertThat(slow).isNotDone();
      snapshot.cancel();
      soon().until(() -> rowsOfPrepared("replica-1", sleeping).rows().isEmpty());
    }
  }
}
