package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.RunFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaperTest {
  private static final int KILLED = 137;

  @TempDir Path dir;

  private List<String> reaper() {
    List<String> command = Jvm.command(Reaper.class.getName(), List.of());
    command.add(dir.toString());
    return command;
  }

  @Test
  void aSpareReaperEndsEvenTheNodeThatStartedIt() throws Exception {
    Path pids = Files.createDirectories(new RunFolder(dir).pids());
    List<String> node =
        new ArrayList<>(List.of("sh", "-c", ": >\"$0/log-1.$$\"; \"$@\"; exit 0", pids.toString()));
    node.addAll(reaper());

    Process process =
        new ProcessBuilder(node).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    assertThat(process.waitFor()).isEqualTo(KILLED);
    // This waits for the reaper, which must not be at work when the folder is deleted.
    assertThat(Reaper.reapUnlessInUse(new RunFolder(dir))).isTrue();
  }

  @Test
  void aNodeIsEndedThoughItsFolderHasBeenDeleted() throws Exception {
    RunFolder folder = new RunFolder(dir);
    String script = "exec 9>\"$0/member-1.$$\"; echo; exec sleep 60";
    Process node =
        new ProcessBuilder("sh", "-c", script, Files.createDirectories(folder.pids()).toString())
            .start();
    assertThat(node.getInputStream().read()).isEqualTo('\n');
    PathUtils.deleteDirectory(folder.state());

    Reaper.main(new String[] {dir.toString()});
    assertThat(node.waitFor()).isEqualTo(KILLED);
  }

  @Test
  void aLauncherLeavesAloneTheRunThatHasMadeItsFolderAgain() throws Exception {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.pids());
    Reaper old = new Reaper(folder);
    Files.writeString(folder.idFile(), "2");
    Files.writeString(folder.running(), "1");

    old.close();
    assertThat(folder.running()).hasContent("1");
  }
}
