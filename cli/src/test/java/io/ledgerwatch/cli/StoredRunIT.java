package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The archive holds a whole run folder of release 0.1.0, with a killed worker and a torn replica,
 * and what that release's own commands printed for it.
 */
class StoredRunIT {
  @TempDir static Path dir;

  @BeforeAll
  static void unpack() throws IOException {
    Path archive = Path.of("src/test/resources/release-0.1.0.zip");
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> files = Files.walk(zip.getPath(""))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, dir.resolve(file.toString()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "status run, 0, status.txt",
    "history run, 0, history.txt",
    "replay run/evidence/violation-1.zip, 1, replay.txt"
  })
  void printsAllThatTheOldReleasePrinted(String command, int status, String printed)
      throws Exception {
    Program program = Program.run(dir, command);
    assertThat(program.status()).as(program.errors()).isEqualTo(status);
    assertThat(program.output().lines())
        .containsSubsequence(Files.readAllLines(dir.resolve(printed)));
  }
}
