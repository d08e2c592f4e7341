package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.process.OwingRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotedFaultsTest {
  private final List<String> said = new ArrayList<>();

  @Test
  void aMemberIsResumedBeforeItIsRestartedAndNothingIsUndoneTwice(@TempDir Path dir)
      throws IOException {
    String plan =
        """
        store.kind = "etcd"
        store.endpoints = ["a:1"]
        store.commands = {restart = 'echo restart $1 >>$LOG', resume = 'echo resume >>$LOG', heal = 'false'}
        """;
    Path log = dir.resolve("log");
    OwingRuns.Note note = OwingRuns.of(new RunFolder(dir), PlanFile.of("plan", plan).plan());
    for (String command : List.of("restart", "heal", "resume", "resume")) {
      note.owe(new OwingRuns.Undo("member-1", command, List.of("a:1"), Map.of("LOG", log + "")));
    }
    assertThat(Files.getPosixFilePermissions(note.standIn().root().getParent()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    note.paid("member-1", "heal");
    OwingRuns.Note left = note.reread().orElseThrow();
    assertThat(NotedFaults.end(left, Map.of(), said::add)).isTrue();
    assertThat(NotedFaults.end(left, Map.of(), said::add)).isTrue();
    assertThat(log).hasContent("resume\nrestart a:1");
    assertThat(said).singleElement().asString().startsWith("Ended the faults");
    assertThat(note.reread()).isEmpty();
  }

  @Test
  void anUndoIsGivenNoProcessOrFolderThatIsAnothersByNow(@TempDir Path dir) throws IOException {
    String plan =
        "store = {kind = 'etcd', endpoints = ['a:1'], commands.heal = 'echo $LEDGERWATCH_PID $LEDGERWATCH_DATA >$LOG'}";
    RunFolder folder = new RunFolder(dir.resolve("run"));
    Path log = dir.resolve("log");
    String pid = Long.toString(ProcessHandle.current().pid());
    OwingRuns.Note note = OwingRuns.of(folder, PlanFile.of("plan", plan).plan());
    note.owe(
        new OwingRuns.Undo(
            "log-1",
            "heal",
            List.of(),
            Map.of(
                "LOG",
                log + "",
                "LEDGERWATCH_PID",
                pid,
                "LEDGERWATCH_DATA",
                folder.data("log-1") + "")));
    Files.createDirectories(folder.state());
    Files.writeString(folder.plan(), plan);
    Files.writeString(folder.idFile(), "another run");

    assertThat(NotedFaults.end(note.reread().orElseThrow(), Map.of(), said::add)).isTrue();
    assertThat(log)
        .content()
        .doesNotStartWith(pid + " ")
        .doesNotContain(folder.root() + "/")
        .contains("log-1");
  }

  @Test
  void anEarlierReleasesNoteCanOnlyWarn() throws IOException {
    String json =
        """
        {"root": "/no/such/run", "prefix": "ledgerwatch", "endpoints": ["a:1"], "faults": true,
         "pid": 1, "began": "2026-01-01T00:00:00Z"}""";
    OwingRuns.Note note = OwingRuns.Note.parse(json);
    assertThat(note.launcherLives()).isFalse();
    assertThat(NotedFaults.end(note, Map.of(), said::add)).isFalse();
    assertThat(said).singleElement().asString().contains("may have left a fault in force");
  }
}
