package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A throwaway cluster lets in the user who owns the run, and refuses a login without its key. */
class ThrowawayAccessIT {
  private static final String NONE = "0000000000000000";
  private static final String SETGID = "0000000000000040";

  @TempDir Path dir;

  @Test
  void postgresql() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    try (Run run = loaded("postgresql.toml")) {
      for (JsonNode node : List.of(run.member(1), run.member(2), run.node("follower-1"))) {
        String url = "postgresql://postgres@" + node.get("address").asString() + "/postgres";
        for (String kind : List.of("", "?replication=database", "?replication=true")) {
          assertThat(stranger("psql", "-Xw", url + kind, "-c", "SHOW port").expect(2))
              .contains("no password supplied");
        }
        Program.start(dir, "psql", "-Xw", url, "-c", "SHOW port").expect(0);
      }
      assertThat(lookUp("postgresql", 0)).contains("(1 row)");
      expectConfined(run, "postgres", NONE);
    }
    assertThat(keys()).doesNotExist();
  }

  @Test
  void etcd() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl", "curl");
    try (Run run = loaded("etcd.toml")) {
      String[] get = {
        "etcdctl", "--command-timeout=1s", "--endpoints=" + run.address(1), "get", "x"
      };
      stranger(get).expect(1);
      Program.start(dir, get).expect(0);
      for (String side : List.of("client", "peer")) {
        expectsCertificate(setting(run, 1, "--listen-" + side + "-urls=https://([0-9.:]+)"));
      }
      assertThat(lookUp("etcd", 0)).contains("ledgerwatch/account/0000000007");
      expectConfined(run, "etcd", NONE);

      // The launcher can do nothing for the new cluster.
      run.signalLauncher("STOP");
      try {
        for (int member = 1; member <= 3; member++) {
          process(run.member(member)).destroyForcibly();
        }
        for (int member = 1; member <= 3; member++) {
          ProcessHandle killed = process(run.member(member));
          await().until(() -> killed.info().command().isEmpty());
          String data = run.member(member).get("data_dir").asString() + "/data";
          Program.start(dir, "rm", "-rf", data).expect(0);
        }
        try (Program first = run.restart(1);
            Program second = run.restart(2);
            Program third = run.restart(3)) {
          String[] put = {"etcdctl", "--endpoints=" + run.address(1), "put", "x", "1"};
          await()
              .atMost(Duration.ofMinutes(1))
              .untilAsserted(() -> Program.start(dir, put).expect(0));
          stranger(put).expect(1);
          assertThat(List.of(first, second, third)).allMatch(Program::alive);
        }
      } finally {
        run.signalLauncher("CONT");
      }
    }
  }

  @Test
  void mongodb() throws Exception {
    Program.assumeInstalled("mongod", "mongosh");
    try (Run run = loaded("mongodb.toml")) {
      String count = "mongosh --quiet " + run.address(1) + "/ledgerwatch --eval";
      String names = " 'db.getCollectionNames()'";
      assertThat(stranger("sh", "-c", count + names).expect(1)).contains("requires authentication");
      assertThat(
              Program.start(
                      dir, "sh", "-c", count + " 'load(process.env.MONGOSH_LOGIN)' --eval" + names)
                  .expect(0))
          .contains("ledgerwatch/rows");
      long version = Long.parseLong(run.report().at("/verified_through/primary").asString());
      assertThat(lookUp("mongodb", version)).contains("account/0000000007");
      expectConfined(run, "mongod", NONE);
    }
  }

  @Test
  void galeraAlsoWhenItsLauncherIsKilledInAStateTransfer() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync", "curl");
    try (Run run = loaded("mariadb.toml")) {
      String port = run.address(1).replaceFirst(".*:", "");
      String[] client = {"mariadb", "-h127.0.0.1", "-P" + port, "ledgerwatch", "-eSELECT 1"};
      assertThat(stranger(client).expect(1)).contains("Access denied");
      Program.start(dir, client).expect(0);
      expectsCertificate(setting(run, 1, "gmcast.listen_addr=tcp://([0-9.:]+)"));
      lookUp("mariadb", 0);
      // Taken for a user's own cluster, it offers no TLS on its SQL port, and is still read.
      StoreSettings own =
          new StoreSettings(
              List.of(run.address(1)),
              "ledgerwatch/",
              false,
              new ClusterKeys(keys()).loginOptions());
      assertThat(new AdapterLoader(List.of()).adapter("mariadb").members(own)).hasSize(1);
      expectConfined(run, "mariadbd", SETGID);

      ProcessHandle launcher = process(run.member(1)).parent().orElseThrow();
      String receiver = setting(run, 3, "--wsrep_sst_receive_address=([0-9.:]+)");
      run.kill(3);
      Files.delete(dir.resolve("run/data/member-3/data/grastate.dat"));
      try (Program joiner = run.restart(3)) {
        ProcessHandle daemon =
            await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(1))
                .until(() -> rsyncDaemon(receiver), Optional::isPresent)
                .orElseThrow();
        // With its donors stopped, the transfer stays under way.
        for (int donor : List.of(1, 2)) {
          for (ProcessHandle each : process(run.member(donor)).descendants().toList()) {
            Program.start(dir, "sh", "-c", "kill -STOP " + each.pid() + " || :").expect(0);
          }
        }
        String module = "rsync://" + receiver + "/rsync_sst/";
        await()
            .untilAsserted(
                () ->
                    assertThat(stranger("env", "RSYNC_PASSWORD=", "rsync", module).expect(5))
                        .contains("auth failed"));
        // The daemon is now no descendant of any node.
        daemon.parent().orElseThrow().destroyForcibly();
        launcher.destroyForcibly();
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> !joiner.alive() && !Files.exists(keys()));
        assertThat(daemon.info().command()).isEmpty();
      }
    }
  }

  private Run loaded(String example) throws IOException {
    Run run = Run.light(dir, example, "duration=5m");
    run.awaitLoad();
    return run;
  }

  private Program stranger(String... command) throws IOException {
    return new Program(dir, Map.of(), List.of(command));
  }

  /** A client that trusts the server, and has no key, is turned away in the handshake. */
  private void expectsCertificate(String address) throws Exception {
    String curl = "! curl -sS -m 5 --tls-max 1.2 --cacert \"$0\" https://" + address;
    assertThat(stranger("sh", "-c", curl, keys() + "/cert.pem").expect(0))
        .containsPattern("alert (bad certificate|handshake failure)");
  }

  private String lookUp(String kind, long version) throws Exception {
    StoreSettings settings = Wiring.read(new RunFolder(dir.resolve("run"))).settings();
    List<String> words =
        new AdapterLoader(List.of())
            .adapter(kind)
            .lookup(settings, "primary", version, 7)
            .orElseThrow();
    assertThat(String.join(" ", words)).doesNotContain(secret());
    return new Program(dir, Map.of(), words).expect(0);
  }

  private void expectConfined(Run run, String program, String capabilities) throws IOException {
    assertThat(Files.getPosixFilePermissions(keys()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    ProcessHandle member = process(run.member(1));
    List<String> servers = new ArrayList<>();
    for (ProcessHandle each : Stream.concat(Stream.of(member), member.descendants()).toList()) {
      assertThat(each.info().commandLine().orElse("")).doesNotContain(secret());
      if (each.info().command().orElse("").endsWith("/" + program)) {
        RunFolder.read(Path.of("/proc/" + each.pid() + "/status")).ifPresent(servers::add);
      }
    }
    assertThat(servers)
        .isNotEmpty()
        .allSatisfy(
            status ->
                assertThat(status).containsPattern("CapPrm:\t(" + NONE + "|" + capabilities + ")"));
  }

  private String secret() throws IOException {
    Path password = keys().resolve("password");
    return Files.exists(password)
        ? Files.readString(password).strip()
        : Files.readAllLines(keys().resolve("key.pem")).get(2);
  }

  private Path keys() {
    return dir.resolve("run/data/login");
  }

  private static Optional<ProcessHandle> rsyncDaemon(String address) {
    String words = "--daemon --no-detach --port " + address.replaceFirst(".*:", "");
    return ProcessHandle.current()
        .descendants()
        .filter(each -> each.info().commandLine().orElse("").contains(words))
        .findFirst();
  }

  private static ProcessHandle process(JsonNode node) {
    return ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
  }

  private static String setting(Run run, int member, String pattern) {
    Matcher found = Pattern.compile(pattern).matcher(run.member(member).get("command").toString());
    assertThat(found.find()).as(pattern).isTrue();
    return found.group(1);
  }
}
