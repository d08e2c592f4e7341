package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static Map<String, String> at(Path home) {
    return Map.of("HOME", home.toString(), "XDG_STATE_HOME", "");
  }
}
