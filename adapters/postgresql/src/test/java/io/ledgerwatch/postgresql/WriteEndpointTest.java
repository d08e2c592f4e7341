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

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.jdbc.SqlAdapter;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers through a real PgBouncer and a real HAProxy. */
class WriteEndpointTest extends OnASharedServer {
  private static final String SESSION =
      "SELECT name || '=' || setting FROM pg_settings WHERE source <> 'default'"
          + " UNION SELECT name FROM pg_prepared_statements"
          + " UNION SELECT pg_backend_pid()::text WHERE '%s' <> 'statement'";

  private static final String LEFT_BEHIND =
      "SELECT name FROM pg_settings WHERE source = 'session' AND setting <> reset_val"
          + " AND name NOT IN ('application_name', 'DateStyle', 'TimeZone')" // The pooler's own.
          + " AND name <> 'tcp_keepalives_idle'" // It shows the system's value in place of 0.
          + " UNION SELECT name FROM pg_prepared_statements"
          + " UNION SELECT 'filling' WHERE current_setting('ledgerwatch.filling', true) = 'on'";

  private final Ports ports = new Ports();
  private final int port = ports.getAsInt();
  private final Map<String, String> through =
      Map.of("write_endpoint", "127.0.0.1:" + port, "in_flight", "1");
  private Process pooler;

  @AfterEach
  void stopPooler() {
    if (pooler != null) {
      pooler.destroyForcibly().onExit().join();
    }
    ports.close();
  }

  /** The pool has one session, and nothing resets it between its clients. */
  @ParameterizedTest
  @ValueSource(strings = {"transaction", "session", "statement"})
  void noSettingReachesThePoolersNextClient(String mode) throws Exception {
    pgBouncer(mode, "postgres", 0);
    String more =
        """
        IF amount = 3 THEN RAISE EXCEPTION 'frozen'; END IF;
        IF current_setting('transaction_isolation') <> 'serializable' THEN RETURN false; END IF;""";
    StoreSettings settings =
        OwnLedger.settings(server.settings(mode), dir, Style.CUSTOM, TABLE + function(more))
            .withOptions(through)
            .withOptions(Map.of("isolation", "serializable", "batch", "2"));
    List<String> before = askPooler(SESSION.formatted(mode));

    try (Bank bank = OwnLedger.open(settings)) {
      for (int amount = 4; amount < 12; amount++) {
        assertThat(pay(bank, amount)).containsExactly(COMMITTED);
      }
      assertThat(pay(bank, 12, 13)).containsExactly(COMMITTED, COMMITTED);
      assertThat(pay(bank, 2, 3)).containsExactly(UNKNOWN, UNKNOWN);
    }

    assertThat(askPooler(SESSION.formatted(mode))).containsExactlyInAnyOrderElementsOf(before);
    ADAPTER.release(settings);
  }

  /** The pool has one session, so whatever a transaction leaves behind reaches all the others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJournalWorksWithAPoolerOfTransactionsAsItsEndpoint(boolean withSetup) throws Exception {
    pgBouncer("transaction", "postgres", 0);
    StoreSettings plain = pooled("pooled_" + withSetup, Map.of("isolation", "serializable"));
    StoreSettings settings =
        withSetup ? OwnLedger.settings(plain, dir, Style.CONDITIONAL, TABLE) : plain;

    try (Bank bank = OwnLedger.open(settings)) {
      commitSerializably(bank, "pooled_" + withSetup);
    }

    assertThat(askPooler(LEFT_BEHIND)).isEmpty();
    ADAPTER.release(settings);
  }

  /** The claim's trials need several sessions at once, so it goes to the server itself. */
  @Test
  void soDoesTheKindSql() throws Exception {
    pgBouncer("transaction", "postgres", 0);
    Map<String, String> options =
        Map.of(
            "dialect",
            "postgresql",
            "isolation",
            "serializable",
            "user_file",
            Files.writeString(dir.resolve("user"), "postgres").toString(),
            "password_file",
            Files.writeString(dir.resolve("password"), password()).toString());
    StoreSettings direct =
        new StoreSettings(List.of("127.0.0.1:" + portOf(0)), "by_sql", false, options);
    SqlAdapter sql = new SqlAdapter();
    sql.claim(direct, NEEDS);

    try (Bank bank = new Bank(sql.open(direct.at(List.of("127.0.0.1:" + port))))) {
      OwnLedger.fill(bank);
      commitSerializably(bank, "by_sql");
    }

    assertThat(askPooler(LEFT_BEHIND)).isEmpty();
    sql.release(direct);
  }

  @Test
  void butNotWithBatchesThatWaitOnce() throws Exception {
    pgBouncer("transaction", "postgres", 0);

    assertThatThrownBy(() -> ADAPTER.claim(pooled("pooled", Map.of("wait_for", "batch")), NEEDS))
        .hasMessageContaining("does not keep a connection's settings");
  }

