package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.Program.PATIENCE;
import static io.ledgerwatch.cli.Program.awaitLoad;
import static io.ledgerwatch.cli.Program.processesOf;
import static io.ledgerwatch.cli.Program.run;
import static io.ledgerwatch.cli.Program.start;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What becomes of a small cluster that a user runs. */
class OwnEtcdIT {
  private static final long QUOTA = 8 << 20;
  private static final String ROWS = "get --prefix --keys-only ledgerwatch/";

  @TempDir Path dir;
  private OwnEtcd etcd;
  private String plan;

  @BeforeEach
  void startEtcd() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    etcd = new OwnEtcd(dir, "http", "--quota-backend-bytes=" + QUOTA);
    plan =
        """
        duration = "1s"
        bank = {accounts = 100, total = 10000}
        load = {workers = 2, rate = 50}
        pass = {min_load = 0}
        store = {kind = "etcd", endpoints = ["%s"]}
        """
            .formatted(etcd.address());
    Files.writeString(dir.resolve("plan.toml"), plan);
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  @AfterEach
  void itStillTakesWrites() throws Exception {
    if (etcd != null) {
      try (OwnEtcd running = etcd) {
        assertThat(running.ask("put theirs 1")).contains("OK");
        assertThat(running.ask("alarm list")).isEmpty();
      }
    }
  }

  /** To the store, a run that was killed looks like one that is cut off and will be back. */
  @Test
  void nothingButCleanEmptiesThePrefixOfARunThatHasNotEnded() throws Exception {
    assertThat(run(dir, "run plan.toml --out ended").status()).isZero();
    assertThat(etcd.ask(ROWS)).doesNotContain("in-use", "pin/");
    try (var next = start(dir, "run plan.toml --set duration=5m --out killed")) {
      awaitLoad(dir.resolve("killed"));
      assertThat(next.process().isAlive()).isTrue();
    }
    await().atMost(PATIENCE).until(() -> processesOf(dir.resolve("killed")).isEmpty());

    try (Ports ports = new Ports()) {
      Files.writeString(
          dir.resolve("fleet.toml"),
          plan + "fleet = {hosts = ['127.0.0.1'], base_port = %d}".formatted(ports.getAsInt()));
      // A fleet's host may use its folder again, and must not take that for a claim.
      for (int attempt = 0; attempt < 2; attempt++) {
        var refused = run(dir, "run fleet.toml --host 127.0.0.1 --out replaced");
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.errors()).contains("another run holds", "ledgerwatch clean");
      }
    }
    assertThat(etcd.ask(ROWS)).contains("account/0000000099", "receipt/");

