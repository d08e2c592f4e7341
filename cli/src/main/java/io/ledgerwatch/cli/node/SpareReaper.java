package io.ledgerwatch.cli.node;

import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets any node start the launcher's reaper again, if both were killed. A paused node or a store's
 * member would not end by itself.
 *
 * @param life the reaper's, unless it was killed as it began
 * @param command starts another
 */
public record SpareReaper(@Nullable Life life, List<String> command) {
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

  private boolean runs() {
    return life != null && life.goesOn();
  }

  private static Path file(RunFolder folder) {
    return folder.state().resolve("reaper");
  }
}
