package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.node.RunFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a folder has stored of paths and processes may be another run's by now. */
class CopiedFolderTest {
  @TempDir Path dir;

  /** Release 0.6.0 noted where a disk is mounted by an absolute path. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopysDiskGoesBackIntoTheCopy(boolean absolute) throws Exception {
    assumeTrue(System.getenv("CI") != null || Disks.lack().isEmpty(), "needs to mount a disk");
    RunFolder original = new RunFolder(dir.resolve("original"));
    RunFolder copy = new RunFolder(dir.resolve("copy"));
    Path data = original.data("member-1");
    Disks.attach(original, "member-1", data);
    Files.writeString(data.resolve("wal"), "old");
    assertThat(
            Shell.failure(
                "umount \"$1\" && cp -a --sparse=always \"$2\" \"$3\"",
                List.of(data + "", original.root() + "", copy.root() + "")))
        .isEmpty();
    Files.writeString(data.resolve("wal"), "new");
    if (absolute) {
      Files.delete(copy.disks().resolve("member-1"));
      Files.createSymbolicLink(copy.disks().resolve("member-1"), data);
    }

    assertThat(Reaper.reapUnlessInUse(copy)).isTrue();
    assertThat(data.resolve("wal")).hasContent("new");
    assertThat(copy.data("member-1").resolve("wal")).hasContent("old");
  }

  @Test
  void aProcessOfAFolderWhosePathOnlyEndsAlikeIsNotKilled() throws Exception {
    requireSpared("/elsewhere" + dir + "/data", Instant.now().plusSeconds(60));
  }

  @Test
  void aProcessThatBeganAfterItsIdWasStoredIsNotKilled() throws Exception {
    requireSpared(dir + "/logs/member-1.log", Instant.EPOCH);
  }

  private void requireSpared(String word, Instant registeredAt) throws Exception {
    RunFolder folder = new RunFolder(dir);
    Process stranger = new ProcessBuilder("sh", "-c", "read -r line; exit 7", word).start();
    Path file = Files.createDirectories(folder.pids()).resolve("member-1." + stranger.pid());
    Files.setLastModifiedTime(Files.createFile(file), FileTime.from(registeredAt));
    Files.writeString(folder.running(), "1");

    assertThat(Reaper.reapUnlessInUse(folder)).isTrue();
    stranger.getOutputStream().close();
    assertThat(stranger.waitFor()).isEqualTo(7);
  }
}
