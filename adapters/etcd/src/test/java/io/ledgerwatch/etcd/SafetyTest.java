package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.Transactions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SafetyTest {
  private static final Map<String, String> COMPACT = Map.of("compact", "true");
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final StoreAdapter.Needs NIGHT =
      new StoreAdapter.Needs(1000, 200, Duration.ofHours(8), MINUTE);
  private static final StoreAdapter.Needs SHORT = new StoreAdapter.Needs(1000, 200, MINUTE, MINUTE);

  private final EtcdAdapter adapter = new EtcdAdapter();
  private final FakeEtcd etcd;

  SafetyTest() throws IOException {
    etcd = new FakeEtcd();
  }

  @AfterEach
  void close() {
    etcd.close();
  }

  @Test
  void aPlanThatNeedsACompactionWhichIsDeniedIsRefusedBeforeItWrites() {
    assertThatThrownBy(() -> adapter.claim(etcd.settings(COMPACT), NIGHT))
        .hasMessageContainingAll("quota of 100 MiB", "denies compaction");
    assertThat(etcd.writes).hasValue(0);
  }

  @Test
  void aPinWhoseCompactionIsDeniedGivesTheShareAndTheCause() {
    etcd.usedBytes = FakeEtcd.QUOTA * 85 / 100;
    try (Store store = adapter.open(etcd.settings(COMPACT))) {
      Pins pins = store.pins().orElseThrow();
      assertThat(pins.pin("audit", 500_000, MINUTE).join()).isEqualTo(0.85);
      assertThat(pins.trouble().orElseThrow()).contains("denies compaction", "85.0 MiB");
    }
  }

  @Test
  void aPinThatCannotBeWrittenNamesTheAlarm() {
    etcd.noSpace = true;
    try (Store store = adapter.open(etcd.settings(Map.of()))) {
      Pins pins = store.pins().orElseThrow();
      assertThat(pins.pin("audit", 1, MINUTE).join()).isEqualTo(1);
      assertThat(pins.trouble().orElseThrow()).contains("NOSPACE");
    }
  }

  @Test
  void aNodeThatIsNotToldToPauseStillWritesNothingNearTheQuota() {
    etcd.usedBytes = FakeEtcd.QUOTA * 91 / 100;
    try (Store store = adapter.open(etcd.settings(Map.of()))) {
      store.pins().orElseThrow().pin("audit", 1, MINUTE).join();
      LatestRows read = store.readLatest(new long[] {7}).join();
      Transactions batch = new Transactions(1);
      batch.write(7, read, 0, new byte[1], 1);
      batch.end();
      assertThat(store.commit(batch).join().status(0)).isEqualTo(Commits.Status.REFUSED);
    }
    assertThat(etcd.writes).hasValue(0);
  }

  @Test
  void aTransactionThatFailsOrHangsCostsThoseSentWithItNoReply() {
    long[] accounts = {1, FakeEtcd.FAILING_ACCOUNT, 2, FakeEtcd.SILENT_ACCOUNT, 3};
    try (Store store = adapter.open(etcd.settings(Map.of()))) {
      LatestRows read = store.readLatest(accounts).join();
      Transactions batch = new Transactions(accounts.length);
      for (int i = 0; i < accounts.length; i++) {
        batch.write(accounts[i], read, i, new byte[1], 1);
        batch.end();
      }
      Commits answers = store.commit(batch).join();
      assertThat(IntStream.range(0, accounts.length).mapToObj(i -> answers.status(i).name()))
          .containsExactly("COMMITTED", "UNKNOWN", "COMMITTED", "UNKNOWN", "COMMITTED");
    }
    assertThat(etcd.writes).hasValue(accounts.length);
  }

  @Test
  void neitherTheQuotaNorTheSizeIsGuessed() {
    etcd.tellsQuota = false;
    assertThatThrownBy(() -> adapter.claim(etcd.settings(Map.of()), SHORT))
        .hasMessageContaining("set store.options.quota_bytes");
    etcd.tellsStatus = false;
    assertThatThrownBy(() -> adapter.claim(etcd.settings(Map.of("quota_bytes", "99999999")), SHORT))
        .hasMessageContaining("size of its database");
  }

  @Test
  void theMetricsTellWhatTheStatusWould() {
    Health health =
        Health.of(
            new EtcdMetrics(
                """
                # HELP etcd_server_quota_backend_bytes Current backend storage quota size in bytes.
                etcd_server_quota_backend_bytes 2.147483648e+09
                etcd_mvcc_db_total_size_in_use_in_bytes 16384
                etcd_server_version{server_version="3.5.30"} 1
                """));
    assertThat(health.quotaBytes()).hasValue(2L << 30);
    assertThat(health.usedBytes()).hasValue(16384);
    assertThat(health.release().orElseThrow()).hasToString("3.5.30");
  }

  @ParameterizedTest
  @CsvSource({"3.4.23, 2", "3.5.0, 0", "3.5.6, 0", "3.5.7, 2"})
  void aReleaseThatCrashesOnACancelledReadOnlyTransactionGetsNone(String release, int sent) {
    etcd.release = release;
    try (Store store = adapter.open(etcd.settings(Map.of()))) {
      assertThat(store.readLatest(new long[] {1, 2, 3}).join().size()).isEqualTo(3);
      assertThat(store.read("primary", 5, new long[] {1, 2, 3}).join().size()).isEqualTo(3);
    }
    assertThat(etcd.readOnlyTransactions).hasValue(sent);
  }

  @Test
  void anOldReleaseIsRefusedByName() {
    etcd.release = "3.2.32";
    assertThatThrownBy(() -> adapter.claim(etcd.settings(Map.of()), SHORT))
        .hasMessageContaining("release 3.2.32, and Ledgerwatch needs 3.4 or later");
  }
}
