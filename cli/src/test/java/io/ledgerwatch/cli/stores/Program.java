package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.process.ToolLogin;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A process that a test starts, with its output in a file. */
final class Program implements AutoCloseable {
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  private final Process process;
  private final Path output;

  Program(Path dir, Map<String, String> environment, List<String> command) throws IOException {
    output = Files.createTempFile(dir, "output", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().putAll(io.ledgerwatch.cli.Program.ownState(dir));
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** A store's tool is logged in to the throwaway cluster of a {@link Run} in this folder. */
  static Program start(Path dir, String... command) throws IOException {
    String script = ToolLogin.before(new RunFolder(dir.resolve("run")), "exec \"$@\"");
    List<String> words = new ArrayList<>(List.of("/bin/sh", "-c", script, "sh"));
    words.addAll(List.of(command));
    return new Program(dir, Map.of(), words);
  }

  static Program ledgerwatch(Path dir, Map<String, String> environment, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(ROOT.resolve("ledgerwatch").toString()));
    command.addAll(List.of(arguments));
    return new Program(dir, environment, command);
  }

  /** Skips the test where a program is missing, except in CI. */
  static void assumeInstalled(String... programs) {
    for (String program : programs) {
      assumeTrue(
          System.getenv("CI") != null || isInstalled(program), program + " is not installed");
    }
  }

  static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  /** Waits for the end, checks the exit status, and returns the output. */
  String expect(int status) throws IOException, InterruptedException {
    boolean ended = process.waitFor(4, TimeUnit.MINUTES);
    close();
    assertThat(ended).as(output()).isTrue();
    assertThat(process.exitValue()).as(output()).isEqualTo(status);
    return output();
  }

  long pid() {
    return process.pid();
  }

  void interrupt() {
    process.destroy();
  }

  /** Ends it and all that it started, with no chance to tidy up. */
  void kill() {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  boolean alive() {
    return process.isAlive();
  }

  String output() throws IOException {
    return Files.readString(output);
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
