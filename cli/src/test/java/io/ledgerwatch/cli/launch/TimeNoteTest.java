package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.time.RunTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host knew of 20 s of the run at second 100 of its wall clock, and crashed. */
class TimeNoteTest {
  @TempDir Path dir;

  private RunTime time;

  @BeforeEach
  void crash() throws IOException {
    Files.createDirectories(new RunFolder(dir).state());
    launch(90).keep();
    TimeNote note = launch(100);
    assertThat(time.best()).isEqualTo(RunTime.UNKNOWN);
    time.hear(20_000);
    note.keep();
  }

  private TimeNote launch(long second) {
    time = new RunTime(() -> 0);
    return new TimeNote(
        new RunFolder(dir), time, InstantSource.fixed(Instant.ofEpochSecond(second)));
  }

  @Test
  void theTimeInWhichItWasDownCounts() {
    launch(150);
    time.hear(20_000);
    assertThat(time.best()).isEqualTo(70_000);
  }

  @Test
  void aRestartThatSeesNoLoadDoesNotShortenIt() {
    TimeNote note = launch(130);
    time.hear(20_000);
    note.keep();
    launch(150);
    assertThat(time.best()).isEqualTo(70_000);
  }

  @Test
  void aWallClockThatLeaptIsForgottenOnceTheRunIsSeenToGoOn() {
    TimeNote note = launch(4000);
    time.hear(60_000);
    time.confirm();
    note.keep();
    launch(4010);
    assertThat(time.best()).isEqualTo(70_000);
  }
}
