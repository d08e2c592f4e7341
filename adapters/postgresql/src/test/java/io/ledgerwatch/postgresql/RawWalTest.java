package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The raw WAL must give just what the server's own decoding does, or leave it to that. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RawWalTest {
  /** Seeded writes of every plain kind, with rollbacks, and another table's beside them. */
  private static final String WRITES =
      """
      DO $$ DECLARE n bigint; BEGIN PERFORM setseed(0.5); FOR i IN 1..1500 LOOP
        SET LOCAL synchronous_commit = off;
        FOR j IN 0..i % 4 LOOP
          n := random() * 300 - 5;
          CASE (random() * 6)::int
            WHEN 0 THEN INSERT INTO account VALUES (n, n * -99999999999) ON CONFLICT DO NOTHING;
            WHEN 1 THEN UPDATE account SET balance = balance + i WHERE id BETWEEN n AND n + 3;
            WHEN 2 THEN DELETE FROM account WHERE id = n; DELETE FROM receipt WHERE id = n;
            WHEN 3 THEN INSERT INTO receipt VALUES (n, '') ON CONFLICT DO NOTHING;
            WHEN 4 THEN UPDATE receipt SET body = repeat('x', i % 120) WHERE id BETWEEN n AND n + 9;
            WHEN 5 THEN PERFORM FROM account WHERE id = n FOR UPDATE;
            ELSE INSERT INTO public.theirs SELECT string_agg(md5(g::text), '')
              FROM generate_series(0, i % 400) g;
          END CASE;
        END LOOP;
        IF i % 7 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
      END LOOP; PERFORM pg_logical_emit_message(true, '', repeat('x', 30000)); END $$""";

  /** What a ledger's function, and its careless administrator, may do. It takes the seed. */
  private static final String LEDGER_WRITES =
      """
      DO $$ DECLARE n int; words text; BEGIN PERFORM setseed(%s); FOR i IN 1..700 LOOP
        SET LOCAL synchronous_commit = off;
        FOR j IN 0..mod(i, 6) LOOP
          n := random() * 30 - 2;
          words := CASE (random() * 7)::int WHEN 0 THEN NULL WHEN 1 THEN repeat('é', mod(i, 130))
            WHEN 2 THEN repeat(md5(i::text), i) WHEN 3 THEN repeat('x', 600 * i)
            WHEN 4 THEN (SELECT string_agg(repeat(md5(g::text), mod(i, 3) + 1), '')
              FROM generate_series(0, i) g)
            ELSE left('abcdefgh', mod(i, 9)) END;
          BEGIN
            CASE (random() * 13)::int
              WHEN 0, 1 THEN INSERT INTO account (id, balance, note) VALUES (n, n * 100, words)
                ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1, seen = clock_timestamp();
              WHEN 2 THEN UPDATE account SET balance = balance + 7, seen = clock_timestamp()
                WHERE id BETWEEN n AND n + 9;
              WHEN 3 THEN UPDATE account SET seen = clock_timestamp(), note = words WHERE id = n;
              WHEN 4 THEN UPDATE account SET seen = clock_timestamp(), balance =
                round((random() - 0.5)::numeric * 10.0 ^ (3 * n), mod(i, 3) * mod(i, 40)) WHERE id = n;
              WHEN 5 THEN UPDATE account SET seen = clock_timestamp(), balance =
                ('{NaN,Infinity,-Infinity,0.00,1e300,-1e-300,10000,NULL}'::numeric[])[mod(i, 8) + 1]
                WHERE id = n;
              WHEN 6 THEN UPDATE account SET id = id + 1 WHERE id = n;
              WHEN 7 THEN DELETE FROM account WHERE id = n; DELETE FROM marker WHERE id = n;
              WHEN 8 THEN PERFORM FROM account FOR KEY SHARE;
              WHEN 9 THEN INSERT INTO receipt VALUES (n, words)
                ON CONFLICT (id) DO UPDATE SET body = excluded.body, seen = clock_timestamp();
              WHEN 10 THEN UPDATE receipt SET id = id + 1 WHERE id = n;
              WHEN 11 THEN DELETE FROM receipt WHERE id = n; INSERT INTO public.theirs VALUES (words);
              ELSE INSERT INTO marker VALUES (n, words) ON CONFLICT DO NOTHING;
            END CASE;
            IF random() < 0.2 THEN RAISE 'undone'; END IF;
          EXCEPTION WHEN raise_exception OR unique_violation OR numeric_value_out_of_range
            OR feature_not_supported THEN NULL; END;
          UPDATE account SET balance = i, seen = clock_timestamp() WHERE id = n AND random() < 0.2;
        END LOOP;
        IF mod(i, 7) = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
      END LOOP; END $$""";

  /** The index of markers finds some conflicts only after the row was written, as a race does. */
  private static final String LEDGER =
      """
      DROP TABLE account; %s; ALTER TABLE account REPLICA IDENTITY FULL, DROP gone;
      ALTER TABLE receipt ADD seen timestamptz;
      DO 'BEGIN ALTER TABLE receipt ALTER body SET COMPRESSION lz4;
        EXCEPTION WHEN feature_not_supported THEN NULL; END'; -- Some builds lack it.
      CREATE FUNCTION drawn(bigint) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN random() * 20; END';
      CREATE UNIQUE INDEX ON marker (drawn(id))""";

  private static final Pattern COMMIT = Pattern.compile("lsn: (\\S+), prev \\S+ desc: COMMIT");
  private static final Pattern TAKEN_BACK = Pattern.compile("desc: DELETE .*flags:? 0x0[8A]");

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection admin;
  private static int schemas;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "ledgerwatch/", Map.of("wal_compression", "pglz"));
    admin = cluster.asSuperuser(0);
    Sql.execute(admin, "CREATE TABLE theirs (body text)");
    ADAPTER.claim(cluster.settings, TestCluster.NEEDS);
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      admin.close();
      cluster.close();
    }
  }

  @ParameterizedTest
  @Order(1)
  @ValueSource(
      strings = {
        "BEGIN; TRUNCATE account; INSERT INTO account VALUES (1, 7); COMMIT",
        "ALTER TABLE account ALTER balance TYPE float8",
        "BEGIN; SAVEPOINT s; TRUNCATE account; INSERT INTO account VALUES (1, 7); COMMIT",
        "BEGIN; CREATE TABLE other (); COMMIT; BEGIN; DROP TABLE other; TRUNCATE account;"
            + " INSERT INTO account VALUES (1, 7); COMMIT",
        "VACUUM FULL account"
      })
  void whatIsNotPlainIsLeftToTheServer(String odd) throws Exception {
    String schema = "odd" + schemas++;
    StoreSettings all = cluster.settings;
    StoreSettings settings = new StoreSettings(all.endpoints(), schema, false, all.options());
    ADAPTER.claim(settings, TestCluster.NEEDS);
    try (Bank raw = open(settings, true);
        Bank decoded = open(settings, false)) {
      long start = raw.newest("primary");
      Sql.execute(admin, "SET search_path = " + schema + "; INSERT INTO account VALUES (1, 1)");
      Sql.execute(admin, "CREATE TABLE public.brief (id int PRIMARY KEY)");
      Sql.execute(admin, "DROP TABLE public.brief");
      assertThat(raw.changes("primary", start)).hasSize(1);
      assertThat(decodingSlots(admin)).isZero();
      Sql.execute(admin, odd);
      Sql.execute(admin, "UPDATE account SET balance = 3");
      soon().until(() -> raw.changes("primary", start).size() > 1);
      assertThat(decodingSlots(admin)).isOne();
      assertThat(raw.changes("primary", start)).isEqualTo(decoded.changes("primary", start));
      try (Bank later = open(settings, true)) {
        soon().until(() -> later.changes("primary", start) != null);
        assertThat(later.changes("primary", start)).isEqualTo(decoded.changes("primary", start));
      }
    }
    ADAPTER.remove(settings);
    soon().until(() -> decodingSlots(admin) == 0);
  }

  @ParameterizedTest
  @Order(2)
  @ValueSource(
      strings = {
        "CREATE TABLE account (pk uuid PRIMARY KEY DEFAULT gen_random_uuid(), open bool DEFAULT true,"
            + " note text, gone int, seen timestamptz, a int2, b int2 DEFAULT 1, c int, d text,"
            + " balance numeric, id int UNIQUE)",
        "CREATE TABLE account (id bigint PRIMARY KEY, gone int, balance numeric(20, 2), note text,"
            + " seen timestamptz) PARTITION BY RANGE (id);"
            + " CREATE TABLE low PARTITION OF account FOR VALUES FROM (MINVALUE) TO (12);"
            + " CREATE TABLE high (seen timestamptz, note text, balance numeric(20, 2), gone int,"
            + " id bigint NOT NULL); ALTER TABLE account ATTACH PARTITION high DEFAULT;"
            + " ALTER TABLE low REPLICA IDENTITY FULL; ALTER TABLE high REPLICA IDENTITY FULL",
        "CREATE DOMAIN cents AS int; CREATE TABLE account"
            + " (id int2 UNIQUE, note text, balance cents, gone text, seen timestamptz)"
      })
  void aLedgersWritesComeAsTheServerDecodesThem(String accounts) throws Exception {
    String schema = "ledger" + schemas++;
    StoreSettings all = cluster.settings;
    StoreSettings settings = new StoreSettings(all.endpoints(), schema, false, all.options());
    try (Bank raw = open(settings, true);
        Bank decoded = open(settings, false)) {
      ADAPTER.claim(settings, TestCluster.NEEDS);
      Sql.execute(admin, "SET search_path = " + schema + "; SET ROLE postgres");
      Sql.execute(admin, LEDGER.formatted(accounts) + "; RESET ROLE");
      // This publishes the new table.
      soon().until(() -> raw.changes("primary", Lsn.ERA - 1).isEmpty());
      raw.insist(100, "1");
      long start = raw.newest("primary");
      Sql.execute(admin, LEDGER_WRITES.formatted(System.getProperty("seed", "0.25")));
      Sql.execute(
          admin, "COPY account (id, note, balance) FROM PROGRAM 'seq -f %g,odd,5 200 900' CSV");
      Sql.execute(
          admin,
          "COPY receipt (id, body) FROM PROGRAM 'for n in 90 91; do echo $n,$(seq $n 9999); done' CSV");

      List<Change> parsed = soon().until(() -> raw.changes("primary", start), Objects::nonNull);

      assertThat(decodingSlots(admin)).isZero();
      assertThat(parsed).hasSizeGreaterThan(1500);
      assertThat(parsed)
          .containsExactlyElementsOf(
              soon().until(() -> decoded.changes("primary", start), Objects::nonNull));
      assertThat(parsed.stream().filter(one -> Keys.table(one.key()) == Keys.ACCOUNTS))
          .extracting(Change::version, Change::key)
          .doesNotHaveDuplicates();
      Map<Long, String> rows = new HashMap<>();
      parsed.forEach(one -> assertThat(rows.put(one.key(), one.after())).isEqualTo(one.before()));
      String dump =
          cluster.walDump(
              admin, "-s", Lsn.text(start + 1), "-e", Lsn.text(raw.newest("primary") + 1));
      assertThat(TAKEN_BACK.matcher(dump).find()).as("an insert was taken back").isTrue();
      assertThat(COMMIT.matcher(dump).results().map(found -> Lsn.parse(found.group(1))))
          .containsAll(parsed.stream().map(Change::version).toList());
    }
    ADAPTER.release(settings);
    soon().until(() -> decodingSlots(admin) == 0);
  }

  @Test
  @Order(3)
  void plainWritesComeAsTheServerDecodesThemAcrossSegmentsAndTimelines() throws Exception {
    try (Bank raw = open(cluster.settings, true);
        Bank decoded = open(cluster.settings, false)) {
      long start = raw.newest("primary");
      Sql.execute(admin, "SET search_path = ledgerwatch");
      Sql.execute(admin, WRITES);
      Sql.execute(admin, "CHECKPOINT; SELECT pg_switch_wal()");
      Sql.execute(admin, WRITES);
      Sql.execute(admin, "DELETE FROM receipt");
      Sql.execute(admin, "VACUUM ANALYZE account, receipt");
      Sql.execute(admin, "BEGIN; SAVEPOINT s; DELETE FROM account; ROLLBACK TO s; COMMIT");
      raw.insist(1 << 20, "1");
      cluster.failover();
      raw.insist(1 << 20, "2");
      int leader = ADAPTER.leader(cluster.settings).orElseThrow();
      try (Connection next = cluster.asSuperuser(leader)) {
        Sql.execute(next, "SET search_path = ledgerwatch");
        Sql.execute(next, WRITES);
        raw.insist(1 << 20, "3");
        String copy = raw.store().copies().get(leader);
        List<Change> parsed = raw.changes(copy, start);
        assertThat(decodingSlots(next)).isZero();
        assertThat(parsed).hasSizeGreaterThan(5000);
        soon().until(() -> decoded.changes(copy, start) != null);
        assertThat(parsed).isEqualTo(decoded.changes(copy, start));
      }
    }
  }

  private static Bank open(StoreSettings settings, boolean raw) {
    return new Bank(ADAPTER.open(settings.withOptions(Map.of("raw_wal", "" + raw))));
  }

  private static int decodingSlots(Connection server) throws SQLException {
    return Sql.list(
            server,
            row -> 1,
            "SELECT FROM pg_replication_slots WHERE temporary AND slot_type = 'logical'")
        .size();
  }
}
