package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The adapter on a cluster that it does not own: over TLS, with only the documented privileges. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UsersClusterTest {
  private static final long MARKER = Keys.of(Keys.MARKERS, 0);
  private static final long SLOT = Keys.of(Keys.RECEIPTS, 5);

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection admin;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "unused/", Map.of());
    admin = cluster.asSuperuser(0);
    output(
        List.of(
            "sh",
            "-c",
            "cd \"$0\" && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout key.pem"
                + " -addext subjectAltName=IP:127.0.0.1 -out cert.pem && chmod 600 key.pem"
                + " && for data in member-?/data; do cp key.pem cert.pem $data"
                + " && chown --reference=$data $data/*.pem || exit; done",
            dir.toString()));
    Files.writeString(dir.resolve("user"), "bank\n");
    Files.writeString(dir.resolve("password"), "it's secret\n");
    Files.writeString(
        cluster.control().resolve("logins.conf"),
        "hostssl all bank 127.0.0.1/32 scram-sha-256\n",
        StandardOpenOption.APPEND);
    Sql.execute(admin, "CREATE ROLE bank LOGIN REPLICATION PASSWORD 'it''s secret'");
    Sql.execute(admin, "GRANT CREATE ON DATABASE postgres TO bank");
    for (int member = 0; member < 3; member++) {
      try (Connection each = cluster.asSuperuser(member)) {
        Sql.execute(each, "ALTER SYSTEM SET ssl_cert_file = 'cert.pem'");
        Sql.execute(each, "ALTER SYSTEM SET ssl_key_file = 'key.pem'");
        Sql.execute(each, "ALTER SYSTEM SET ssl = on");
        Sql.text(each, "SELECT pg_reload_conf()");
      }
    }
    soon().until(() -> ADAPTER.members(settings("any")).size() == 3);
    // The server waits before it drops a slot, and the other tests run meanwhile.
    ADAPTER.claim(settings("killed"), NEEDS);
    assertThat(leftOf(settings("killed"))).contains("slot");
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      admin.close();
      cluster.close();
    }
  }

  @Test
  void aCommitIsNamedAsTheServersOwnToolPrintsIt() throws Exception {
    StoreSettings settings = settings("o'dd \"name\"; {new} ?%s $$ \\/");
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      long start = bank.newest("primary");
      assertThat(bank.put(7, null, "100")).isEqualTo(Status.COMMITTED);
      assertThat(bank.put(7, "100", "95")).isEqualTo(Status.COMMITTED);
      List<Change> changes = bank.changes("primary", start);
      assertThat(changes).extracting(Change::before).containsExactly(null, "100");

      String row = output(ADAPTER.lookup(settings, "primary", 0, 7).orElseThrow());
      assertThat(row).containsPattern("\\|  ?7 \\| +95");
      String xid = row.lines().toList().get(2).split("\\|", -1)[0].strip();
      String label = ADAPTER.label(settings, changes.get(1).version());
      assertThat(cluster.walDump(admin, "-n1", "-s", label))
          .containsPattern("tx: +" + xid + ", lsn: " + label + ", .* desc: COMMIT");
    }
    ADAPTER.remove(settings);
    assertThat(leftOf(settings)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CONDITIONAL, read-committed,  transaction",
    "CONDITIONAL, read-committed,  batch",
    "READ_WRITE,  serializable,    transaction",
    "LOCKING,     read-committed,  transaction",
    "RELATIVE,    repeatable-read, transaction"
  })
  void aTransactionCommitsWholeOrNotAtAll(Style style, String isolation, String waitFor) {
    StoreSettings settings =
        settings(style + waitFor, style, Map.of("isolation", isolation, "wait_for", waitFor));
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, 8), "10".getBytes(UTF_8)).join();
      assertThat(bank.put(SLOT, null, "fence")).isEqualTo(Status.COMMITTED);
      long start = bank.newest("primary");
      Transactions batch = new Transactions(12);
      transfer(batch, 0, "10", "7", SLOT + 1);
      transfer(batch, 2, "10", "7", SLOT); // Its slot is fenced.
      transfer(batch, 4, "50", "30", SLOT + 2); // It would overdraw.
      transfer(batch, 6, "9", "8", SLOT + 3); // Its read is stale.
      Commits answers = bank.store().commit(batch).join();

      boolean addsDifferences = style != Style.CONDITIONAL;
      assertThat(List.of(answers.status(0), answers.status(1), answers.status(2)))
          .containsExactly(Status.COMMITTED, Status.REFUSED, Status.REFUSED);
      assertThat(answers.status(3)).isEqualTo(addsDifferences ? Status.COMMITTED : Status.REFUSED);
      assertThat(List.of(0, 1, 2, 3, 4, 5, 6).stream().map(bank::latest))
          .containsExactly("7", "13", "10", "10", "10", "10", addsDifferences ? "9" : "10");
      assertThat(bank.changes("primary", start).stream().map(Change::version).distinct())
          .hasSize(addsDifferences ? 2 : 1);
    }
    ADAPTER.release(settings);
  }

  @Test
  void aSchemaIsTakenOnlyIfItIsFreeAndOurs() throws SQLException {
    Sql.execute(admin, "CREATE SCHEMA shop; CREATE TABLE shop.account (id bigint, balance bigint)");
    assertThatThrownBy(() -> ADAPTER.claim(settings("shop"), NEEDS))
        .hasMessageContaining("did not write, such as account(");
    ADAPTER.remove(settings("shop"));
    assertThat(Sql.text(admin, "SELECT to_regclass('shop.account')::text")).isPresent();

    StoreSettings settings = settings("twice");
    ADAPTER.claim(settings, NEEDS);
    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS)).hasMessageContaining("another run");
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.insist(1, "1");
      ADAPTER.release(settings);
      assertThat(leftOf(settings)).containsExactly("schema");
      assertThat(bank.latest(1)).isEqualTo("1");
      ADAPTER.claim(settings, NEEDS);
      assertThat(bank.latest(1)).isNull();
    }
    ADAPTER.release(settings);
  }

  @Test
  void damageFromOutsideShowsAsRows() throws SQLException {
    StoreSettings settings = settings("damaged");
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, 2), "10".getBytes(UTF_8)).join();
      long start = bank.newest("primary");
      Sql.execute(
          admin,
          "ALTER TABLE damaged.account DROP CONSTRAINT account_pkey;"
              + " INSERT INTO damaged.account VALUES (0, 10), (-4, 3);"
              + " UPDATE damaged.account SET balance = NULL WHERE id = 1");
      List<String> values = new ArrayList<>();
      try (Snapshots.Snapshot now = bank.store().snapshots().get().open("primary").join()) {
        now.scan(
                KeyRange.ALL,
                page -> {
                  for (int i = 0; i < page.size(); i++) {
                    values.add(Bank.text(page.values(), i));
                  }
                })
            .join();
      }
      assertThat(values).containsExactly("10 and 10", "NULL", "3");
      assertThat(bank.changes("primary", start))
          .extracting(Change::after)
          .containsExactly("10", "3", "NULL");

      Sql.execute(admin, "DROP SCHEMA damaged CASCADE");
      assertThat(bank.now("primary", 1)).isNull();
      bank.insist(MARKER, "1");
      assertThat(bank.changes("primary", start)).last().returns(MARKER, Change::key);
    }
    ADAPTER.release(settings);
  }

  @Test
  void aScanGivesDenseAndSparseRowsAsTheyAreWhateverTheirType() throws SQLException {
    StoreSettings settings = settings("scanned");
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      Sql.execute(
          admin,
          "INSERT INTO scanned.account SELECT id, -id FROM generate_series(0, 150000) id"
              + " WHERE id < 45000 OR id % 3 = 0 AND id > 70000");
      for (String change : List.of("bigint", "numeric USING balance + 0.25")) {
        Sql.execute(admin, "ALTER TABLE scanned.account ALTER balance TYPE " + change);
        List<String> rows = new ArrayList<>();
        try (Snapshots.Snapshot now = bank.store().snapshots().get().open("primary").join()) {
          now.scan(
                  KeyRange.ALL,
                  page -> {
                    for (int i = 0; i < page.size(); i++) {
                      rows.add(page.keys().get(i) + " " + Bank.text(page.values(), i));
                    }
                  })
              .join();
        }
        String all = "SELECT id || ' ' || balance FROM scanned.account ORDER BY id";
        assertThat(rows).isEqualTo(Sql.list(admin, row -> row.getString(1), all));
      }
    }
    ADAPTER.release(settings);
  }

  @Test
  void aSlotThatIsGoneLeavesNoGapAndIsMadeAgain() throws SQLException {
    StoreSettings settings = settings("gap");
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      long start = bank.newest("primary");
      bank.insist(1, "1");
      Sql.text(admin, "SELECT pg_drop_replication_slot(?)", layout(settings).runName());
      assertThat(bank.changes("primary", start)).extracting(Change::after).containsExactly("1");
      soon().until(() -> leftOf(settings).contains("slot"));
      long again = bank.newest("primary");
      bank.insist(1, "2");
      assertThat(bank.changes("primary", again)).extracting(Change::after).containsExactly("2");
    }
    ADAPTER.release(settings);
  }

  @Test
  void aSlotThatIsMovedByHandStillTellsWhereItBegan() throws SQLException {
    StoreSettings settings = settings("moved");
    ADAPTER.claim(settings, NEEDS);
    Store store = ADAPTER.open(settings);
    try (Bank bank = new Bank(store)) {
      CopyState made = store.state("primary").join();
      bank.insist(1, "1");
      String move = "SELECT pg_replication_slot_advance(?, pg_current_wal_lsn())";
      Sql.text(admin, move, layout(settings).runName());

      CopyState moved = store.state("primary").join();
      assertThat(moved.history()).isEqualTo(made.history());
      assertThat(moved.historyBegan()).isEqualTo(made.historyStart());
      assertThat(bank.changes("primary", made.historyStart()))
          .extracting(Change::after)
          .containsExactly("1");
    }
    ADAPTER.release(settings);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void theServerDropsTheSlotOfARunThatWasKilled() {
    soon().until(() -> !leftOf(settings("killed")).contains("slot"));
  }

  @Test
  void aFollowerGetsWhatItCanBearAndKeepsNothing() throws SQLException {
    Sql.execute(
        admin,
        "CREATE SCHEMA sink AUTHORIZATION bank; SET ROLE bank;"
            + " CREATE TABLE sink.account (id bigint PRIMARY KEY, note text, balance bigint);"
            + " CREATE TABLE sink.receipt (id bigint PRIMARY KEY, body text);"
            + " CREATE TABLE sink.marker (id bigint PRIMARY KEY, body text); RESET ROLE");
    StoreSettings all = settings("sink");
    StoreSettings one =
        new StoreSettings(all.endpoints().subList(0, 1), "sink", false, all.options());
    try (Bank plain = new Bank(ADAPTER.openFollower(ADAPTER.examineFollower(one)))) {
      assertThat(plain.store().kind("primary"))
          .isEqualTo(new CopyKind(CopyKind.History.NONE, false, false, true));
    }
    for (String table : List.of("account", "receipt", "marker")) {
      Sql.execute(admin, "ALTER TABLE sink." + table + " REPLICA IDENTITY FULL");
    }
    Map<String, String> options =
        settings("sink", Style.CONDITIONAL, Map.of("atomic", "true")).options();
    StoreSettings atomic =
        ADAPTER.examineFollower(new StoreSettings(one.endpoints(), "sink", false, options));
    ADAPTER.claimFollower(atomic);
    try (Bank decoded = new Bank(ADAPTER.openFollower(atomic))) {
      long start = decoded.newest("primary");
      Sql.execute(admin, "INSERT INTO sink.account VALUES (3, 'extra', 5)");
      assertThat(decoded.changes("primary", start)).extracting(Change::after).containsExactly("5");
    }
    ADAPTER.releaseFollower(one);
    assertThat(leftOf(one)).containsExactly("schema");
  }

  @Test
  void aServerThatTheAuthorityDidNotNameIsRefused() {
    StoreSettings good = settings("any");
    List<String> byName = List.of(good.endpoints().get(0).replace("127.0.0.1", "localhost"));
    assertThat(ADAPTER.members(new StoreSettings(byName, "any", false, good.options()))).isEmpty();
  }

  private static void transfer(Transactions batch, long from, String old, String now, long slot) {
    int amount = Integer.parseInt(old) - Integer.parseInt(now);
    Bank.write(batch, from + 1, "10", Integer.toString(10 + amount));
    Bank.write(batch, from, old, now);
    Bank.write(batch, slot, null, "receipt");
    batch.end();
  }

  private static List<String> leftOf(StoreSettings settings) throws SQLException {
    SchemaNames layout = layout(settings);
    return Sql.list(
        admin,
        row -> row.getString(1),
        """
        SELECT 'schema' FROM pg_namespace WHERE nspname = ?
        UNION SELECT 'publication' FROM pg_publication WHERE pubname = ?
        UNION SELECT 'slot' FROM pg_replication_slots WHERE starts_with(slot_name, ?)""",
        layout.schema(),
        layout.runName(),
        layout.runName());
  }

  private static SchemaNames layout(StoreSettings settings) {
    return SchemaNames.of(PostgresOptions.of(settings.options()), settings.prefix());
  }

  private static StoreSettings settings(String prefix) {
    return settings(prefix, Style.CONDITIONAL, Map.of());
  }

  private static StoreSettings settings(String prefix, Style style, Map<String, String> more) {
    Map<String, String> options = new HashMap<>(more);
    options.put("user_file", dir.resolve("user").toString());
    options.put("password_file", dir.resolve("password").toString());
    options.put("ca_file", dir.resolve("cert.pem").toString());
    return new StoreSettings(cluster.settings.endpoints(), prefix, false, options, Map.of(), style);
  }

  private static String output(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(said).isZero();
    return said;
  }
}
