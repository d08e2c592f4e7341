package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real children print the run's secret. */
class SpoolTest {
  private static final String SECRET = "correct-horse";
  private static final String STARS = "*".repeat(SECRET.length());

  @TempDir Path dir;
  private RunFolder folder;
  private Supervisor supervisor;
  private Path log;

  @BeforeEach
  void start() throws IOException {
    folder = new RunFolder(dir);
    supervisor = new Supervisor(folder);
    log = folder.log("log-1");
    Files.writeString(folder.secret(), SECRET);
  }

  @AfterEach
  void stop() throws IOException {
    supervisor.close();
  }

  @Test
  void theFileThatACommandWritesToHasNoName() {
    run("echo \"$1\"; stat -L -c %h /proc/$$/fd/1");
    assertThat(log).hasContent(STARS + "\n0");
    assertThat(folder.logs().toFile().list()).containsExactly("log-1.log");
  }

  @Test
  void aProcessThatACommandLeftIsMaskedDuringTheRunAndGoesOnUnheardAfterIt() throws IOException {
    run(
        """
        cd "$2"
        for step in during after; do
          for i in $(seq 1000); do [ -e $step ] || sleep 0.05; done
          echo "$step $1" && touch $step.said
        done &""");
    Files.createFile(dir.resolve("during"));
    awaitLog("during " + STARS);
    supervisor.close();
    Files.createFile(dir.resolve("after"));
    await().atMost(Program.PATIENCE).until(() -> Files.exists(dir.resolve("after.said")));
    assertThat(log).hasContent("during " + STARS);
  }

  @Test
  void whatALeftProcessWritesAfterTheRunTakesNoRoom() throws IOException {
    run(
        """
        cd "$2"
        for i in $(seq 1000); do [ -e over ] || sleep 0.05; done && {
          echo late
          for i in $(seq 400); do [ -s /proc/self/fd/1 ] && sleep 0.05; done
          stat -L -c %s /proc/self/fd/3 3>&1 >size.new && mv size.new size
        } &""");

    supervisor.close();
    Files.createFile(dir.resolve("over"));

    await().atMost(Program.PATIENCE).until(() -> Files.exists(dir.resolve("size")));
    assertThat(dir.resolve("size")).hasContent("0");
  }

  @Test
  void aCommandThatOpensItsOutputAgainLosesNoEarlierLineAndShowsNoPartOfASecret() {
    run("echo first");
    run("echo \"is $1\" >/dev/stderr");
    assertThat(log).hasContent("first\nis " + STARS);
  }

  @Test
  void aNodeIsMaskedWhileItRunsAlsoIfItWasStartedFromOutside() throws Exception {
    Node node = Topology.of(PlanFile.of("plan", "").plan()).target("log-1").get(0);
    List<String> words = List.of("sh", "-c", "cat \"$0\"; echo; sleep 300", folder.secret() + "");
    NodeProcess process =
        new NodeProcess(folder, node, "", folder.data("log-1"), NodeProcess.Program.always(words));
    supervisor.start(List.of(process));
    awaitLog(STARS);
    List<String> command = process.entry().command();
    Shell.kill(ProcessHandle.of(process.pid()).orElseThrow());
    new ProcessBuilder(command).start();
    awaitLog(STARS + "\n" + STARS);

    Path strangers = Files.writeString(dir.resolve("strangers"), "");
    Path link = Files.createSymbolicLink(dir.resolve("link"), strangers);
    Files.writeString(folder.spool("log-1"), link + "\n");
    assertThat(new ProcessBuilder(command).start().waitFor()).isEqualTo(2);
    assertThat(strangers).isEmptyFile();
  }

  @Test
  void whatHasBeenCopiedTakesNoMoreRoom() throws IOException {
    run("head -c " + Spool.MAX_BYTES + " /dev/zero");
    run("echo \"$1\"");
    assertThat(log).hasSize(Spool.MAX_BYTES + SECRET.length() + 1);
    assertThat(Files.size(Spool.of(log).link())).isEqualTo(SECRET.length() + 1);
  }

  private void run(String script) {
    List<String> arguments = List.of(SECRET, dir.toString());
    assertThat(Shell.run(script, arguments, Map.of(), log, Program.PATIENCE, () -> false))
        .isEmpty();
  }

  private void awaitLog(String text) {
    await().atMost(Program.PATIENCE).untilAsserted(() -> assertThat(log).hasContent(text));
  }
}