  @Test
  void onlyTransfersGoThroughABalancer() throws Exception {
    haProxy();
    StoreSettings settings = server.settings("balanced").withOptions(through);
    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(bank.put(account(1), "100", "99")).isEqualTo(COMMITTED);

      pooler.destroyForcibly().onExit().join();

      assertThat(bank.put(account(1), "99", "98")).isEqualTo(UNKNOWN);
      assertThat(bank.put(account(1), "99", "98")).isEqualTo(REFUSED);
      assertThat(bank.put(slot(1), null, "1")).isEqualTo(COMMITTED);
      assertThat(bank.put(Keys.of(Keys.MARKERS, 0), null, "1")).isEqualTo(COMMITTED);
      haProxy();
      assertThat(bank.put(account(1), "99", "98")).isEqualTo(COMMITTED);
    }
    ADAPTER.release(settings);
  }

  @Test
  void aTransferThatTimedOutKeepsItsSeatBehindAPooler() throws Exception {
    pgBouncer("transaction", "postgres", 0);
    StoreSettings settings =
        OwnLedger.settings(
                server.settings("seated"),
                dir,
                Style.CUSTOM,
                TABLE + function("IF amount = 7 THEN PERFORM pg_sleep(600); END IF;"))
            .withOptions(through);
    try (Bank bank = OwnLedger.open(settings)) {
      assertThat(pay(bank, 7)).containsExactly(UNKNOWN);
      assertThat(bank.put(account(9), "100", "99")).isEqualTo(REFUSED);

      server.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query ~ '^/.*CALL \"seated'");
      bank.insist(account(9), "99");
    }
    ADAPTER.release(settings);
  }

  @Test
  void aPoolerThatLeadsToAnotherDatabaseIsRefused() throws Exception {
    pgBouncer("transaction", "template1", 0);

    assertThatThrownBy(() -> ADAPTER.claim(server.settings("astray").withOptions(through), NEEDS))
        .hasMessageContaining(
            "store.write_endpoint does not lead to the store: it reaches the database template1");
    assertThat(server.column("SELECT to_regnamespace('astray')")).containsOnlyNulls();
  }

  @Test
  void aPoolerThatLeadsToAnotherServerIsRefused() throws Exception {
    pgBouncer("transaction", "postgres", 1);

    assertThatThrownBy(() -> ADAPTER.claim(server.settings("astray").withOptions(through), NEEDS))
        .hasMessageContaining("it reaches the database postgres on port " + portOf(1));
  }

  @Test
  void batchesThatWaitOnceAreRefused() {
    StoreSettings settings =
        server.settings("late").withOptions(through).withOptions(Map.of("wait_for", "batch"));

    assertThatThrownBy(() -> ADAPTER.validate(settings, NEEDS))
        .hasMessageContaining("cannot go through");
  }

  /** Sends enough transfers for the driver to name their statements, if it may. */
  private static void commitSerializably(Bank bank, String schema) throws SQLException {
    server.execute(
        "ALTER TABLE %s.account ADD CHECK (current_setting('transaction_isolation') = 'serializable') NOT VALID"
            .formatted(schema));
    for (int left = 100; left > 90; left--) {
      assertThat(bank.put(account(1), "" + left, "" + (left - 1))).isEqualTo(COMMITTED);
    }
    assertThat(bank.put(Keys.of(Keys.MARKERS, 0), null, "1")).isEqualTo(COMMITTED);
    assertThat(bank.now("primary", account(1))).isEqualTo("90");
    assertThat(bank.changes("primary", 0))
        .filteredOn(change -> change.key() == account(1))
        .hasSize(10);
  }

  private StoreSettings pooled(String prefix, Map<String, String> options) {
    return new StoreSettings(
            List.of("127.0.0.1:" + port), prefix, false, server.settings(prefix).options())
        .withOptions(Map.of("journal", "true"))
        .withOptions(options);
  }

  private void pgBouncer(String mode, String database, int member) throws IOException {
    Path users = Files.writeString(dir.resolve("users"), "\"postgres\" \"" + password() + "\"\n");
    String configuration =
        """
        [databases]
        postgres = host=127.0.0.1 port=%d dbname=%s
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = %s
        pool_mode = %s
        default_pool_size = 1
        server_reset_query =
        ignore_startup_parameters = options
        %s
        """
            .formatted(
                portOf(member),
                database,
                port,
                users,
                mode,
                System.getProperty("user.name").equals("root") ? "user = nobody" : "");
    start(
        "/usr/sbin/pgbouncer",
        Files.writeString(dir.resolve("pgbouncer.ini"), configuration).toString());
  }

  private void haProxy() throws IOException {
    String configuration =
        "global\n maxconn 100\nlisten bank\n bind 127.0.0.1:%d\n server one 127.0.0.1:%d\n"
            .formatted(port, portOf(0));
    start(
        "/usr/sbin/haproxy",
        "-f",
        Files.writeString(dir.resolve("haproxy.cfg"), configuration).toString());
  }

  private void start(String... command) throws IOException {
    pooler =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("pooler.log").toFile())
            .start();
    Bank.soon().until(() -> !askPooler("SELECT 1").isEmpty());
  }

  private List<String> askPooler(String query) throws SQLException, IOException {
    try (Connection other =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", "postgres", password())) {
      return Sql.list(other, row -> row.getString(1), query);
    }
  }

  private static int portOf(int member) {
    return Endpoint.parse(server.cluster.settings.endpoints()).get(member).port();
  }

  private static String password() throws IOException {
    return Files.readString(server.cluster.control().resolve("password")).strip();
  }
}
