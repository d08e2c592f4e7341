package io.ledgerwatch.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttemptsTest {
  private static final Duration LONGEST = Duration.ofMinutes(10);

  private RunFolder folder;

  @BeforeEach
  void makeTheFolder(@TempDir Path dir) throws IOException {
    folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
  }

  @Test
  void aRunThatStandsStillAgainEndsTheFolder() throws IOException {
    giveUp(50, 60, true);
    assertThat(folder.ended()).doesNotExist();

    giveUp(50, 1, true);
    assertThat(folder.ended()).exists();
  }

  @Test
  void aHostMayComeBackAsOftenAsTheRunHasMovedOn() throws IOException {
    for (int verified = 1; verified <= 5; verified++) {
      giveUp(verified, 60, true);
      giveUp(verified, 9, false);
    }

    assertThat(folder.ended()).doesNotExist();
  }

  @Test
  void aHostThatIsCutOffLooksForItsRunForAsLongAsThatCanLast() throws IOException {
    giveUp(50, 60, true);
    for (int start = 0; start < 5; start++) {
      giveUp(50, 2, false);
    }
    assertThat(folder.ended()).doesNotExist();

    giveUp(50, 2, false);
    assertThat(folder.ended()).exists();
  }

  private void giveUp(long verified, int minutes, boolean entered) throws IOException {
    Attempts.note(folder, new Attempts(verified, minutes * 60_000L), entered, LONGEST);
  }
}
