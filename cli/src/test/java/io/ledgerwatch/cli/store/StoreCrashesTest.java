package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreCrashesTest {
  @Test
  void aRehearsalThatFailsIsPutDownToTheMemberThatCrashed(@TempDir Path dir) throws IOException {
    Node node =
        Preflight.checkLayout(PlanFile.of("plan", "store.kind = 'etcd'").plan())
            .target("member-1")
            .get(0);
    RunFolder folder = new RunFolder(dir);
    List<String> words = List.of("sh", "-c", "echo got signal 11; exit 139");
    NodeProcess member =
        new NodeProcess(
            folder, node, "", folder.data(node.name()), NodeProcess.Program.always(words));
    UsageException failure =
        new UsageException(
            "\"merge\" has failed", new StoreException(StoreException.Kind.UNAVAILABLE, "refused"));
    try (Supervisor supervisor = new Supervisor(folder)) {
      StoreCrashes crashes = new StoreCrashes(supervisor);
      assertThat(crashes.behind(failure)).isEmpty();

      supervisor.start(List.of(member));
      await().atMost(Duration.ofMinutes(1)).until(() -> !member.alive());
      assertThat(crashes.behind(failure))
          .singleElement()
          .satisfies(
              reason -> {
                assertThat(reason.code()).isEqualTo(ReasonCode.STORE_CRASHED);
                assertThat(reason.text()).contains("member-1", "status 139", "merge");
              });
    }
  }
}
