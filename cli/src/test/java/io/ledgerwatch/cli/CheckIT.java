package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckIT {
  @Test
  @KnownIssue(
      value = "a plan is validated by asking its adapter",
      failsWith = "/started\\s+not to exist")
  void checkStartsNoAdapter(@TempDir Path dir) throws Exception {
    Path started = dir.resolve("started");
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        store.kind = "remote"
        store.endpoints = ["."]
        store.options.command = "touch '%s'"
        """
            .formatted(started));

    Program.run(dir, "check plan.toml");

    assertThat(started).doesNotExist();
  }
}
