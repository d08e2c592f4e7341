package io.ledgerwatch.postgresql;

import static io.ledgerwatch.api.Commits.Status.COMMITTED;
import static io.ledgerwatch.api.Commits.Status.REFUSED;
import static io.ledgerwatch.api.Commits.Status.UNKNOWN;
import static io.ledgerwatch.postgresql.OwnLedger.TABLE;
import static io.ledgerwatch.postgresql.OwnLedger.account;
import static io.ledgerwatch.postgresql.OwnLedger.function;
import static io.ledgerwatch.postgresql.OwnLedger.pay;
import static io.ledgerwatch.postgresql.OwnLedger.slot;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A team's own tables and function, on a cluster of theirs. */
class OwnLedgerTest extends OnASharedServer {
  private static final String EVERYTHING =
      "SELECT DISTINCT pg_describe_object(classid, objid, 0) FROM pg_depend WHERE objid >= 16384"
          + " UNION SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_'"
          + " UNION SELECT slot_name FROM pg_replication_slots WHERE NOT temporary";

  private static final String NULLABLE_IDS =
      "CREATE TABLE account (id bigint UNIQUE, balance bigint);";

  private static StoreSettings custom(String schema, String setup) throws IOException {
    return OwnLedger.settings(server.settings(schema), dir, Style.CUSTOM, setup);
  }

  @ParameterizedTest
  @EnumSource(names = "CUSTOM", mode = EnumSource.Mode.EXCLUDE)
  void everyStyleWritesAPartitionedTableWithOddNames(Style style) throws Exception {
    String setup =
        """
        CREATE DOMAIN cash AS numeric(12, 2);
        CREATE TABLE "It's ""{id}"" ?" (result text DEFAULT 'x', "w" cash,
          "No; %s" int GENERATED ALWAYS AS IDENTITY UNIQUE) PARTITION BY RANGE ("No; %s");
        CREATE TABLE low PARTITION OF "It's ""{id}"" ?" FOR VALUES FROM (0) TO (50);
        CREATE TABLE high PARTITION OF "It's ""{id}"" ?" DEFAULT;
        CREATE TABLE trail (what text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO trail VALUES (TG_OP); RETURN NEW; END';
        CREATE TRIGGER note BEFORE INSERT OR UPDATE ON "It's ""{id}"" ?" FOR EACH ROW EXECUTE FUNCTION note();
        """;
    StoreSettings settings =
        OwnLedger.settings(server.settings("odd"), dir, style, setup)
            .withOptions(
                Map.of(
                    "account_table",
                    "It's \"{id}\" ?",
                    "account_id",
                    "No; %s",
                    "account_balance",
                    "w"));
    try (Bank bank = OwnLedger.open(settings)) {
      OwnLedger.fill(bank);
      String primary = bank.store().copies().get(0);
      long before = bank.newest(primary);

      assertThat(bank.put(account(70), "100", "95")).isEqualTo(COMMITTED);

      assertThat(bank.now(primary, account(70))).isEqualTo("95");
      assertThat(bank.changes(primary, before))
          .extracting(change -> change.before() + ">" + change.after())
          .containsExactly("100>95");
      assertThat(server.column("SELECT what || count(*) FROM odd.trail GROUP BY what"))
          .containsExactlyInAnyOrder("INSERT100", "UPDATE1");
      try (Snapshots.Snapshot snapshot =
          bank.store().snapshots().orElseThrow().open(primary).join()) {
        assertThat(snapshot.comparePaths().join()).isEmpty();
      }
    } finally {
      ADAPTER.release(settings); // The next style's claim must clear it.
    }
  }

