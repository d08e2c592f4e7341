package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FactFilesTest {
  private static final FactKeeper.Saved SAVED =
      new FactKeeper.Saved(
          Facts.NONE.with(new Progress(3858, new Tally(1, 2, 3), 7)), LeaderView.NONE, Map.of());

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
      assertThat(files.load().orElse(SAVED)).as("byte %d", i).isEqualTo(SAVED);
    }
  }

  @Test
  void aFileWithNoChecksumOpens() throws IOException {
    Files.write(dir.resolve("facts.json"), Json.MAPPER.writeValueAsBytes(SAVED));
    assertThat(new FactFiles(dir, Runnable::run).load()).contains(SAVED);
  }
}
