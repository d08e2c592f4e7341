package io.ledgerwatch.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * A node's port, on which its launcher's {@link Lobby} answers while Java starts the node. A file
 * exists while the launcher has the port, and the node asks by writing to it.
 */
public record LentPort(RunFolder folder, String node) {
  /** After so long a node tries the port, though its launcher has not given it back. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The launcher says this before it starts the node. */
  public void keep() throws IOException {
    Files.writeString(file(), "");
  }

  public boolean isWanted() {
    return file().toFile().length() > 0;
  }

  /** The launcher says this once it has stopped listening. */
  public void giveBack() throws IOException {
    Files.deleteIfExists(file());
  }

  /** Waits until the node can listen. That is at once, unless its launcher has kept the port. */
  void take() throws IOException, InterruptedException {
    try {
      Files.writeString(file(), "wanted", StandardOpenOption.APPEND);
    } catch (NoSuchFileException notKept) {
      return;
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (Files.exists(file()) && System.nanoTime() - deadline < 0) {
      Thread.sleep(5);
    }
  }

  private Path file() {
    return folder.state().resolve("lent-port." + node);
  }
}