  @Test
  void aDigestCoversEveryColumnOfEachTableThatASetupMadeAndNamesThoseThatItLeavesOut()
      throws Exception {
    String setup =
        """
        CREATE TABLE "Entry" (at timestamptz, note text) PARTITION BY LIST (note);
        CREATE TABLE rest PARTITION OF "Entry" DEFAULT;
        INSERT INTO "Entry" VALUES ('2020-01-01 00:00Z', 'a');
        CREATE UNLOGGED TABLE scratch (n int);
        """;
    StoreSettings settings = custom("digested", TABLE + function("") + setup);

    try (Bank bank = OwnLedger.open(settings)) {
      TableDigests before = digests(bank);
      server.column("UPDATE digested.rest SET note = 'b' RETURNING note");
      TableDigests after = digests(bank);

      assertThat(bank.store().hasLedgerTables()).isTrue();
      assertThat(before.tables()).containsOnlyKeys("account", "rest");
      assertThat(before.leftOut()).containsExactly(Map.entry("scratch", "it is unlogged"));
      assertThat(after.tables().get("account")).isEqualTo(before.tables().get("account"));
      assertThat(after.tables().get("rest"))
          .startsWith("1 rows")
          .isNotEqualTo(before.tables().get("rest"));
    }
    ADAPTER.remove(settings);
  }

  @ParameterizedTest
  @CsvSource({"uuid, char(5), uuid", "varchar(40), int, text"})
  void anAccountThatLosesItsCurrencyOrItsKeyIsShown(String key, String currency, String parameter)
      throws Exception {
    String setup =
        """
        CREATE TABLE account (uid %s PRIMARY KEY, money %s, balance bigint);
        CREATE FUNCTION transfer(key text, source %3$s, target %3$s, amount bigint)
        RETURNS boolean LANGUAGE sql AS 'SELECT true'""";
    StoreSettings settings =
        custom("labelled", setup.formatted(key, currency, parameter))
            .withOptions(
                Map.of("account_key", "uid", "account_currency", "money", "currency_codes", "036"));

    try (Bank bank = OwnLedger.open(settings)) {
      OwnLedger.fill(bank);
      BankStatement.Query query = bank.store().statements().get(0).query();
      Supplier<String> relabelled =
          () -> query.ask(true, new CompletableFuture<>()).join().answers().get(1).rows();
      assertThat(relabelled.get()).isEqualTo("no row");

      server.column(
          "UPDATE labelled.account SET money = '978' WHERE ledgerwatch_number = 4 RETURNING 1");
      server.column(
          "UPDATE labelled.account SET uid = gen_random_uuid() WHERE ledgerwatch_number = 7 RETURNING 1");
      assertThat(relabelled.get().replace(" ", ""))
          .isEqualTo("(4,978),(7,%s)".formatted(currency.equals("int") ? "36" : "036"));
    }
    ADAPTER.remove(settings);
  }

  /** So it is with an account that a ledger with keys opens by itself. */
  @Test
  void aRowWithNoNumberIsTheSameStrayInHistoryAndSnapshotsAndNoDamage() throws Exception {
    StoreSettings settings = custom("unnumbered", NULLABLE_IDS + function(""));
    try (Bank bank = OwnLedger.open(settings)) {
      long before = bank.newest("primary");
      server.execute("INSERT INTO unnumbered.account VALUES (NULL, 7)");
      long stray = bank.changes("primary", before).get(0).key();

      assertThat(bank.now("primary", stray)).isEqualTo("7");
      try (Snapshots.Snapshot snapshot =
          bank.store().snapshots().orElseThrow().open("primary").join()) {
        assertThat(snapshot.comparePaths().join()).isEmpty();
      }
    }
    ADAPTER.remove(settings);
  }

  @Test
  @KnownIssue(
      value = "rows with no number share one key",
      failsWith = "each row has a key of its own")
  void twoRowsWithNoNumberAreToldApart() throws Exception {
    StoreSettings settings = custom("twins", NULLABLE_IDS + function(""));
    try (Bank bank = OwnLedger.open(settings)) {
      long before = bank.newest("primary");
      server.execute("INSERT INTO twins.account VALUES (NULL, 7)");
      server.execute("INSERT INTO twins.account VALUES (NULL, 8)");

      assertThat(bank.changes("primary", before))
          .hasSize(2)
          .extracting(Bank.Change::key)
          .as("each row has a key of its own")
          .doesNotHaveDuplicates();
    } finally {
      ADAPTER.remove(settings);
    }
  }

  private static TableDigests digests(Bank bank) {
    try (Snapshots.Snapshot snapshot =
        bank.store().snapshots().orElseThrow().open("primary").join()) {
      return snapshot.digestTables().join();
    }
  }

