package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FactFilesTest {
  private static final Saved SAVED =
      new Saved(
          new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true),
          Facts.of(
              new Progress(
                  new Heartbeat(9, 8, 7),
                  3858,
                  Map.of("primary", 3858L),
                  new Tally(1, 2, 3),
                  Join.State.opening(7))),
          LeaderView.NONE,
          Instant.EPOCH);

  @TempDir Path dir;

  @Test
  void noFlippedBitIsBelieved() throws IOException {
    FactFiles files = new FactFiles(dir, Runnable::run);
    files.save(SAVED).join();
    assertThat(files.load()).contains(SAVED);
    byte[] bytes = Files.readAllBytes(dir.resolve("facts.json"));
    for (int i = 0; i < bytes.length; i++) {
      byte[] damaged = bytes.clone();
      damaged[i] ^= 4;
      Files.write(dir.resolve("facts.json"), damaged);
      assertThat(files.load()).as("byte %d", i).isEmpty();
    }
  }

  @Test
  void aSaveThatFailsSaysSo() throws IOException {
    Path file = Files.createFile(dir.resolve("no-folder"));
    assertThat(new FactFiles(file, Runnable::run).save(SAVED).join()).isFalse();
  }
}
