package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every planted secret has the same word in it, which nothing that a run leaves may have. */
class SecretsIT {
  private static final String WORD = "s3cr3t";
  private static final String PASSWORD = WORD + "-of-the-store";
  private static final String PLAN =
      """
      duration = "5s"
      bank = { accounts = 100, total = 10000 }
      load = { workers = 2, rate = 50 }
      harness.worker_nodes = 1
      store.kind = "etcd"
      store.endpoints = ["%s"]
      """;

  /** A secret that only a command knows, so that it cannot be masked. */
  private static final String FETCHED = "fetched-42";

  /** It shows every secret, and ends with its own. */
  private static final String BLURT =
      """
      env | grep 's3c[r]3t'; cat password token; echo
      printf '%190s%s\\n' blurted "$LEDGERWATCH_STORE_PASSWORD"
      echo fetched-$((6 * 7))
      exit 1""";

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("etcd", "etcdctl");
  }

  @Test
  void noneIsInAnyFileOutputOrCommandLine() throws Exception {
    Map<String, String> planted =
        Map.of(
            "LEDGERWATCH_STORE_USER",
            "root",
            "LEDGERWATCH_STORE_PASSWORD",
            WORD + "-stale",
            "LEDGERWATCH_FOLLOWER_MIRROR_PASSWORD",
            WORD + "-of-a-follower",
            "LEDGERWATCH_TOKEN",
            WORD + "-of-the-fleet",
            "ETCDCTL_USER",
            "root:" + PASSWORD,
            "MYSQL_PWD",
            WORD + "<\"&\\",
            "VAULT_TOKEN",
            WORD + "-1\n" + WORD + "-2",
            "JDBC_URL",
            "jdbc:postgresql://db/x?password=" + WORD + "-in-a-query&user=me",
            "DATABASE_URL",
            "postgresql://me:" + WORD + "-in-a-url@db/x");
    Files.writeString(dir.resolve("password"), "\uFEFF" + PASSWORD + "\r\n");
    Files.writeString(dir.resolve("token"), WORD + "-expired");
    try (OwnEtcd store = secured()) {
      Files.writeString(
          dir.resolve("plan.toml"),
          PLAN.formatted(store.address())
              + """
              hooks.on_violation = '''
              until grep -q later run/logs/member-1.log; do sleep 0.1; done
              %1$s'''
              store.commands.blurt = '''
              etcdctl --endpoints "$1" put ledgerwatch/account/0000000007 99999
              (sleep 1; echo "later $VAULT_TOKEN") &
              %1$s'''
              faults = [{at = "1s", action = "blurt", target = "member-1"}]
              """
                  .formatted(BLURT));
      String shown = ledgerwatch(planted, "run plan.toml --out refused").expect(2);
      shown += ledgerwatch(planted, "doctor plan.toml --retention 0").expect(2);
      shown += ledgerwatch(planted, "check plan.toml --effective").expect(0);
      String typed = "check plan.toml --effective --set store.options.wsrep_sst_auth=me:" + WORD;
      shown += ledgerwatch(planted, typed).expect(2);

      String hook = "campaign plan.toml --set hooks.on_violation=login:" + PASSWORD;
      shown += ledgerwatch(planted, hook).expect(2);
      Set<String> commandLines = new HashSet<>();
      String files =
          " --set store.options.password_file=%s/password --set store.options.token_file=%1$s/token"
              .formatted(dir);
      String run = "run plan.toml --out run" + files;
      try (Program launcher = ledgerwatch(planted, run)) {
        await()
            .atMost(Duration.ofMinutes(3))
            .until(
                () -> {
                  ProcessHandle.current()
                      .descendants()
                      .flatMap(process -> process.info().commandLine().stream())
                      .forEach(commandLines::add);
                  return !launcher.alive();
                });
        shown += launcher.expect(1);
      }

      Files.writeString(
          dir.resolve("unready.toml"),
          PLAN.formatted(store.address())
              + "pass.max_pause = '2s'\nstore.commands = {pause = ':', resume = ':', ready = '''%s'''}"
                  .formatted(BLURT));
      shown +=
          ledgerwatch(planted, "campaign unready.toml --seeds 1 --out night" + files).expect(3);

      assertThat(shown).contains("member-1.log").doesNotContain(WORD, FETCHED);
      assertThat(commandLines)
          .anyMatch(line -> line.contains("auditor"))
          .noneMatch(line -> line.contains(WORD));
      assertThat(dir.resolve("run/logs/on_violation.log")).content().contains("VAULT_TOKEN=***");
      assertThat(dir.resolve("run/logs/member-1.log"))
          .content()
          .contains("later ***", "blurted***", FETCHED);
      assertThat(dir.resolve("run/evidence/violation-1.zip")).exists();
      expectNoneIn(dir.resolve("run"), WORD);
      assertThat(dir.resolve("night/seed-1/logs/ready.log")).content().contains("blurted***");
      expectNoneIn(dir.resolve("night"), WORD);
    }
  }

  @Test
  void norIsAClientsKeyOrAPasswordOfJavas() throws Exception {
    Secured.makeCertificates(dir);
    try (OwnEtcd store = new OwnEtcd(dir, "https", "--cert-file=cert.pem", "--key-file=key.pem")) {
      String tls =
          "store.options = {ca_file = '%1$s/ca.pem', cert_file = '%1$s/cert.pem', key_file = '%1$s/key.pem'}\n";

      runAndPrint(PLAN.formatted(store.address()) + tls.formatted(dir), "key.pem cert.pem");
      assertThat(dir.resolve("run/logs/member-1-fetched.log")).content().contains("CLIENT_SECRET=");
    }
  }

  @Test
  void norIsAThrowawayClustersKey() throws Exception {
    runAndPrint(PLAN.replaceFirst("store.endpoints.*\n", ""), "run/data/login/key.pem");
    assertThat(dir.resolve("run/logs/member-1-commands.log"))
        .content()
        .contains("CLIENT_SECRET=***");
  }

  /** A fault's command, and the one whose output is for the report, print every secret. */
  private void runAndPrint(String plan, String files) throws Exception {
    String print =
        "env | grep 's3c[r]3t'; for f in %s run/state/secret; do cat $f; echo; done | tee -a printed"
            .formatted(files);
    Files.writeString(
        dir.resolve("plan.toml"),
        plan
            + """
            pass.min_load = 0.01
            store.commands = {blurt = \"""%s\""", logs = \"""%1$s\"""}
            faults = [{at = "1s", action = "blurt", target = "member-1"}]
            """
                .formatted(print));
    Map<String, String> planted =
        Map.of(
            "PAGER_API_KEY", WORD + "-of-a-pager",
            "CLIENT_SECRET", WORD + "-of-a-client",
            "JAVA_TOOL_OPTIONS", "-Dhttp.proxyPassword=" + WORD + "-of-a-proxy");

    String shown = ledgerwatch(planted, "run plan.toml --out run").expect(0);

    String[] secrets =
        Stream.concat(Stream.of(WORD), Files.readAllLines(dir.resolve("printed")).stream())
            .filter(line -> line.equals(WORD) || line.matches("[^-].{19,}"))
            .toArray(String[]::new);
    assertThat(secrets).hasSizeGreaterThan(3);
    // The JVM itself prints that variable, before any of the launcher's code runs.
    assertThat(shown.replaceFirst("Picked up JAVA_TOOL_OPTIONS.*", "")).doesNotContain(secrets);
    Files.deleteIfExists(dir.resolve("run/state/secret"));
    expectNoneIn(dir.resolve("run"), secrets);
  }

  /**
   * The follower is the store's own server, which would accept the store's login, so its refusal
   * shows that it was not sent that.
   */
  @Test
  void aFollowerIsSentItsOwnLoginAndNeverTheStores() throws Exception {
    try (OwnEtcd store = secured()) {
      Files.writeString(
          dir.resolve("plan.toml"),
          PLAN.formatted(store.address())
              + "followers = [{name = 'my-mirror', kind = 'etcd', endpoints = ['%s']}]"
                  .formatted(store.address()));
      Map<String, String> logins =
          new HashMap<>(
              Map.of("LEDGERWATCH_STORE_USER", "root", "LEDGERWATCH_STORE_PASSWORD", PASSWORD));
      assertThat(ledgerwatch(logins, "run plan.toml --out run").expect(2))
          .contains("my-mirror", "user name is empty", "LEDGERWATCH_FOLLOWER_MY_MIRROR_PASSWORD");

      logins.put("LEDGERWATCH_FOLLOWER_MY_MIRROR_USER", "root");
      logins.put("LEDGERWATCH_FOLLOWER_MY_MIRROR_PASSWORD", PASSWORD);
      // Only once it is logged in can Ledgerwatch tell who it is.
      assertThat(ledgerwatch(logins, "run plan.toml --out run").expect(2))
          .contains("is the store itself");
    }
  }

  private OwnEtcd secured() throws Exception {
    OwnEtcd etcd = new OwnEtcd(dir, "http");
    for (String step : List.of("user add root:" + PASSWORD, "auth enable")) {
      etcd.ask(step);
    }
    return etcd;
  }

  private Program ledgerwatch(Map<String, String> variables, String words) throws IOException {
    return Program.ledgerwatch(dir, variables, words.split(" ", -1));
  }

  private static void expectNoneIn(Path folder, String... secrets) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1)).as(file.toString()).doesNotContain(secrets);
        if (Files.readString(file, ISO_8859_1).contains(FETCHED)) {
          assertThat(file.getFileSystem())
              .as("%s is packed", file)
              .isSameAs(FileSystems.getDefault());
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .as(file.toString())
              .isEqualTo("rw-------");
        }
        if (file.toString().endsWith(".zip")) {
          try (FileSystem zip = FileSystems.newFileSystem(file)) {
            expectNoneIn(zip.getPath("/"), secrets);
          }
        }
      }
    }
  }
}
