package io.ledgerwatch.cli.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps emptying a {@link Spool} that nobody copies any more, for as long as a process that a
 * command left running can write to it. That file has no name, so nobody else could free its room.
 */
final class Drain {
  /**
   * The words before a command whose output is the spool. The lock lasts until the last process
   * that inherits this output has closed it.
   */
  static final List<String> WRITER =
      List.of("/bin/sh", "-c", "flock -s 1 2>/dev/null; exec \"$@\"", "ledgerwatch");

  /** It waits on a pipe from this process, which closes however that ends. */
  private static final String SCRIPT =
      """
      read -r line
      while flock -w 1 -E 75 1; [ $? = 75 ]; do truncate -s 0 /proc/self/fd/1; done""";

  private final Process shell;

  Drain(Path spool) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "/bin/sh", "-c", SCRIPT, "ledgerwatch-drain")
            .directory(new File("/"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(spool.toFile()))
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().keySet().retainAll(List.of("PATH"));
    shell = builder.start();
  }

  /** Hands the spool over. With no writer left it ends at once, and that is waited for. */
  void begin() throws IOException {
    shell.getOutputStream().close();
    var unused =
        Shell.await(() -> !shell.isAlive(), System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(300));
  }
}
