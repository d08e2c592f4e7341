package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  private NodeProcess start(String script) throws IOException {
    Path data = folder.data(MEMBER.name());
    List<String> words = List.of("sh", "-c", script, data.toString(), dir.toString());
    NodeProcess member =
        new NodeProcess(folder, MEMBER, "", data, NodeProcess.Program.always(words));
    supervisor.start(List.of(member));
    return member;
  }
}
