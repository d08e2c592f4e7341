package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What Java cannot do to a process by itself. Arguments of a script stay text. */
public final class Shell {
  private static final Logger LOG = LoggerFactory.getLogger(Shell.class);
  private static final int QUOTED_BYTES = 2000;

  private Shell() {}

  /**
   * Runs a user's script, and appends its output to one of a run's logs, less the run's secrets.
   *
   * @param cutShort says when it is to be killed before its limit
   * @return how it failed, if it did, with none of its output: that stays in the private log
   */
  public static Optional<String> run(
      String script,
      List<String> arguments,
      Map<String, String> variables,
      Path log,
      Duration limit,
      BooleanSupplier cutShort) {
    return attempt(script, arguments, variables, log, limit, cutShort).map(Failure::text);
  }

  /**
   * How a script failed.
   *
   * @param status with which it ended; 0 if it did not
   */
  public record Failure(String text, int status) {
    /** Whether a program in it was not found, or could not be run. */
    public boolean missing() {
      return status == 126 || status == 127;
    }
  }

  /** The same as {@link #run}, for a caller that may try again. */
  public static Optional<Failure> attempt(
      String script,
      List<String> arguments,
      Map<String, String> variables,
      Path log,
      Duration limit,
      BooleanSupplier cutShort) {
    ProcessBuilder builder = builder(script, arguments).redirectOutput(outputFor(log));
    builder.command().addAll(0, Drain.WRITER);
    builder.environment().putAll(variables);
    try {
      OptionalInt status = statusOf(builder.start(), limit, cutShort);
      Spool.settle(log);
      if (status.orElse(-1) == 0) {
        return Optional.empty();
      }
      return Optional.of(
          new Failure(failureOf(status, limit, cutShort.getAsBoolean()), status.orElse(0)));
    } catch (IOException e) {
      return Optional.of(new Failure("could not be started (" + e.getMessage() + ")", 0));
    }
  }

  /**
   * Runs a user's script for its output, and gives the last whole lines of that, less the run's
   * secrets.
   *
   * @throws IOException that says how it failed, and quotes its last line
   */
  public static List<String> output(
      String script,
      List<String> arguments,
      Map<String, String> variables,
      RunFolder run,
      Duration limit,
      int mostBytes)
      throws IOException {
    Secrets.learn(run);
    Output output = output(script, arguments, variables, limit, mostBytes);
    List<String> lines = output.lines;
    if (output.failure.isPresent()) {
      throw new IOException(
          output.failure.get()
              + (lines.isEmpty() ? "" : " (\"%.200s\")".formatted(lines.get(lines.size() - 1))));
    }
    return lines;
  }

  /**
   * What a script printed, which may hold a secret that it fetched by itself.
   *
   * @param failure says how it failed, if it did, with none of those lines
   */
  public record Output(List<String> lines, Optional<String> failure) {}

  /** Runs a user's script for its last lines, less the secrets that this process knows already. */
  public static Output output(
      String script,
      List<String> arguments,
      Map<String, String> variables,
      Duration limit,
      int mostBytes)
      throws IOException {
    ProcessBuilder builder = builder(script, arguments);
    builder.environment().putAll(variables);
    Process process = builder.start();
    OutputEnd end = new OutputEnd(process.getInputStream(), mostBytes);
    OptionalInt status = statusOf(process, limit, () -> false);
    return new Output(
        end.lines(),
        status.orElse(-1) == 0 ? Optional.empty() : Optional.of(failureOf(status, limit, false)));
  }

  private static String failureOf(OptionalInt status, Duration limit, boolean cutShort) {
    String late = cutShort ? "was cut short" : "did not end within " + limit.toSeconds() + " s";
    return status.isEmpty() ? late : "ended with status " + status.getAsInt();
  }

  /**
   * An undo must run though its log cannot be written. The log is private, since a script may fetch
   * a secret that the run does not know.
   */
  private static ProcessBuilder.Redirect outputFor(Path log) {
    try {
      Spool spool = Spool.of(log);
      Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rw-------"));
      return ProcessBuilder.Redirect.appendTo(spool.drainedLink().toFile());
    } catch (IOException e) {
      LOG.warn("A command's output is not kept, as {} cannot be written", log);
      return ProcessBuilder.Redirect.DISCARD;
    }
  }

  /** Runs a script of our own, and gives its output if it failed. */
  public static Optional<String> failure(String script, List<String> arguments) {
    try {
      Process process = builder(script, arguments).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return process.onExit().join().exitValue() == 0
          ? Optional.empty()
          : Optional.of(output.strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The last few lines of a log that are not blank. */
  public static List<String> lastLines(Path log, int count) {
    List<String> lines = lastLines(log, 0, count * QUOTED_BYTES);
    return lines.subList(Math.max(0, lines.size() - count), lines.size());
  }

  /** Those in its last so many bytes, and after an offset. */
  static List<String> lastLines(Path log, long offset, int bytes) {
    Spool.settle(log);
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(offset, Files.size(log) - bytes));
      String text = new String(in.readNBytes(bytes), StandardCharsets.UTF_8);
      return text.lines().filter(line -> !line.isBlank()).toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Waits for a condition, and says whether it came before the deadline. */
  public static boolean await(BooleanSupplier condition, long deadlineNanos) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(3));
    }
    return true;
  }

  static void signal(String signal, List<ProcessHandle> processes) {
    // A process that has just ended needs no signal.
    var unused =
        failure(
            "kill -s " + signal + " \"$@\"",
            processes.stream().map(process -> Long.toString(process.pid())).toList());
  }

  /** The text of a script that comes with this package. */
  static String script(String name) {
    try (InputStream in = Objects.requireNonNull(Shell.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProcessBuilder builder(String script, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "ledgerwatch"));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true);
  }

  static void kill(ProcessHandle process) {
    List<ProcessHandle> below = process.descendants().toList();
    // Were it to outlive its child, it would go on with its next line.
    process.destroyForcibly();
    below.forEach(ProcessHandle::destroyForcibly);
  }

  private static OptionalInt statusOf(Process process, Duration limit, BooleanSupplier cutShort) {
    await(() -> !process.isAlive() || cutShort.getAsBoolean(), System.nanoTime() + limit.toNanos());
    if (!process.isAlive()) {
      return OptionalInt.of(process.exitValue());
    }
    kill(process.toHandle());
    return OptionalInt.empty();
  }
}
