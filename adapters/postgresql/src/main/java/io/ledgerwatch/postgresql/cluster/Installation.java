package io.ledgerwatch.postgresql.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.Driver;

/**
 * PostgreSQL's programs on this machine, and the shell that a server's script needs to run them.
 */
record Installation(Path bin) {
  private static final String HOW_TO_INSTALL = "install the package postgresql";

  /** PostgreSQL refuses to run as root, so root runs it as nobody. */
  private static final List<String> AS_NOBODY =
      Confinement.words("--reuid=65534", "--regid=65534", "--clear-groups");

  /** The option {@code binary}, or else the path, or else the newest where Debian puts them. */
  static Installation find(PostgresOptions options) {
    Path postgres;
    try {
      postgres = Path.of(options.all().binary("postgres", HOW_TO_INSTALL));
    } catch (IllegalArgumentException notOnPath) {
      postgres =
          IntStream.iterate(40, major -> major > 0, major -> major - 1)
              .mapToObj(major -> Path.of("/usr/lib/postgresql/" + major + "/bin/postgres"))
              .filter(path -> options.all().text("binary").isEmpty() && Files.isExecutable(path))
              .findFirst()
              .orElseThrow(() -> notOnPath);
    }
    try {
      Path bin = Objects.requireNonNull(postgres.toRealPath().getParent());
      for (String program : List.of("postgres", "initdb", "pg_basebackup", "pg_resetwal", "psql")) {
        if (!Files.isExecutable(bin.resolve(program))) {
          throw new IllegalArgumentException(
              "a throwaway cluster needs " + bin.resolve(program) + ": " + HOW_TO_INSTALL);
        }
      }
      return new Installation(bin);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A further program that the cluster needs. */
  static Path onPath(String program, String howToInstall) {
    return Options.onPath(program)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "cannot find the program " + program + " on the path: " + howToInstall));
  }

  /** Asks a program as the servers' user, who must be able to find it and run it. */
  static Release releaseOf(String program) {
    String said =
        Release.ask(
                Stream.concat(AS_NOBODY.stream(), Stream.of("env", program, "--version"))
                    .toArray(String[]::new))
            .strip();
    return said.lines()
        .filter(line -> line.matches("\\w+ [0-9]\\S+"))
        .flatMap(line -> Release.in(line).stream())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a throwaway server cannot run " + program + ": " + said));
  }

  /** What {@code member.sh} also needs under Patroni. */
  static String patroniEnvironment() {
    return "patroni=" + word(Patroni.program().toString()) + "\n";
  }

  void requireRelease(PostgresOptions options) {
    Runnable check =
        () -> release().require(options.lowestRelease(), bin.resolve("postgres").toString());
    if (options.keepsJournal()) {
      check.run();
    } else {
      JournalVariant.advising(check);
    }
  }

  Release release() {
    String postgres = bin.resolve("postgres").toString();
    return Release.in(Release.ask(postgres, "--version").strip() + ".0")
        .orElseThrow(() -> new IllegalArgumentException(postgres + " does not give its release"));
  }

  void requireReach() {
    Confinement.requireReach(AS_NOBODY, bin.resolve("postgres"));
  }

  /** Lets the server itself say whether it takes these settings. It starts nothing. */
  void requireValid(Map<String, String> settings) {
    List<String> command =
        Stream.concat(
                Stream.of(
                    bin.resolve("postgres").toString(),
                    "-C",
                    "port",
                    "-D",
                    bin.toString(),
                    "--config-file=/dev/null"),
                settings.entrySet().stream().map(each -> "--" + each))
            .toList();
    try {
      Process check = new ProcessBuilder(command).redirectErrorStream(true).start();
      String said = new String(check.getInputStream().readAllBytes(), UTF_8);
      if (check.onExit().join().exitValue() != 0) {
        throw new IllegalArgumentException(
            "store.settings: " + said.replaceAll("(?m)^.*?\\[[0-9]+] \\w+: +", "").strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What {@code member.sh} reads first. */
  String environment(List<String> gateArguments) {
    boolean root = Confinement.applies();
    // A server must not outlive its script, whoever kills that.
    String tied = System.getProperty("os.name").equals("Linux") ? "setpriv --pdeathsig KILL " : "";
    String gate =
        Stream.concat(
                Stream.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx64m",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:-UsePerfData",
                    "-cp",
                    jarOf(SubscriberRelay.class) + File.pathSeparator + jarOf(Driver.class),
                    SubscriberRelay.class.getName()),
                gateArguments.stream())
            .map(Installation::word)
            .collect(Collectors.joining(" "));
    return String.join(
        "\n",
        "unset $(env | sed -n 's/^\\(PG[A-Z_]*\\)=.*/\\1/p')",
        "bin=" + word(bin.toString()),
        "release=" + release().major(),
        "unprivileged() { exec " + String.join(" ", AS_NOBODY) + " " + tied + " \"$@\"; }",
        "own() { " + (root ? "chown -R 65534:65534 \"$1\"" : ":") + "; }",
        // The run's folder may lie under a private one, so nobody gets its two as descriptors.
        root
            ? "exec 7<\"$home\" 8<\"$control\"; here=/proc/self/fd/7 shared=/proc/self/fd/8"
            : "here=$home shared=$control",
        // Java reads the names of files by the locale, which the script sets for the servers.
        "launchers_locale=${LC_ALL-}",
        "gate() { LC_ALL=$launchers_locale; exec " + tied + gate + "; }");
  }

  static String script(String name) {
    try (InputStream script = Installation.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(script).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String jarOf(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String word(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
