package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The adapter alone, against an etcd that a user has set up in a less usual way. */
class EtcdSettingsIT {
  private static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(200, 10, Duration.ofMinutes(1), Duration.ofMinutes(1));

  private final StoreAdapter adapter = new AdapterLoader(List.of()).adapter("etcd");

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("etcd", "etcdctl", "curl");
  }

  @Test
  void aRowWithAPinsNameAndAnotherValueIsRefusedAndKept() throws Exception {
    try (OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      StoreSettings settings = ready(etcd, Map.of());
      adapter.claim(settings, NEEDS);
      etcd.ask("put bank/pin/audit theirs");
      adapter.release(settings);
      assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
          .hasMessageContainingAll("did not write", "pin/audit");
      adapter.remove(settings);
      assertThat(etcd.ask("get --prefix bank/")).isEqualTo("bank/pin/audit\ntheirs\n");
    }
  }

  @Test
  void aTokenIsEnough() throws Exception {
    try (OwnEtcd etcd = new OwnEtcd(dir, "http", "--bcrypt-cost=4")) {
      Path token = dir.resolve("token");
      StoreSettings settings = ready(etcd, Map.of("token_file", token.toString()));
      for (String step : List.of("user add root:pw", "user grant-role root root", "auth enable")) {
        etcd.ask(step);
      }
      String url = "http://" + etcd.address() + "/v3/auth/authenticate";
      String login = "{\"name\": \"root\", \"password\": \"pw\"}";
      String reply = Program.start(dir, "curl", "-s", "--noproxy", "*", url, "-d", login).expect(0);
      Files.writeString(token, Json.MAPPER.readTree(reply).get("token").asString());
      adapter.claim(settings, NEEDS);
      assertThat(etcd.ask("--user=root:pw get bank/owner")).contains("ledgerwatch");
    }
  }

  @Test
  void readsAndFillsKeepToASmallLimitOnTransactions() throws Exception {
    long[] accounts = LongStream.range(0, 120).toArray();
    try (OwnEtcd etcd = new OwnEtcd(dir, "http", "--max-txn-ops=8")) {
      StoreSettings settings = ready(etcd, Map.of());
      try (Store store = adapter.open(settings)) {
        store.fill(new KeyRange(0, accounts.length), new byte[] {'7'}).join();
      }
      assertThat(etcd.ask("get --prefix --print-value-only bank/account/"))
          .isEqualTo("7\n".repeat(accounts.length));
      try (Store store = adapter.open(settings)) {
        assertThat(store.readLatest(accounts).join().size()).isEqualTo(accounts.length);
      }
    }
  }

  @Test
  void rowsAreDeletedInRevisionsThatMakeMirrorCanReplayAsOneTransaction() throws Exception {
    try (OwnEtcd etcd = new OwnEtcd(dir, "http")) {
      StoreSettings settings = ready(etcd, Map.of());
      adapter.claim(settings, NEEDS);
      try (Store store = adapter.open(settings)) {
        store.fill(new KeyRange(0, 200), new byte[] {'7'}).join();
      }
      long revision = accounts(etcd, 0).at("/header/revision").asLong();
      adapter.release(settings);
      adapter.remove(settings);
      for (long left = 200; left > 0; ) {
        long before = left;
        left = accounts(etcd, ++revision).path("count").asLong(0);
        assertThat(before - left).isLessThanOrEqualTo(128);
      }
    }
  }

  private static JsonNode accounts(OwnEtcd etcd, long revision) throws Exception {
    return Json.MAPPER.readTree(
        etcd.ask("get --prefix bank/account/ --limit=1 -wjson --rev=" + revision));
  }

  @Test
  void aLimitTooSmallForATransferIsRefusedBeforeAnyWrite() throws Exception {
    try (OwnEtcd etcd = new OwnEtcd(dir, "http", "--max-txn-ops=2")) {
      StoreSettings settings = ready(etcd, Map.of());
      assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("--max-txn-ops");
      assertThat(etcd.ask("get --prefix bank/")).isEmpty();
    }
  }

  private static StoreSettings ready(OwnEtcd etcd, Map<String, String> options) throws Exception {
    etcd.ask("get nothing");
    return new StoreSettings(List.of(etcd.address()), "bank/", false, options);
  }
}
