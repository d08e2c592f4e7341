package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFilesTest {
  @TempDir Path dir;
  private final Table table = new Table();
  private final Table loaded = new Table();
  private TableFiles files;

  @BeforeEach
  void writeVersionTwoOfThree() {
    table.fill(1, new KeyRange(0, 40_000), new byte[] {'7'});
    table.put(2, 39_000, TableTest.column("second"), 0);
    table.put(3, 39_001, TableTest.column("third"), 0);
    table.advance(3);
    files = new TableFiles(dir);
    assertThat(write(2)).isTrue();
  }

  @Test
  void aCheckpointHoldsTheRowsOfItsVersion() {
    assertThat(load()).isTrue();

    Longs keys = new Longs(2);
    keys.add(39_000);
    keys.add(39_001);
    assertThat(loaded.applied()).isEqualTo(2);
    assertThat(TableTest.text(loaded.read(2, keys).values(), 0)).isEqualTo("second");
    assertThat(TableTest.text(loaded.read(2, keys).values(), 1)).isEqualTo("7");
    assertThat(loaded.writtenAt(keys, 9).get(0)).isEqualTo(2);
  }

  @Test
  void aTornOrAlteredCheckpointIsNotWhole() throws IOException {
    Path file = dir.resolve("checkpoint");
    byte[] bytes = Files.readAllBytes(file);
    for (int at : new int[] {0, 3, 7, bytes.length / 2, bytes.length - 1}) {
      Files.write(file, Arrays.copyOf(bytes, at));
      assertThat(load()).as("cut at %d", at).isFalse();
      byte[] altered = bytes.clone();
      altered[at] ^= 4;
      Files.write(file, altered);
      assertThat(load()).as("altered at %d", at).isFalse();
    }
  }

  @Test
  void aFailedWriteLeavesTheOlderCheckpoint() throws IOException {
    Files.createDirectories(dir.resolve("checkpoint.draft/in-the-way"));

    assertThat(write(3)).isFalse();
    assertThat(load()).isTrue();
    assertThat(loaded.applied()).isEqualTo(2);
  }

  private boolean write(long version) {
    table.collect(version);
    return files.writeCheckpoint(key -> Image.of(table, key, true, ""));
  }

  private boolean load() {
    return files.readCheckpoint(page -> page.restore(loaded));
  }
}
