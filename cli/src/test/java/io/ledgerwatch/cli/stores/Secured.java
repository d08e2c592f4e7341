package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What holds for any cluster that a user runs behind TLS, client certificates and a password. */
final class Secured {
  static final String USER = "nightly-tester";
  static final String PASSWORD = "correct-horse-battery";

  private static final Map<String, String> LOGIN =
      Map.of("LEDGERWATCH_STORE_USER", USER, "LEDGERWATCH_STORE_PASSWORD", PASSWORD);

  private final Path dir;
  private final String kind;
  private final String endpoint;

  Secured(Path dir, String kind, String endpoint) throws IOException {
    this.dir = dir;
    this.kind = kind;
    this.endpoint = endpoint;
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "3s"
        bank = { accounts = 100, total = 10000 }
        load = { workers = 2, rate = 50 }
        pass = { min_load = 0.3 }
        [store]
        kind = "%s"
        endpoints = ["%s"]
        [store.options]
        """
                .formatted(kind, endpoint)
            + tlsOptions(dir).entrySet().stream()
                .map(option -> option.getKey() + " = '" + option.getValue() + "'\n")
                .collect(Collectors.joining()));
  }

  /** An authority, and one certificate that serves both the server and its clients. */
  static void makeCertificates(Path dir) throws Exception {
    String request = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 ";
    Program.start(dir, (request + "-subj /CN=authority -keyout ca.key -out ca.pem").split(" ", -1))
        .expect(0);
    Program.start(
            dir,
            (request
                    + "-subj /CN=nobody -keyout key.pem -out cert.pem -CA ca.pem -CAkey ca.key"
                    + " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE")
                .split(" ", -1))
        .expect(0);
  }

  static Map<String, String> tlsOptions(Path dir) {
    return Map.of(
        "ca_file", dir + "/ca.pem", "cert_file", dir + "/cert.pem", "key_file", dir + "/key.pem");
  }

  void examineAndRun() throws Exception {
    Map<String, String> wrong =
        Map.of("LEDGERWATCH_STORE_USER", USER, "LEDGERWATCH_STORE_PASSWORD", PASSWORD + "-stale");
    String shown =
        Program.ledgerwatch(dir, wrong, "run", "plan.toml", "--out", "runs/refused").expect(2);

    Files.writeString(dir.resolve("password"), "\uFEFF" + PASSWORD + "\r\n");
    shown +=
        Program.ledgerwatch(
                dir,
                wrong,
                "doctor",
                "plan.toml",
                "--retention",
                "0",
                "--set",
                "store.options.password_file=" + dir + "/password")
            .expect(0);
    shown +=
        Program.ledgerwatch(
                dir,
                LOGIN,
                "run",
                "plan.toml",
                "--out=runs/passed",
                "--set=store.commands.blurt=echo blurted; cat key.pem cert.pem",
                "--set=faults=[{at = '1s', action = 'blurt', target = 'member-1'}]")
            .expect(0);
    assertThat(dir.resolve("runs/passed/logs/member-1.log")).content().contains("blurted");

    String[] secrets = {
      USER,
      PASSWORD,
      Files.readAllLines(dir.resolve("key.pem")).get(1),
      Files.readAllLines(dir.resolve("cert.pem")).get(1)
    };
    assertThat(shown).doesNotContain(secrets);
    try (Stream<Path> files = Files.walk(dir.resolve("runs"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1)).as(file.toString()).doesNotContain(secrets);
      }
    }
  }

  Program doctor(String plan, String setting) throws IOException {
    return Program.ledgerwatch(dir, LOGIN, "doctor", plan, "--retention", "0", "--set", setting);
  }

  /** What the command prints that a finding about this account would come with. */
  String lookUp(long version, long account) throws Exception {
    Map<String, String> options = new HashMap<>(tlsOptions(dir));
    options.put(
        "password_file",
        Files.writeString(dir.resolve("pass $word"), PASSWORD + "\r\n").toString());
    List<String> words =
        new AdapterLoader(List.of())
            .adapter(kind)
            .lookup(
                new StoreSettings(List.of(endpoint), "ledgerwatch/", false, options),
                "primary",
                version,
                account)
            .orElseThrow();
    assertThat(String.join(" ", words)).doesNotContain(USER, PASSWORD);
    return new Program(dir, Map.of("LEDGERWATCH_STORE_USER", USER), words).expect(0);
  }

  /** With a foreign row under the prefix, beside the rows of the run before. */
  void isRefusedThenCleans(String foreignRow) throws Exception {
    assertThat(
            Program.ledgerwatch(dir, LOGIN, "run", "plan.toml", "--out", "runs/foreign").expect(2))
        .contains("did not write", foreignRow);
    Program.ledgerwatch(dir, LOGIN, "clean", "plan.toml").expect(0);
  }
}