  @Test
  void aTransferInTheLanguageSqlFindsTheRunsTables() throws IOException {
    String wrapper =
        """
        ALTER FUNCTION transfer RENAME TO pay;
        CREATE FUNCTION transfer(key text, source bigint, target bigint, amount bigint) RETURNS boolean
          LANGUAGE sql AS 'SELECT pay(key, (SELECT id FROM account WHERE id = source), target, amount)'""";
    String setup = TABLE + function("") + wrapper;
    StoreSettings settings =
        OwnLedger.settings(server.settings("wrapped"), dir, Style.CUSTOM, setup);

    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 1)).containsExactly(COMMITTED);
    }
    ADAPTER.remove(settings);
  }

  @Test
  void aPaymentThatReturnsFalseOrFailsIsRefusedAloneWithItsReceipt() throws Exception {
    String more =
        """
        IF amount = 2 THEN RETURN false; END IF;
        IF amount = 3 THEN RAISE EXCEPTION 'frozen'; END IF;
        IF amount = 4 THEN RAISE deadlock_detected; END IF;
        IF amount = 5 THEN RETURN NULL; END IF;
        RAISE NOTICE 'paid'; RAISE WARNING 'paid';""";
    StoreSettings settings = custom("refusing", TABLE + function(more));
    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 1, 2, 3, 4, 5, 6, 500))
          .containsExactly(COMMITTED, REFUSED, REFUSED, REFUSED, REFUSED, COMMITTED, REFUSED);
      assertThat(bank.latest(account(2))).isEqualTo("107");
      assertThat(server.column("SELECT id FROM refusing.receipt"))
          .containsExactlyInAnyOrder("1", "6");
    }
    try (Bank batching = new Bank(ADAPTER.open(settings.withOptions(Map.of("batch", "8"))))) {
      assertThat(pay(batching, 10, 3)).containsExactly(UNKNOWN, UNKNOWN);
      assertThat(batching.latest(account(2))).isEqualTo("117");
    }
    ADAPTER.release(settings);
  }

  @Test
  void paymentsShareARoundTripOnlyWhileTheLedgerRaisesNoError() throws Exception {
    StoreSettings settings =
        custom(
                "sharing",
                TABLE.replace(">= 0", "< 1e9")
                    + function(
                        "SET LOCAL synchronous_commit = off; IF amount < 3 THEN RAISE 'small'; END IF;"))
            .withOptions(Map.of("in_flight", "1"));
    try (Bank bank = OwnLedger.open(settings)) {
      for (long amount = 10; amount < 1010; amount++) {
        pay(bank, amount);
      }

      assertThat(pay(bank, 3, 1)).containsExactly(UNKNOWN, UNKNOWN);
      assertThat(pay(bank, 4, 2)).containsExactly(COMMITTED, REFUSED);
    }
    ADAPTER.release(settings);
  }

  @Test
  void aRepeatCommitsOnlyBesideItsOriginal() throws Exception {
    StoreSettings settings = custom("repeats", TABLE + function(""));
    try (Bank bank = OwnLedger.open(settings)) {
      Transactions repeat = new Transactions(1);
      Bank.write(repeat, slot(99), null, "2 1 2 0 1");
      repeat.end(new Payment("p-7", 1, 2, 7, 0, 0, new Payment.Original(slot(7), "1 1 2 7")));

      assertThat(bank.store().commit(repeat).join().status(0)).isEqualTo(REFUSED);
      assertThat(bank.latest(account(2))).isEqualTo("100");
      pay(bank, 7);
      assertThat(bank.store().commit(repeat).join().status(0)).isEqualTo(COMMITTED);
    }
    ADAPTER.remove(settings);
    assertThat(server.column("SELECT to_regnamespace('repeats')")).containsOnlyNulls();
  }

  /** At a higher level the server refuses the second payment to any client, so none is hidden. */
  @ParameterizedTest
  @CsvSource({"read-committed, COMMITTED, 114", "repeatable-read, REFUSED, 107"})
  void aRepeatThatRacesWithItsOriginalEndsAsForAnyClient(
      String level, Commits.Status outcome, String balance) throws Exception {
    StoreSettings settings =
        custom("racing", TABLE + "CREATE SEQUENCE paid;" + function("PERFORM nextval('paid');"))
            .withOptions(Map.of("isolation", level));
    try (Bank bank = OwnLedger.open(settings)) {
      Transactions repeat = new Transactions(1);
      Bank.write(repeat, slot(99), null, "2 1 2 0 1");
      repeat.end(new Payment("p-7", 1, 2, 7, 0, 0, new Payment.Original(slot(7), "1 1 2 7")));
      server.execute(
          "BEGIN; SET LOCAL search_path = racing; SELECT transfer('p-7', 1, 2, 7), setval('paid', 1);"
              + " INSERT INTO receipt VALUES (7, '1 1 2 7')");
      CompletableFuture<Commits> answer = bank.store().commit(repeat);
      Bank.soon()
          .until(() -> !server.column("SELECT 1 FROM pg_locks WHERE locktype = 'tuple'").isEmpty());
      server.execute("COMMIT");

      assertThat(answer.join().status(0)).isEqualTo(outcome);
      assertThat(bank.latest(account(2))).isEqualTo(balance);
      assertThat(server.column("SELECT last_value FROM racing.paid"))
          .as("calls that got as far as paying")
          .containsExactly(outcome == COMMITTED ? "2" : "1");
    }
    ADAPTER.release(settings);
  }

  @Test
  void aFileAsPeopleWriteItRunsAndIsRemovedWhole() throws Exception {
    String dump =
        """
        \\restrict abc
        /* a /* nested; */ comment */
        BEGIN;
        DROP SCHEMA IF EXISTS dumped CASCADE;
        CREATE SCHEMA dumped;
        COMMENT ON SCHEMA dumped IS 'ours; really';
        CREATE EXTENSION IF NOT EXISTS citext WITH SCHEMA public;
        %s
        CREATE SCHEMA side;
        CREATE TYPE side.pair AS (a int, b citext);
        CREATE TABLE side.rates (n serial PRIMARY KEY, name citext, tags jsonb CHECK (tags ? 'a'));
        CREATE MATERIALIZED VIEW total AS SELECT sum(balance) FROM account;
        CREATE AGGREGATE most(int) (sfunc = int4larger, stype = int);
        CREATE FUNCTION public.sign_of(n int) RETURNS text BEGIN ATOMIC
          SELECT CASE WHEN n < 0 THEN E'\\';' ELSE ';' END; END;
        CREATE RULE quiet AS ON DELETE TO side.rates DO INSTEAD (SELECT 1; SELECT 2);
        CREATE TEMP TABLE scratch (n int);
        COMMIT;
        CREATE INDEX CONCURRENTLY ON account (balance);
        VACUUM account;
        SET lock_timeout = 0;
        SELECT pg_catalog.set_config('search_path', '', false);
        COPY side.rates (name) FROM stdin;
        it's;
        é
        \\.
        ANALYZE side.rates -- no last semicolon"""
            .formatted(TABLE + function(""));
    server.execute("GRANT CREATE ON SCHEMA public TO ledgerwatch_ledger");
    List<String> before = server.column(EVERYTHING);
    StoreSettings settings = custom("dumped", "\uFEFF" + dump.replace("\n", "\r\n"));

    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 1)).containsExactly(COMMITTED);
    }
    assertThat(server.column("SELECT name FROM side.rates ORDER BY n"))
        .containsExactly("it's;", "é");

    server.execute("CREATE VIEW public.mine AS TABLE side.rates");
    assertThatThrownBy(() -> ADAPTER.remove(settings)).hasMessageContaining("public.mine");
    assertThat(server.column("SELECT name FROM public.mine")).hasSize(2);
    server.execute("DROP VIEW public.mine");
    ADAPTER.remove(settings);
    assertThat(server.column(EVERYTHING)).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aTableThatSomeoneMadeAfterTheSetupStays() throws Exception {
    StoreSettings settings = custom("later", TABLE + function("") + "CREATE TABLE notes (n int)");
    ADAPTER.claim(settings, NEEDS);
    server.execute(
        "DROP TABLE later.notes; CREATE TABLE later.notes AS SELECT 7 AS n; ALTER TABLE later.notes OWNER TO postgres");

    ADAPTER.remove(settings);

    assertThat(server.column("SELECT tablename FROM pg_tables WHERE schemaname = 'later'"))
        .containsExactly("notes");
    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS)).hasMessageContaining("such as notes");
    server.execute("DROP SCHEMA later CASCADE");
  }

  /** Its function stops early at two currencies, so only a payment within one shows the rest. */
  @ParameterizedTest(name = "{2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uuid       | uuid   | make a unique bigint column yourself
          uuid       | bigint | transfer(id text, source KEY, target KEY, amount bigint)
          varchar(9) | text   | just a key (as text, a UUID has 36 characters), a currency and
          """)
  void aLedgerWithKeysAndCurrenciesIsRefusedWithTheCause(
      String column, String parameter, String message) throws IOException {
    String setup =
        """
        CREATE TABLE account (uid %s PRIMARY KEY, money text, balance bigint);
        CREATE TABLE past (LIKE account);
        CREATE FUNCTION transfer(key text, source %s, target %2$s, amount bigint)
        RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
          IF count(DISTINCT money) > 1 FROM account WHERE uid IN (source, target) THEN RETURN false; END IF;
          INSERT INTO past SELECT * FROM account WHERE uid = source;
          RETURN true;
        END $$""";
    StoreSettings settings =
        custom("keyed", setup.formatted(column, parameter))
            .withOptions(
                Map.of(
                    "account_key",
                    "uid",
                    "account_currency",
                    "money",
                    "currency_codes",
                    "A, B, C"));
    StoreAdapter.Needs threeCurrencies =
        new StoreAdapter.Needs(
            100, 100, NEEDS.duration(), NEEDS.history(), 1, 1, false, 2, 3, false, false);

    assertThatThrownBy(() -> ADAPTER.claim(settings, threeCurrencies))
        .hasMessageContaining(message);
  }

  static Stream<Arguments> badSetups() {
    String sound = TABLE + function("");
    return Stream.of(
        arguments(
            TABLE + "\nCREATE TABLE t (\n  n nosuch);", "line 4: type \"nosuch\" does not exist"),
        arguments(sound + "COMMIT;\nSELECT 1 / 0;", "line 10: division by zero"),
        arguments(TABLE + "\\i more.sql\n", "line 2: \\i is a command of psql"),
        arguments(TABLE + "ROLLBACK;", "line 2: a setup runs as one transaction"),
        arguments(TABLE + "SELECT 'open", "line 2: unterminated"),
        arguments("", "makes no table \"bad\".account"),
        arguments("CREATE SCHEMA app; SET search_path = app;" + sound, "but one in the schema app"),
        arguments(sound + "CREATE TABLE receipt ()", "it makes receipt"),
        arguments(sound.replace("numeric(12, 2)", "float8"), "is double precision"),
        arguments(sound.replace("(id int", "(no int"), "has no column \"id\""),
        arguments(sound.replace("(id int", "(id uuid"), "in store.options.account_key instead"),
        arguments(sound.replace(" PRIMARY KEY", ""), "needs a primary key or a unique index"),
        arguments(
            sound.replace("KEY,", "KEY, owner text NOT NULL,"), "null value in column \"owner\""),
        arguments(sound + "INSERT INTO account VALUES (-1, 0)", "it leaves rows in"),
        arguments(TABLE, "transfer(text, bigint, bigint, bigint) does not exist"),
        arguments(sound.replace("amount bigint", "amount int"), "line 2: function"),
        arguments(
            sound.replace("RETURNS boolean", "RETURNS text"), "line 2: transfer returns text"),
        arguments(TABLE + function("DELETE FROM nowhere;"), "\"nowhere\" does not exist"),
        arguments("DROP TABLE IF EXISTS precious;" + sound, "must be owner of table precious"),
        arguments(sound + "DELETE FROM precious", "table public.precious, which is not the run's"),
        arguments(TABLE + function("DELETE FROM precious;"), "writes to public.precious"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badSetups")
  void aBadSetupIsRefusedAndLeavesNothing(String setup, String message) throws Exception {
    server.execute(
        "CREATE TABLE IF NOT EXISTS public.precious AS SELECT 1 AS n; GRANT ALL ON public.precious TO ledgerwatch_ledger");
    List<String> before = server.column(EVERYTHING);
    StoreSettings settings = custom("bad", setup);

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);

    assertThat(server.column(EVERYTHING)).containsExactlyInAnyOrderElementsOf(before);
    assertThat(server.column("TABLE public.precious")).containsExactly("1");
  }
}
