package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Lets any node start the launcher's reaper again, if both were killed. A paused node or a store's
 * member would not end by itself.
 *
 * @param pid the reaper's
 * @param command starts another
 */
public record SpareReaper(long pid, List<String> command) {
  /** Among the first words of the reaper's command line. */
  public static final String NAME = "ledgerwatch-reaper";

  public void write(RunFolder folder) throws IOException {
    RunFolder.replace(file(folder), Json.MAPPER.writeValueAsString(this));
  }

  /** For when the launcher is gone. Of all the nodes that call it, one starts the reaper. */
  static void startIfNeeded(RunFolder folder) throws IOException {
    Optional<SpareReaper> reaper =
        RunFolder.read(file(folder)).map(json -> Json.MAPPER.readValue(json, SpareReaper.class));
    if (reaper.isPresent()
        && !reaper.get().runs()
        && Files.exists(folder.running())
        && Files.deleteIfExists(file(folder))) {
      new ProcessBuilder(reaper.get().command).inheritIO().start();
    }
  }

  /** A zombie counts as alive, and another process may have its id by now. */
  private boolean runs() {
    return ProcessHandle.of(pid).flatMap(one -> one.info().commandLine()).orElse("").contains(NAME);
  }

  private static Path file(RunFolder folder) {
    return folder.state().resolve("reaper");
  }
}
