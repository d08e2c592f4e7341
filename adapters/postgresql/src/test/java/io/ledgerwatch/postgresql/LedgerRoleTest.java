package io.ledgerwatch.postgresql;

import static io.ledgerwatch.api.Commits.Status.COMMITTED;
import static io.ledgerwatch.api.Commits.Status.REFUSED;
import static io.ledgerwatch.postgresql.OwnLedger.TABLE;
import static io.ledgerwatch.postgresql.OwnLedger.account;
import static io.ledgerwatch.postgresql.OwnLedger.function;
import static io.ledgerwatch.postgresql.OwnLedger.pay;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Careless setups and ledgers, in a database that has a team's real objects. */
class LedgerRoleTest extends OnASharedServer {
  private static final String SUPERUSER = "admin";
  private static final String PLAIN = "postgres";

  private static final String STANDING = "ledgerwatch_ledger";

  private static final String THEIRS =
      """
      SET synchronous_commit = off;
      DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC;
      CREATE TYPE mood AS ENUM ('calm');
      CREATE DOMAIN size AS int CONSTRAINT big CHECK (VALUE > 0);
      CREATE SEQUENCE invoice;
      CREATE TABLE events (n int); INSERT INTO events VALUES (1); GRANT SELECT ON events TO PUBLIC;
      CREATE TABLE parts (n int) PARTITION BY LIST (n);
      CREATE TABLE open (n int); GRANT ALL ON open TO PUBLIC;
      CREATE FUNCTION emit() RETURNS void SECURITY DEFINER LANGUAGE sql
        AS 'INSERT INTO public.events VALUES (2)'""";

  private static final String STATE =
      """
      SELECT 'event ' || n FROM events UNION ALL SELECT 'open ' || n FROM open
      UNION ALL SELECT concat(last_value, is_called) FROM invoice
      UNION ALL SELECT enumlabel FROM pg_enum
      UNION ALL SELECT concat(oid::regclass, relacl, obj_description(oid)) FROM pg_class WHERE oid >= 16384
      UNION ALL SELECT pg_describe_object(classid, objid, 0) FROM pg_depend WHERE objid >= 16384
      UNION ALL SELECT concat(nspname, nspacl) FROM pg_namespace WHERE nspname !~ '^pg_'
      UNION ALL SELECT concat(datname, datacl) FROM pg_database
      UNION ALL SELECT concat(rolname, rolconnlimit) FROM pg_roles
      UNION ALL SELECT setconfig::text FROM pg_db_role_setting
      UNION ALL SELECT defaclacl::text FROM pg_default_acl""";

  private List<String> before;

  @BeforeEach
  void makeTheirs() throws SQLException {
    server.execute(THEIRS);
    before = server.column(STATE);
  }

  @AfterEach
  void theirsIsAsItWas() throws IOException, SQLException {
    ADAPTER.remove(settings(SUPERUSER, Style.CUSTOM, ""));
    assertThat(server.column(STATE)).containsExactlyInAnyOrderElementsOf(before);
  }

