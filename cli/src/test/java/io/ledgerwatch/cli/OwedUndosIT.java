package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The notes by which `clean` finds the faults that a killed run left in force. */
class OwedUndosIT {
  @TempDir Path dir;

  @BeforeEach
  void writePlan() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        bank.accounts = 90
        load = {workers = 4, rate = 100}
        store.commands = {jam = "true", undo-jam = "true"}
        faults = [{at = "1s", action = "jam", target = "follower-1", for = "1s"}]
        """);
  }

  @Test
  void aFaultThatCannotBeNotedUnderHomeIsRefused() throws Exception {
    Path home = Files.createFile(dir.resolve("no-folder"));
    try (Program check = Program.start(dir, "check plan.toml", at(home))) {
      assertThat(check.status()).isEqualTo(2);
      assertThat(check.errors()).contains(home + "/.local/state", "XDG_STATE_HOME");
    }
  }

  @Test
  void aDamagedNoteIsNamed() throws Exception {
    Path notes = Files.createDirectories(dir.resolve(".local/state/ledgerwatch/owing"));
    Path note = Files.writeString(notes.resolve("a.note"), "{\"root\":");
    try (Program clean = Program.start(dir, "clean plan.toml", at(dir))) {
      assertThat(clean.status()).isEqualTo(3);
      assertThat(clean.output()).contains(note + " is damaged");
    }
  }

  /** This process stands in for the launcher of the original. */
  @Test
  void aCopyOfALiveRunsFolderIsNotCleaned() throws Exception {
    RunFolder copy = new RunFolder(dir.resolve("copy"));
    Files.createDirectories(copy.state());
    Files.copy(dir.resolve("plan.toml"), copy.plan());
    Files.writeString(copy.idFile(), "7");
    Life self = Life.current();
    Files.writeString(
        Files.createDirectories(dir.resolve(".local/state/ledgerwatch/owing")).resolve("a.note"),
        """
        {"root": "%s/original", "prefix": "", "endpoints": [], "faults": true, "id": "7",
         "pid": %d, "began": "%d"}"""
            .formatted(dir, self.pid(), self.began()));
    try (Program clean = Program.start(dir, "clean plan.toml --out copy", at(dir))) {
      assertThat(clean.status()).isEqualTo(2);
      assertThat(clean.errors()).contains("a run is under way");
    }
  }

  private static Map<String, String> at(Path home) {
    return Map.of("HOME", home.toString(), "XDG_STATE_HOME", "");
  }
}
