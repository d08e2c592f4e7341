package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.OpenEnded;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A run of an example plan, as an outside script sees it. */
final class Run implements AutoCloseable {
  /** Little enough for a machine with two cores. */
  static final String[] LIGHT = {"load.rate=100", "bank.accounts=2000", "harness.worker_nodes=1"};

  private final Path dir;
  private final Path out;
  private final Program launcher;

  Run(Path dir, String example, String... settings) throws IOException {
    this.dir = dir;
    out = dir.resolve("run");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "run",
                Program.ROOT.resolve("examples").resolve(example).toString(),
                "--out",
                out.toString()));
    for (String setting : settings) {
      arguments.addAll(setting.startsWith("--") ? List.of(setting) : List.of("--set", setting));
    }
    launcher = Program.ledgerwatch(dir, Map.of(), arguments.toArray(String[]::new));
  }

  static Run light(Path dir, String example, String... more) throws IOException {
    List<String> settings = new ArrayList<>(List.of(LIGHT));
    settings.addAll(List.of(more));
    return new Run(dir, example, settings.toArray(String[]::new));
  }

  /** A light run whose load lasts until {@link #finish}, or until no pass is possible. */
  static Run openEnded(Path dir, String example, String... more) throws IOException {
    return light(
        dir,
        example,
        Stream.concat(OpenEnded.SETTINGS.stream(), Stream.of(more)).toArray(String[]::new));
  }

  Run finish() throws IOException {
    OpenEnded.finish(out);
    return this;
  }

  Run finishAfter(long transfers) throws IOException {
    OpenEnded.finish(out, transfers);
    return this;
  }

  /** Ends the load once so many transfers have committed, and each such ingredient has worked. */
  Run finishOnceAllHaveWorked(long transfers, Predicate<JsonNode> ingredients) throws IOException {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                report()
                    .at("/coverage/ingredients")
                    .valueStream()
                    .filter(ingredients)
                    .filter(one -> one.get("worked").asLong() == 0)
                    .toList(),
            idle -> !launcher.alive() || (idle.isEmpty() && hasCommitted(transfers)));
    OpenEnded.finish(out, 0);
    return this;
  }

  private boolean hasCommitted(long transfers) {
    return report().at("/transfers/committed").asLong() > transfers;
  }

  void awaitFault() throws IOException {
    awaitLoad();
    await().atMost(Duration.ofMinutes(2)).until(() -> !report().get("faults").isEmpty());
  }

  void awaitLoad() throws IOException {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                !launcher.alive()
                    || (Files.exists(out.resolve("report.json"))
                        && report().at("/transfers/committed").asLong() > 0));
    assertThat(launcher.alive()).as(launcher.output()).isTrue();
  }

  /** An entry of {@code nodes.json}. */
  JsonNode member(int number) {
    return node("member-" + number);
  }

  JsonNode node(String name) {
    return Json.MAPPER
        .readTree(out.resolve("nodes.json"))
        .valueStream()
        .filter(node -> node.get("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  String address(int member) {
    return member(member).get("address").asString();
  }

  /** The throwaway cluster's password, for as long as it runs. */
  String password() throws IOException {
    return Files.readString(out.resolve("data/login/password")).strip();
  }

  /**
   * A connection string for these members of a throwaway MongoDB, which more options may follow.
   */
  String mongoUrl(String addresses) throws IOException {
    return "mongodb://__system:" + password() + "@" + addresses + "/?authSource=local";
  }

  JsonNode expectPass() throws Exception {
    launcher.expect(0);
    return report();
  }

  JsonNode expectInconclusive() throws Exception {
    launcher.expect(3);
    return report();
  }

  void expectPassAfterFaults(int faults) throws Exception {
    launcher.expect(0);
    assertThat(report().get("faults")).hasSize(faults);
    assertThat(report().get("verified_through").propertyNames())
        .containsExactlyInAnyOrder("primary", "replica-1", "replica-2", "follower");
  }

  void expectLostHistory() throws Exception {
    launcher.expect(3);
    assertThat(report().get("violations")).isEmpty();
    assertThat(report().get("reasons").findValuesAsString("code")).contains("history-lost");
  }

  /** The first violation, once its evidence has been replayed. */
  JsonNode expectViolation() throws Exception {
    launcher.expect(1);
    return replayed();
  }

  /** With {@code --keep-store}: the only violation, while the store is still up. */
  JsonNode awaitOnlyViolation() throws Exception {
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> !launcher.alive() || launcher.output().contains("The store stays up"));
    assertThat(launcher.alive()).as(launcher.output()).isTrue();
    assertThat(report().get("verdict").asString()).isEqualTo("fail");
    assertThat(report().get("violations")).as(launcher.output()).hasSize(1);
    return replayed();
  }

  void signalLauncher(String name) throws Exception {
    Program.start(dir, "sh", "-c", "kill -s " + name + " " + launcher.pid()).expect(0);
  }

  /** Kills a member as an outside script would. */
  void kill(int member) {
    end("member-" + member, ProcessHandle::destroyForcibly);
  }

  /** Lets it close its files. */
  void stop(int member) {
    end("member-" + member, ProcessHandle::destroy);
  }

  Program restart(int member) throws IOException {
    return new Program(dir, Map.of(), texts(member(member).get("command")));
  }

  /** Kills any node, and gives the program of its next life once something has been done. */
  Program killAndRestart(String node, Callable<?> meanwhile) throws Exception {
    List<String> command = texts(node(node).get("command"));
    end(node, ProcessHandle::destroyForcibly);
    meanwhile.call();
    return new Program(dir, Map.of(), command);
  }

  private void end(String node, Consumer<ProcessHandle> signal) {
    ProcessHandle process = ProcessHandle.of(node(node).get("pid").asLong()).orElseThrow();
    signal.accept(process);
    process.onExit().join();
  }

  private JsonNode replayed() throws Exception {
    JsonNode violation = report().at("/violations/0");
    Program.ledgerwatch(
            dir, Map.of(), "replay", out.resolve(violation.get("evidence").asString()).toString())
        .expect(1);
    return violation;
  }

  void expectEditNamed(long version, long account, Instant editedAt) throws Exception {
    JsonNode violation = expectViolation();
    assertThat(violation.get("first_bad_commit").asString()).isEqualTo(Long.toString(version));
    assertThat(violation.get("accounts").findValuesAsString("account"))
        .contains(Long.toString(account));
    assertThat(Instant.parse(violation.get("reported_at").asString()))
        .isBefore(editedAt.plusSeconds(30));
  }

  static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }

  @Override
  public void close() {
    launcher.close();
  }

  JsonNode report() {
    return Json.MAPPER.readTree(out.resolve("report.json"));
  }
}
