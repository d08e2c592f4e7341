package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A script stands for a server of a throwaway cluster, and is given its folder as they are. */
class ThrowawayMembersTest {
  private static final Node MEMBER = new Node("member-1", Node.Role.MEMBER, "member", "member");

  @TempDir Path dir;
  private RunFolder folder;
  private Supervisor supervisor;

  @BeforeEach
  void open() throws IOException {
    folder = new RunFolder(dir.resolve("run"));
    supervisor = new Supervisor(folder);
  }

  @AfterEach
  void close() throws IOException {
    supervisor.close();
  }

  @Test
  void aCrashIsQuotedFromItsAlarmHoweverManyStacksFollow() throws IOException {
    NodeProcess member = start("echo 'SIGABRT: abort'; seq 50000; exit 2");
    await().atMost(Program.PATIENCE).until(() -> !member.alive());

    assertThat(new StoreCrashes(supervisor).news().get(0).text()).contains("SIGABRT");
  }

  @Test
  @KnownIssue(
      value = "a server reaches its folder by a name that a run with no perl can take",
      failsWith = "member-1/written\\s+not to exist")
  void aServerWritesNothingIntoAnotherRunsFolder() throws IOException {
    Path data = folder.data(MEMBER.name());
    NodeProcess member =
        start("touch \"$0/up\"; until [ -e \"$1/go\" ]; do sleep 0.05; done; touch \"$0/written\"");
    await().atMost(Program.PATIENCE).until(() -> Files.exists(data.resolve("up")));

    FileUtils.deleteDirectory(folder.root().toFile());
    Files.createDirectories(data);
    Files.createFile(dir.resolve("go"));
    await().atMost(Program.PATIENCE).until(() -> !member.alive());

    assertThat(data.resolve("written")).doesNotExist();
  }

  private NodeProcess start(String script) throws IOException {
    Path data = folder.data(MEMBER.name());
    List<String> words = List.of("sh", "-c", script, data.toString(), dir.toString());
    NodeProcess member =
        new NodeProcess(folder, MEMBER, "", data, NodeProcess.Program.always(words));
    supervisor.start(List.of(member));
    return member;
  }
}