  private static StoreSettings settings(String login, Style style, String setup)
      throws IOException {
    return OwnLedger.settings(withNoSetup(login), dir, style, setup);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE mood RENAME VALUE 'calm' TO 'wild'",
        "ALTER DOMAIN size DROP CONSTRAINT big",
        "SELECT setval('invoice', 99)",
        "CREATE TABLE more () INHERITS (events); INSERT INTO more VALUES (3)",
        "CREATE TABLE part (n int); ALTER TABLE parts ATTACH PARTITION part DEFAULT",
        "COMMENT ON TABLE events IS 'mine'",
        "REVOKE SELECT ON events FROM PUBLIC",
        "CREATE ROLE app",
        "ALTER ROLE postgres CONNECTION LIMIT 300",
        "ALTER DATABASE postgres SET work_mem = '5MB'",
        "RESET ROLE; ALTER TYPE mood ADD VALUE 'wild'",
        "DO $$ BEGIN RESET ROLE; ALTER TYPE mood ADD VALUE 'wild'; END $$",
        "SELECT set_config('session_authorization', 'admin', false); ALTER TYPE mood ADD VALUE 'wild'",
        "INSERT INTO open VALUES (1)",
        "SELECT emit()"
      })
  void aSuperusersSetupChangesNothingElse(String statements) throws IOException {
    StoreSettings settings = settings(SUPERUSER, Style.RELATIVE, TABLE + statements);

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageMatching(
            ".*(must be (owner|superuser)|permission denied|cannot set|not the run's).*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO events VALUES (2);",
        "PERFORM nextval('invoice');",
        "SET LOCAL ROLE admin; INSERT INTO events VALUES (2);",
        "INSERT INTO open VALUES (2);",
        "PERFORM emit();"
      })
  void aRareBranchOfALedgerWritesNowhereElse(String write) throws IOException {
    String trigger =
        """
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER tell AFTER INSERT OR UPDATE ON account INITIALLY DEFERRED
          FOR EACH ROW WHEN (%s) EXECUTE FUNCTION tell();""";
    String setup =
        TABLE
            + function("IF amount = 7 THEN " + write + " END IF;")
            + trigger.formatted(write, "NEW.balance = 13");
    StoreSettings settings = settings(SUPERUSER, Style.CUSTOM, setup);
    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 6, 7)).containsExactly(COMMITTED, REFUSED);
      assertThat(bank.put(account(9), "100", "13")).isEqualTo(REFUSED);
      assertThat(bank.put(account(9), "100", "14")).isEqualTo(COMMITTED);
    }
    ADAPTER.release(settings);

    StoreSettings opening =
        settings(SUPERUSER, Style.RELATIVE, TABLE + trigger.formatted(write, "NEW.id = 50"));
    ADAPTER.claim(opening, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(opening))) {
      assertThatThrownBy(() -> OwnLedger.fill(bank))
          .hasMessageFindingMatch("permission denied|cannot set|not the run's");
    }
  }

  @Test
  void norDoesAFunctionThatThePlannerCalls() throws IOException {
    String index =
        """
        CREATE FUNCTION tidy() RETURNS int LANGUAGE plpgsql
          AS 'BEGIN DELETE FROM public.events; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 1; END';
        CREATE FUNCTION low() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN run.tidy(); END';
        CREATE INDEX ON account (id) WHERE id < low();""";

    try (Bank bank = OwnLedger.open(settings(SUPERUSER, Style.RELATIVE, TABLE + index))) {
      assertThat(bank.put(account(9), "100", "14")).isEqualTo(COMMITTED);
    }
  }

  @Test
  void aTriggerThatAlwaysWritesElsewhereIsRefusedAtOnce() throws IOException {
    String setup =
        """
        CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM events; RETURN NULL; END';
        CREATE TRIGGER tell AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tell()""";
    StoreSettings settings = settings(SUPERUSER, Style.RELATIVE, TABLE + setup);

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContaining("permission denied for table events");
  }

  @Test
  void aTriggerThatIsAddedLaterWritesInItsOwnSchema() throws Exception {
    server.execute(
        """
        CREATE SCHEMA swap CREATE TABLE log (n serial); GRANT USAGE ON SCHEMA swap TO PUBLIC;
        CREATE FUNCTION swap.note() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO swap.log DEFAULT VALUES; RETURN NULL; END'""");
    String trigger = "CREATE TRIGGER note AFTER UPDATE ON run.account EXECUTE FUNCTION swap.note()";
    try {
      StoreSettings own = settings(SUPERUSER, Style.RELATIVE, TABLE + trigger);
      assertThatThrownBy(() -> ADAPTER.claim(own, NEEDS)).hasMessageContaining("writes to swap.");

      String setup = TABLE + function("IF amount = 7 THEN PERFORM emit(); END IF;");
      try (Bank bank = OwnLedger.open(settings(SUPERUSER, Style.CUSTOM, setup))) {
        server.execute(trigger);
        assertThat(pay(bank, 6, 7)).containsExactly(COMMITTED, REFUSED);
        assertThat(bank.put(account(9), "100", "14")).isEqualTo(COMMITTED);
        assertThat(server.column("TABLE swap.log")).isNotEmpty();
      }
    } finally {
      server.execute("DROP SCHEMA swap CASCADE");
    }
  }

  @Test
  void aTriggerThatIsAddedLaterWritesInAnotherSchemaToo() throws Exception {
    server.execute(
        """
        CREATE SCHEMA audit CREATE TABLE trail (n serial);
        CREATE FUNCTION keep() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit.trail DEFAULT VALUES; RETURN NULL; END'""");
    try (Bank bank = OwnLedger.open(settings(SUPERUSER, Style.CUSTOM, TABLE + function("")))) {
      server.execute("CREATE TRIGGER keep AFTER UPDATE ON run.account EXECUTE FUNCTION keep()");

      assertThat(pay(bank, 6)).containsExactly(COMMITTED);
      assertThat(server.column("TABLE audit.trail")).isNotEmpty();
    } finally {
      server.execute("DROP SCHEMA audit CASCADE; DROP FUNCTION keep CASCADE");
    }
  }

  @Test
  void aTransferThatTheRoleKeepsFromWritingIsNotRefusedByTheStore() throws Exception {
    try (Bank bank = OwnLedger.open(settings(SUPERUSER, Style.RELATIVE, TABLE))) {
      server.execute(
          """
          CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.events VALUES (2); RETURN NULL; END';
          CREATE TRIGGER keep AFTER UPDATE ON run.account EXECUTE FUNCTION keep()""");
      Transactions batch = new Transactions(1);
      Bank.write(batch, account(9), "100", "99");
      batch.end();

      Commits answers = bank.store().commit(batch).join();

      server.execute("DROP FUNCTION keep CASCADE");
      assertThat(answers.status(0)).isEqualTo(REFUSED);
      assertThat(answers.wasConfined(0)).isTrue();
    }
  }

  @Test
  void aLoginThatMayMakeRolesUsesTheStandingOneWithItsGrantsAndChangesNoRole() throws Exception {
    server.execute("ALTER ROLE postgres CREATEROLE; GRANT SELECT ON parts TO " + STANDING);
    try {
      String setup =
          TABLE
              + "CREATE EXTENSION citext;"
              + function("PERFORM FROM parts; IF amount = 7 THEN CREATE ROLE app; END IF;");
      StoreSettings settings = settings(PLAIN, Style.CUSTOM, setup);
      try (Bank bank = OwnLedger.open(settings)) {
        assertThat(pay(bank, 6, 7)).containsExactly(COMMITTED, REFUSED);
      }
      ADAPTER.release(settings);
      StoreSettings careless = settings(PLAIN, Style.RELATIVE, TABLE + "CREATE ROLE app");
      assertThatThrownBy(() -> ADAPTER.claim(careless, NEEDS))
          .hasMessageContaining("permission denied to create role");
    } finally {
      server.execute("ALTER ROLE postgres NOCREATEROLE;" + THEIRS);
    }
  }

  @Test
  void aSuperusersMigrationsStillRun() throws IOException {
    String more =
        """
        SET ROLE admin;
        ALTER TABLE account OWNER TO nobody_here;
        ALTER FUNCTION transfer(text, bigint, bigint, bigint) OWNER TO "Nobody, here";
        CREATE EXTENSION citext WITH SCHEMA public;
        CREATE SCHEMA side;
        SAVEPOINT first; CREATE TABLE side.copy (); ROLLBACK TO first; RELEASE first;
        SELECT last_value INTO side.copy FROM invoice;
        COMMENT ON SCHEMA run IS 'the books';
        GRANT USAGE ON SCHEMA run TO postgres;
        ALTER DEFAULT PRIVILEGES FOR ROLE admin IN SCHEMA run GRANT SELECT ON TABLES TO postgres;
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO postgres;""";
    try (Bank bank =
        OwnLedger.open(settings(SUPERUSER, Style.CUSTOM, TABLE + function("") + more))) {
      assertThat(pay(bank, 1)).containsExactly(COMMITTED);
    }
  }

  @Test
  void aLoginThatMayMakeRolesMakesOne() throws Exception {
    server.execute("ALTER ROLE postgres CREATEROLE; ALTER TYPE mood OWNER TO postgres");
    server.execute("REVOKE " + STANDING + " FROM postgres");
    try {
      paysAndCannotAlterMood();
    } finally {
      server.execute("ALTER ROLE postgres NOCREATEROLE; GRANT " + STANDING + " TO postgres");
    }
  }

  @Test
  void aLoginWithNoSecondRoleIsToldWhichToAskFor() throws Exception {
    server.execute("DROP OWNED BY %s; DROP ROLE %1$s".formatted(STANDING));
    StoreSettings settings = settings(PLAIN, Style.RELATIVE, TABLE);
    String remedy =
        "CREATE ROLE %s; GRANT %1$s TO postgres; GRANT CREATE ON DATABASE \"postgres\" TO %1$s"
            .formatted(STANDING);

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContainingAll("postgres may drop any replication slot", remedy);
    server.execute(remedy + "; ALTER TYPE mood OWNER TO postgres");
    paysAndCannotAlterMood();
  }

  @ParameterizedTest
  @CsvSource({
    "GRANT UPDATE ON invoice TO %s, may set the sequence public.invoice",
    "GRANT pg_write_server_files TO %s, is a member of pg_write_server_files",
    "ALTER ROLE %s REPLICATION, may drop any replication slot",
    "ALTER ROLE %s CREATEROLE, may make roles",
    "ALTER TYPE mood OWNER TO %s, owns the type public.mood",
    "ALTER SCHEMA public OWNER TO %s, owns the schema public"
  })
  void aStandingRoleThatCouldDoHarmIsRefused(String grant, String message) throws Exception {
    StoreSettings settings = settings(PLAIN, Style.RELATIVE, TABLE);
    server.execute(grant.formatted(STANDING));
    try {
      assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS)).hasMessageContaining(message);
    } finally {
      server.execute(
          "REVOKE pg_write_server_files FROM %s; ALTER ROLE %1$s NOREPLICATION NOCREATEROLE;%s"
              .formatted(STANDING, THEIRS));
    }
  }

  @Test
  void aTableThatTheUserHasAttachedToTheirsIsNotDropped() throws Exception {
    StoreSettings settings =
        settings(SUPERUSER, Style.RELATIVE, TABLE + "CREATE TABLE part (n int)");
    ADAPTER.claim(settings, NEEDS);
    server.execute(
        "ALTER TABLE parts ATTACH PARTITION run.part DEFAULT; INSERT INTO parts VALUES (7)");

    assertThatThrownBy(() -> ADAPTER.remove(settings)).hasMessageContaining("part of public.parts");

    assertThat(server.column("TABLE parts")).containsExactly("7");
    server.execute("ALTER TABLE parts DETACH PARTITION run.part");
  }

  @Test
  void aLoginMayOwnWhatItsOtherRunsHaveMade() throws IOException {
    StoreSettings other =
        OwnLedger.settings(
            server.settings("other"),
            dir,
            Style.RELATIVE,
            TABLE + "CREATE SCHEMA side CREATE TABLE t (n serial)");
    ADAPTER.claim(other, NEEDS);
    try (Bank bank = OwnLedger.open(settings(PLAIN, Style.CUSTOM, TABLE + function("")))) {
      assertThat(pay(bank, 1)).containsExactly(COMMITTED);
    } finally {
      ADAPTER.remove(other);
    }
  }

  @Test
  void aLoginThatDoesNotInheritIsToldSo() throws Exception {
    server.execute(
        "ALTER ROLE postgres NOINHERIT; REVOKE %s FROM postgres; GRANT %1$s TO postgres"
            .formatted(STANDING));
    StoreSettings settings = settings(PLAIN, Style.RELATIVE, TABLE);
    try {
      Throwable refusal = catchThrowable(() -> ADAPTER.claim(settings, NEEDS));

      assertThat(refusal).hasMessageContaining("postgres does not inherit");
      server.execute(refusal.getMessage().replaceFirst(".*: ", ""));
      paysAndCannotAlterMood();
    } finally {
      server.execute("ALTER ROLE postgres INHERIT");
    }
  }

  @Test
  void whatOneLoginCannotRemoveIsNamedAndGoesWithTheOthersClean() throws IOException {
    for (String login : List.of(PLAIN, SUPERUSER)) {
      ADAPTER.claim(withNoSetup(login), NEEDS);
      ADAPTER.prepareCheck(
          withNoSetup(login), new CheckQuery("c", "select random()", Duration.ofMinutes(1)));
      ADAPTER.release(withNoSetup(login));
    }

    ADAPTER.remove(withNoSetup(PLAIN));
    assertThat(String.join(" ", ADAPTER.remains(withNoSetup(PLAIN))))
        .contains("the schema \"run\" stays", "role admin", "the role ledgerwatch_");

    ADAPTER.remove(withNoSetup(SUPERUSER));
    assertThat(ADAPTER.remains(withNoSetup(PLAIN))).isEmpty();
  }

  @Test
  void aLoginIsToldWhoseTablesAreInItsWay() throws IOException {
    StoreSettings first = settings(SUPERUSER, Style.RELATIVE, TABLE);
    ADAPTER.claim(first, NEEDS);
    ADAPTER.release(first);

    assertThatThrownBy(() -> ADAPTER.claim(withNoSetup(PLAIN), NEEDS))
        .hasMessageContaining("belong to admin");
  }

  @Test
  void cleanTakesNoGrantFromASchemaThatNoRunHad() throws Exception {
    server.execute(
        """
        CREATE SCHEMA run AUTHORIZATION postgres; GRANT USAGE ON SCHEMA run TO %s;
        ALTER DEFAULT PRIVILEGES FOR ROLE postgres IN SCHEMA run GRANT SELECT ON TABLES TO %1$s"""
            .formatted(STANDING));
    try {
      List<String> granted = server.column(STATE);

      ADAPTER.remove(withNoSetup(PLAIN));

      assertThat(server.column(STATE)).containsExactlyInAnyOrderElementsOf(granted);
    } finally {
      server.execute("DROP SCHEMA run CASCADE");
    }
  }

  private static StoreSettings withNoSetup(String login) throws IOException {
    String user = Files.writeString(dir.resolve(login), login).toString();
    return server.settings("run").withOptions(Map.of("user_file", user));
  }

  private static void paysAndCannotAlterMood() throws IOException {
    StoreSettings settings = settings(PLAIN, Style.CUSTOM, TABLE + function(""));
    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 1)).containsExactly(COMMITTED);
    }
    ADAPTER.release(settings);
    StoreSettings careless =
        settings(PLAIN, Style.RELATIVE, TABLE + "ALTER TYPE mood ADD VALUE 'wild'");
    assertThatThrownBy(() -> ADAPTER.claim(careless, NEEDS)).hasMessageContaining("must be owner");
  }
}
