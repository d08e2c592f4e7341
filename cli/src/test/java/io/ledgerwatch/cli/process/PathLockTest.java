package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PathLockTest {
  /** No process shows the first run, as if that were in another container. */
  @Test
  void noRunTakesThePathOfALiveOneWhoseFolderWasDeleted(@TempDir Path dir) throws IOException {
    assumeTrue(Options.onPath("perl").isPresent(), "perl is not installed");
    RunFolder first = new RunFolder(Files.createDirectories(dir.resolve("runs/first")));

    try (PathLock unused = PathLock.hold(first)) {
      FileUtils.deleteDirectory(dir.resolve("runs").toFile());
      assertThatThrownBy(() -> Occupants.requireNone(first)).hasMessageContaining("still uses");
      Occupants.requireNone(new RunFolder(dir.resolve("runs/second")));
    }
    Occupants.requireNone(first);
  }
}
