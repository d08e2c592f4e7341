package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PathLockTest {
  /** As in a bare container, it has no other programs, and its words do not show it as a run. */
  static final class FirstRun {
    private FirstRun() {}

    public static void main(String[] folder) throws IOException {
      try (PathLock unused = PathLock.hold(new RunFolder(Path.of(folder[0])))) {
        System.out.println("holding");
        System.in.readAllBytes();
      }
    }
  }

  @Test
  void noRunTakesThePathOfALiveOneWhoseFolderWasDeleted(@TempDir Path dir) throws Exception {
    RunFolder folder = new RunFolder(Files.createDirectories(dir.resolve("runs/first")));
    ProcessBuilder builder = new ProcessBuilder(Jvm.command(FirstRun.class.getName(), List.of()));
    builder.command().add(folder.root().toString());
    builder.environment().put("PATH", dir.toString());
    Process first = builder.start();
    try {
      assertThat(first.inputReader().readLine()).isEqualTo("holding");
      FileUtils.deleteDirectory(dir.resolve("runs").toFile());

      assertThatThrownBy(() -> Occupants.requireNone(folder)).hasMessageContaining("still uses");
      Occupants.requireNone(new RunFolder(dir.resolve("runs/second")));
    } finally {
      first.destroyForcibly().waitFor();
    }
    Occupants.requireNone(folder);
  }
}
