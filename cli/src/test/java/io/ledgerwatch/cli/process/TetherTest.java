package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Confinement;
import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TetherTest {
  @Test
  void aMemberOutlivesTheThreadThatStartedItButNotALauncherThatHasNoReaper(@TempDir Path dir)
      throws Exception {
    List<String> command = Jvm.command(Launcher.class.getName(), List.of());
    command.add(dir.toString());
    Process launcher =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Life member;
    try {
      member = Life.of(Long.parseLong(launcher.inputReader().readLine())).orElseThrow();
    } finally {
      launcher.destroyForcibly();
    }
    try {
      await().atMost(Program.PATIENCE).until(() -> !member.goesOn());
    } finally {
      ProcessHandle.of(member.pid()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** Starts a member that changes its user if it may, and prints its id once it has. */
  static final class Launcher {
    private Launcher() {}

    public static void main(String[] args) throws Exception {
      RunFolder folder = new RunFolder(Path.of(args[0]));
      Files.createDirectories(folder.pids());
      Files.createDirectories(folder.logs());
      Files.createFile(folder.running());
      Topology topology =
          Topology.of(PlanFile.of("plan", "store.kind = 'etcd'").plan())
              .with(
                  Servers.of(
                      PlanFile.of("plan", "store.kind = 'etcd'")
                          .plan()
                          .store()
                          .settingsAt(Collections.nCopies(1, "host:1"))));
      Node node = topology.target("member-1").get(0);
      NodeProcess.Program program =
          NodeProcess.Program.always(List.of("sh", "-c", "echo $$; exec sleep 600"))
              .through(Confinement.words("--reuid=65534", "--regid=65534", "--clear-groups"));
      NodeProcess member = new NodeProcess(folder, node, "", folder.data("member-1"), program);
      Path log = folder.log("member-1");
      Thread fault =
          new Thread(
              () -> {
                member.start();
                await().atMost(Program.PATIENCE).until(() -> Files.size(log) > 0);
              });
      fault.start();
      fault.join();
      Thread.sleep(200);
      assertThat(member.alive()).isTrue();
      System.out.print(Files.readString(log));
      System.in.read();
    }
  }
}
