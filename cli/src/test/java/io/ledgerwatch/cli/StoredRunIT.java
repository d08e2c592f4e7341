package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.report.Report;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The archives hold run folders of earlier releases, and what each release's own commands printed
 * for them. In every run a worker was killed, and in all but "passed" a replica was torn.
 */
class StoredRunIT {
  @TempDir static Path dir;

  @BeforeAll
  static void unpack() throws IOException {
    unpack("0.1.0", dir);
    unpack("0.2.0", Files.createDirectory(dir.resolve("0.2.0")));
    // That archive was made without its pages, and a summary names only a page that is there.
    Files.createFile(dir.resolve("0.2.0/passed/report.html"));
    Files.createFile(dir.resolve("0.2.0/failed/report.html"));
    unpack("0.2.0-later", Files.createDirectory(dir.resolve("0.2.0-later")));
    unpack("0.3.0", Files.createDirectory(dir.resolve("0.3.0")));
    unpack("0.4.0", Files.createDirectory(dir.resolve("0.4.0")));
    unpack("0.5.0", Files.createDirectory(dir.resolve("0.5.0")));
  }

  private static void unpack(String release, Path into) throws IOException {
    Path archive = Path.of("src/test/resources/release-" + release + ".zip");
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> files = Files.walk(zip.getPath(""))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, into.resolve(file.toString()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "., status run, 0, status.txt",
    "., history run, 0, history.txt",
    "., replay run/evidence/violation-1.zip, 1, replay.txt",
    "0.2.0, status passed, 0, passed.txt",
    "0.2.0, status failed, 0, failed.txt",
    "0.2.0, history failed, 0, history.txt",
    "0.2.0, replay failed/evidence/violation-1.zip, 1, replay.txt",
    "0.2.0-later, status passed, 0, passed.txt",
    "0.2.0-later, status failed, 0, failed.txt",
    "0.2.0-later, history failed, 0, history.txt",
    "0.2.0-later, replay failed/evidence/violation-1.zip, 1, replay.txt",
    "0.3.0, status passed, 0, passed.txt",
    "0.3.0, status failed, 0, failed.txt",
    "0.3.0, history failed, 0, history.txt",
    "0.3.0, replay failed/evidence/violation-1.zip, 1, replay.txt",
    "0.4.0, status passed, 0, passed.txt",
    "0.4.0, status failed, 0, failed.txt",
    "0.4.0, history failed, 0, history.txt",
    "0.4.0, replay failed/evidence/violation-1.zip, 1, replay.txt",
    "0.5.0, status passed, 0, passed.txt",
    "0.5.0, status failed, 0, failed.txt",
    "0.5.0, history failed, 0, history.txt",
    "0.5.0, replay failed/evidence/violation-1.zip, 1, replay.txt"
  })
  void printsAllThatTheOldReleasePrinted(String folder, String command, int status, String printed)
      throws Exception {
    Program program = Program.run(dir.resolve(folder), command);
    assertThat(program.status()).as(program.errors()).isEqualTo(status);
    // That figure always was an upper bound, and is now called one.
    String before =
        Files.readString(dir.resolve(folder).resolve(printed))
            .replaceAll("went unread was (?=\\d)", "went unread was at most ");
    assertThat(program.output().lines()).containsSubsequence(before.lines().toList());
  }

  @ParameterizedTest
  @CsvSource({
    "0.2.0, passed, 0",
    "0.2.0, failed, 1",
    "0.2.0-later, passed, 0",
    "0.2.0-later, failed, 1",
    "0.3.0, passed, 0",
    "0.3.0, failed, 1",
    "0.4.0, passed, 0",
    "0.4.0, failed, 1",
    "0.5.0, passed, 0",
    "0.5.0, failed, 1"
  })
  void collectsTheSameVerdictFromTheNodesOwnFiles(String release, String run, int status)
      throws Exception {
    Path old = dir.resolve(release);
    Program program = Program.run(old, "collect %s --out %s-again".formatted(run, run));

    assertThat(program.status()).as(program.output() + program.errors()).isEqualTo(status);
    Report before = Report.read(old.resolve(run));
    Report again = Report.read(old.resolve(run + "-again"));
    assertThat(again.reasons()).isEqualTo(before.reasons());
    assertThat(again.verifiedThrough()).isEqualTo(before.verifiedThrough());
    assertThat(again.notChecked()).isEqualTo(before.notChecked());
    assertThat(again.transfers().verified()).isEqualTo(before.transfers().verified());
  }

  @Test
  void aSummaryNamesNoPageThatIsGone() throws Exception {
    Path bare = Files.createDirectory(dir.resolve("bare"));
    Files.copy(dir.resolve("0.3.0/passed/report.json"), bare.resolve("report.json"));

    assertThat(Program.run(dir, "status bare").output())
        .contains("PASS")
        .doesNotContain("report.html");
  }

  @Test
  void aShrinkWhoseFailureDoesNotComeAgainEndsAtItsTime() throws Exception {
    Path mended = Files.createDirectory(dir.resolve("mended"));
    unpack("0.4.0", mended);
    Files.writeString(
        mended.resolve("failed/state/plan.toml"),
        "duration = '1s'\nbank = {accounts = 90, total = 900}\nload = {workers = 2, rate = 10}");

    Program shrink = Program.run(mended, "shrink failed --time 1s --jobs 1 --out small");
    assertThat(shrink.status()).as(shrink.errors()).isEqualTo(3);
    assertThat(shrink.output()).contains("no try gave missing-leg within 1s");
  }

  @Test
  void collectsARunWhoseJarsAreNotHere() throws Exception {
    Path fetched = Files.createDirectory(dir.resolve("fetched"));
    unpack("0.2.0", fetched);
    Path plan = fetched.resolve("failed/state/plan.toml");
    Files.writeString(plan, "store.jars = ['elsewhere.jar']\n" + Files.readString(plan));

    Program program = Program.run(fetched, "collect failed --out again");
    assertThat(program.status()).as(program.errors()).isEqualTo(1);
  }
}
