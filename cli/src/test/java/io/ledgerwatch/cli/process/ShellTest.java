package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellTest {
  @Test
  void aCommandRunsThoughItsLogCannotBeOpened(@TempDir Path dir) {
    Path log = new RunFolder(dir.resolve("deleted")).log("member-1");
    Path done = dir.resolve("resumed");
    List<String> arguments = List.of(done.toString());
    assertThat(
            Shell.run(
                "echo hello && touch \"$1\"",
                arguments,
                Map.of(),
                log,
                Duration.ofMinutes(1),
                () -> false))
        .isEmpty();
    assertThat(done).exists();
  }
}
