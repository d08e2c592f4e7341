package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The adapter on HSQLDB, which runs in memory here and has no bundled dialect. */
class OtherDatabaseTest {
  private static final String ENDPOINT = "memory:1";
  private static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(3, 1, Duration.ZERO, Duration.ZERO);
  private static final String DIALECT =
      """
      identity = VALUES ('server')
      writable = VALUES (1)
      long_text_type = LONGVARCHAR
      missing_table = 42501, 3F000
      table = {prefix}.{table}
      create_schema = CREATE SCHEMA {prefix}
      drop_schema = DROP SCHEMA {prefix}
      """;

  private final SqlAdapter adapter = new SqlAdapter();
  private final String url = "jdbc:hsqldb:mem:" + UUID.randomUUID() + "{endpoint};hsqldb.tx=mvcc";
  @TempDir Path dir;
  private Connection administrator;

  @BeforeEach
  void start() throws SQLException {
    administrator = DriverManager.getConnection(url.replace("{endpoint}", ENDPOINT));
  }

  @AfterEach
  void stop() throws SQLException {
    Sql.execute(administrator, "SHUTDOWN");
  }

  @Test
  void aDriverWithNoNetworkTimeoutAndNoEmptyBatchesFillsTwiceAndTakesAnIdleHeartbeat()
      throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    try (Store store = adapter.open(settings)) {
      store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
      store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
      Transactions heartbeat = new Transactions(1);
      heartbeat.keys().add(Keys.of(Keys.MARKERS, 0));
      heartbeat.stamps().add(0);
      heartbeat.expected().add(null);
      heartbeat.values().add("1".getBytes(UTF_8));
      heartbeat.end();
      assertThat(store.commit(heartbeat).join().status(0)).isEqualTo(Commits.Status.COMMITTED);
      assertThat(store.newest("primary").join()).isEqualTo(2);
    }
  }

  @Test
  void aSchemaThatTheUserMadeIsKept() throws Exception {
    Sql.execute(administrator, "CREATE SCHEMA bank");
    claimTwiceAndRemove();
    assertThat(schema()).contains("BANK");
  }

  @Test
  void aSchemaThatAnEarlierRunMadeIsRemoved() throws Exception {
    claimTwiceAndRemove();
    assertThat(schema()).isEmpty();
  }

  @Test
  void aDialectWithWhichNoTransferCouldCommitIsRefusedWithTheDatabasesReason() throws Exception {
    StoreSettings settings = settings("number_type = INTEGER");
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContaining("numeric value out of range");
    assertThat(schema()).isEmpty();
  }

  @Test
  void anIdentityQueryThatTheDatabaseRejectsIsNamedByItsKey() throws Exception {
    StoreSettings settings = settings("identity = SELECT 'server'");
    try (JdbcCluster cluster = adapter.cluster(settings)) {
      assertThatThrownBy(cluster::writable).hasMessageContaining("the dialect's key identity");
    }
  }

  private void claimTwiceAndRemove() throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    adapter.release(settings);
    adapter.claim(settings, NEEDS);
    adapter.remove(settings);
  }

  private Optional<String> schema() throws SQLException {
    return Sql.text(
        administrator,
        "SELECT schema_name FROM information_schema.schemata WHERE schema_name = 'BANK'");
  }

  private StoreSettings settings(String line) throws IOException {
    Path dialect = Files.writeString(dir.resolve("hsqldb.properties"), DIALECT + line);
    return new StoreSettings(
        List.of(ENDPOINT), "bank/", false, Map.of("dialect", dialect.toString(), "url", url));
  }
}
