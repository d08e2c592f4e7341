package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.OpenEnded;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Someone who points Ledgerwatch at a cluster that others use, with the documented privileges. */
final class Visitor {
  static final String USER = "tester";

  /** What the manual says that a run leaves to others. */
  static final int SPARE = 5;

  private final Path dir;
  private int runs;

  Visitor(Path dir, String kind, List<String> endpoints, String password) throws IOException {
    this.dir = dir;
    Files.writeString(dir.resolve("user"), USER);
    cleanAs(USER);
    Files.writeString(dir.resolve("password"), password);
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "3s"
        bank = { accounts = 500, total = 500_000 }
        load = { workers = 8, rate = 100 }
        pass = { min_load = 0.1 }
        harness = { worker_nodes = 1 }
        [store]
        kind = "%s"
        endpoints = [%s]
        options = { %s }
        """
            .formatted(
                kind,
                endpoints.stream().map(each -> "'" + each + "'").collect(Collectors.joining(",")),
                login()));
  }

  /** Names the user for {@code doctor} and {@code clean}, who has the same password. */
  void cleanAs(String user) throws IOException {
    Files.writeString(dir.resolve("cleaner"), user);
  }

  String login() {
    return "user_file = '%1$s/user', password_file = '%1$s/password'".formatted(dir);
  }

  String doctor(int status, String... settings) throws Exception {
    return start(List.of("doctor", "--retention", "0"), settings).expect(status);
  }

  Program run(String... settings) throws IOException {
    return start(List.of("run", "--out", "run-" + ++runs), settings);
  }

  /** Starts a run that lasts until {@link #finish}, and returns once it has committed transfers. */
  Program loadedRun(String... settings) throws IOException {
    Program run =
        run(Stream.concat(OpenEnded.SETTINGS.stream(), Stream.of(settings)).toArray(String[]::new));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> !run.alive() || report().at("/transfers/committed").asLong() > 0);
    assertThat(run.alive()).as(run.output()).isTrue();
    return run;
  }

  void finish() throws IOException {
    OpenEnded.finish(dir.resolve("run-" + runs));
  }

  /** Of the last run. */
  JsonNode report() {
    return Json.MAPPER.readTree(dir.resolve("run-" + runs + "/report.json"));
  }

  /** Interrupts one run, kills the next with all of its nodes, and cleans up. */
  void interruptKillAndClean() throws Exception {
    try (Program interrupted = loadedRun()) {
      interrupted.interrupt();
      interrupted.expect(3);
    }
    try (Program killed = loadedRun()) {
      killed.kill();
    }
    assertThat(run().expect(2)).contains("another run holds");
    clean();
  }

  String clean(String... settings) throws Exception {
    return start(List.of("clean"), settings).expect(0);
  }

  /** What both {@code doctor} and {@code run} say as they refuse the plan. */
  List<String> refusals(String... settings) throws Exception {
    try (Program run = run(settings)) {
      return List.of(doctor(2, settings), run.expect(2));
    }
  }

  /** The figure in a refusal for too few connections. */
  static int connectionsNeeded(String refusal) {
    Matcher figure = Pattern.compile("needs (\\d+) free connections").matcher(refusal);
    assertThat(figure.find()).as(refusal).isTrue();
    return Integer.parseInt(figure.group(1));
  }

  private Program start(List<String> command, String... settings) throws IOException {
    List<String> words = new ArrayList<>(command);
    words.add("plan.toml");
    if (!command.get(0).equals("run")) {
      words.addAll(List.of("--set", "store.options.user_file=" + dir.resolve("cleaner")));
    }
    for (String setting : settings) {
      words.addAll(List.of("--set", setting));
    }
    return Program.ledgerwatch(dir, Map.of(), words.toArray(String[]::new));
  }
}
