package io.ledgerwatch.cli.process;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** What Java cannot do to a process by itself. */
public final class Shell {
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private Shell() {}

  /** Runs a script for a minute at most, and says if it succeeded. Arguments stay text. */
  public static boolean run(String script, List<String> arguments, Path log) {
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "ledgerwatch"));
    command.addAll(arguments);
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectInput(new File("/dev/null"))
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .redirectErrorStream(true)
              .start();
      if (await(() -> !process.isAlive(), System.nanoTime() + LIMIT_NANOS)) {
        return process.exitValue() == 0;
      }
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void signal(String signal, List<ProcessHandle> processes) {
    List<String> pids = processes.stream().map(process -> Long.toString(process.pid())).toList();
    run("kill -s " + signal + " \"$@\"", pids, Path.of("/dev/null"));
  }

  /** Waits for a condition, and says whether it came before the deadline. */
  static boolean await(BooleanSupplier condition, long deadlineNanos) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(3));
    }
    return true;
  }
}
