package io.ledgerwatch.cli;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** The command as a user runs it: in a process of its own, with no shared secret set. */
public record Program(Process process, Path stdout, Path stderr) implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Starts it in a folder. The words of the command line are split at spaces. */
  public static Program start(Path dir, String words) throws IOException {
    return start(dir, words, Map.of());
  }

  public static Program start(Path dir, String words, Map<String, String> environment)
      throws IOException {
    List<String> command =
        Jvm.command(Main.class.getName(), List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of(words.split(" ", -1)));
    Path stdout = Files.createTempFile(dir, "out", ".txt");
    Path stderr = Files.createTempFile(dir, "err", ".txt");
    ProcessBuilder builder = new ProcessBuilder(command).directory(dir.toFile());
    builder.environment().remove("LEDGERWATCH_TOKEN");
    builder.environment().putAll(ownState(dir));
    builder.environment().putAll(environment);
    builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile());
    return new Program(builder.start(), stdout, stderr);
  }

  /** Ports are used again, so `clean` would take another test's run for one on its own store. */
  public static Map<String, String> ownState(Path dir) {
    return Map.of("XDG_STATE_HOME", dir.resolve("user-state").toString());
  }

  public static Program run(Path dir, String words) throws IOException, InterruptedException {
    try (Program program = start(dir, words)) {
      program.status();
      return program;
    }
  }

  public static void awaitLoad(Path run) {
    await()
        .atMost(PATIENCE)
        .ignoreException(IOException.class)
        .until(() -> Report.read(run).transfers().committed() > 0);
  }

  /** A node's entry in {@code nodes.json}. */
  public static JsonNode node(Path run, String name) {
    return Json.MAPPER
        .readTree(run.resolve("nodes.json"))
        .valueStream()
        .filter(node -> node.get("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** The live processes that were started for a run. */
  public static List<ProcessHandle> processesOf(Path run) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(run.toString()))
        .toList();
  }

  public int status() throws InterruptedException {
    if (!process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      throw new AssertionError("the command did not end by itself");
    }
    return process.exitValue();
  }

  public String output() throws IOException {
    return Files.readString(stdout);
  }

  public String errors() throws IOException {
    return Files.readString(stderr);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