    assertThat(run(dir, "clean plan.toml").status()).isZero();
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  @Test
  void aPlanIsHeldAgainstTheQuotaThatTheClusterTells() throws Exception {
    var refused = run(dir, "run plan.toml --set duration=10m --out refused");
    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.errors()).contains("quota of 8.0 MiB");
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  @Test
  void loadStopsAndSaysWhyWhenOthersUseUpTheRoom() throws Exception {
    try (var load =
        start(dir, "run plan.toml --set duration=4m --set pass.max_pause=2s --out full")) {
      awaitLoad(dir.resolve("full"));
      fillTo(0.81);
      assertThat(load.status()).isEqualTo(3);
      assertThat(load.output()).contains("of its quota of 8.0 MiB");
    }
    assertThat(run(dir, "clean plan.toml").output()).contains("until etcd is compacted");
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  @Test
  void loadGoesOnOnceTheQuotaIsRaised() throws Exception {
    try (var load = start(dir, "run plan.toml --set duration=4m --out raised")) {
      awaitLoad(dir.resolve("raised"));
      fillTo(0.91);
      await().atMost(PATIENCE).until(() -> load.output().contains("paused"));
      etcd.restart("--quota-backend-bytes=" + 8 * QUOTA);
      long before = committed("raised");
      await().atMost(PATIENCE).until(() -> committed("raised") > before + 100);
      assertThat(load.process().isAlive()).as(load.output()).isTrue();
    }
    await().atMost(PATIENCE).until(() -> processesOf(dir.resolve("raised")).isEmpty());
  }

  @Test
  void aShortPauseCountsOnlyIfTheMemberWasSeenToStop() throws Exception {
    String faults =
        """
        faults = [{at = "0s", action = "pause", target = "member", for = "100ms"},
                  {at = "1s", action = "kill", target = "member", for = "100ms"}]
        """;
    String commands =
        "commands = {pause = 'kill -STOP %1$d', resume = 'kill -CONT %1$d', kill = 'true', restart = 'true'}, kind"
            .formatted(etcd.pid());
    Files.writeString(dir.resolve("plan.toml"), plan.replace("kind", commands) + faults);
    var ended = run(dir, "run plan.toml --set duration=2s --out seen");
    assertThat(ended.status()).as(ended.output()).isEqualTo(3);
    JsonNode report = Json.MAPPER.readTree(dir.resolve("seen/report.json"));
    assertThat(report.get("faults").findValuesAsString("action")).containsExactly("pause");
    assertThat(report.get("reasons").findValuesAsString("code")).containsExactly("fault-failed");
    assertThat(ended.output()).contains("the member went on answering");
  }

  @Test
  void aPauseWhoseCommandActsAndThenFailsIsUndone() throws Exception {
    String commands =
        "commands = {pause = 'kill -STOP %1$d; exit 255', resume = 'kill -CONT %1$d'}, kind"
            .formatted(etcd.pid());
    String faults = "faults = [{at = '0s', action = 'pause', target = 'member', for = '1s'}]";
    Files.writeString(dir.resolve("plan.toml"), plan.replace("kind", commands) + faults);
    var ended = run(dir, "run plan.toml --set duration=2s --out failed");
    assertThat(ended.status()).as(ended.output()).isEqualTo(3);
    assertThat(ended.output()).contains("store.commands.pause ended with status 255");
    assertThat(etcd.ask("endpoint health")).contains("is healthy");
  }

  /** The adapter promises that, so a torn commit is named even on a member that is gone. */
  @Test
  void theHistoryListsAPutThatChangesNothing() throws Exception {
    try (var run =
        start(
            dir,
            "run plan.toml --out run --set duration=1m --set bank={accounts=2000,total=200000} --set load.rate=5")) {
      awaitLoad(dir.resolve("run"));
      JsonNode put =
          Json.MAPPER.readTree(
              etcd.ask("put ledgerwatch/account/0000001999 100 --prev-kv --write-out=json"));
      assertThat(put.at("/prev_kv/value").binaryValue()).asString(UTF_8).isEqualTo("100");
      assertThat(run.status()).isEqualTo(1);
      JsonNode report = Json.MAPPER.readTree(dir.resolve("run/report.json"));
      assertThat(report.at("/violations/0/first_bad_commit").asString())
          .isEqualTo(put.at("/header/revision").asString());
    }
  }

  @Test
  void aDoctorThatIsInterruptedLeavesNothing() throws Exception {
    try (var doctor = start(dir, "doctor plan.toml --retention 600")) {
      await().atMost(PATIENCE).until(() -> doctor.output().contains("fill and scan"));
      doctor.process().destroy();
      assertThat(doctor.status()).isEqualTo(3);
    }
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  @Test
  void oneMemberListedTwiceAndAMemberOfAnotherClusterAreRefused() throws Exception {
    try (OwnEtcd other = new OwnEtcd(Files.createDirectory(dir.resolve("other")), "http")) {
      assertThat(other.ask(ROWS)).isEmpty();
      for (String second :
          new String[] {etcd.address().replace("127.0.0.1", "localhost"), other.address()}) {
        var refused =
            run(
                dir,
                "run plan.toml --out refused --set store.endpoints=['%s','%s']"
                    .formatted(etcd.address(), second));
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.errors()).contains(etcd.address(), second);
      }
    }
    assertThat(etcd.ask(ROWS)).isEmpty();
  }

  private long committed(String run) {
    return Json.MAPPER
        .readTree(dir.resolve(run).resolve("report.json"))
        .at("/transfers/committed")
        .asLong();
  }

  /**
   * The quota also counts free pages, and each of the run's commits frees a copy of the last large
   * values. So the last part is filled with small ones, which take those pages.
   */
  private void fillTo(double share) throws Exception {
    int key = 0;
    for (long used = 0; used < share * QUOTA; used = usedBytes()) {
      etcd.ask("put theirs/" + key++ + " " + "x".repeat(used < 0.7 * QUOTA ? 120_000 : 20_000));
    }
  }

  private long usedBytes() throws Exception {
    return Json.MAPPER
        .readTree(etcd.ask("endpoint status --write-out=json"))
        .at("/0/Status/dbSizeInUse")
        .asLong();
  }
}
