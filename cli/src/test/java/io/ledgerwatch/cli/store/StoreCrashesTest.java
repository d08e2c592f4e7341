package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreCrashesTest {
  private static final String GAVE_UP = "ledgerwatch: the server gave up with status 134\n";

  @TempDir Path run;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOG:  server process (PID 7) was terminated by signal 11: Segmentation fault\n",
        "PANIC:  invalid pages\nLOG:  startup process (PID 7) was terminated by signal 6: Aborted\n",
        "[ERROR] mariadbd got signal 6 ;\nstack\n" + GAVE_UP
      })
  void aCrashThatAMemberOutlivesIsToldOnce(String logged) throws IOException {
    assertThat(toldOf(member -> append(logged + logged)))
        .singleElement()
        .asString()
        .contains("member-1", "signal");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOG:  server process (PID 7) was terminated by signal 9: Killed\n",
        "PANIC:  could not locate a valid checkpoint record\nLOG:  it was terminated by signal 6\n",
        "WSREP: Will never receive state. Need to abort.\n" + GAVE_UP
      })
  void aRestartThatAFaultExplainsIsNoCrash(String logged) throws IOException {
    assertThat(toldOf(member -> append(logged))).isEmpty();
  }

  @Test
  void aHaltThatTheOperatorHasNotedIsTold() throws IOException {
    assertThat(toldOf(member -> HaltNote.of(member.dataDir()).write("it lacks a row")))
        .singleElement()
        .asString()
        .contains("member-1", "it lacks a row");
  }

  @Test
  void aMemberMayHaltOnFilesThatAFaultHasDamaged() throws IOException {
    assertThat(
            toldOf(
                member -> {
                  member.damaged();
                  HaltNote.of(member.dataDir()).write("it lacks a row");
                }))
        .isEmpty();
  }

  /** What two looks tell of a member that lives on through an event. */
  private List<String> toldOf(IOConsumer<NodeProcess> event) throws IOException {
    RunFolder folder = new RunFolder(run);
    NodeProcess member = member(folder, "sleep", "600");
    try (Supervisor supervisor = new Supervisor(folder)) {
      supervisor.start(List.of(member));
      StoreCrashes crashes = new StoreCrashes(supervisor);
      assertThat(crashes.news()).isEmpty();
      event.accept(member);
      return Stream.concat(crashes.news().stream(), crashes.news().stream())
          .map(Reason::text)
          .toList();
    }
  }

  private void append(String text) throws IOException {
    Files.writeString(new RunFolder(run).log("member-1"), text, StandardOpenOption.APPEND);
  }

  private static NodeProcess member(RunFolder folder, String... words) {
    Node node =
        Preflight.checkLayout(PlanFile.of("plan", "store.kind = 'etcd'").plan())
            .target("member-1")
            .get(0);
    return new NodeProcess(
        folder, node, "", folder.data(node.name()), NodeProcess.Program.always(List.of(words)));
  }

  @Test
  void aRehearsalThatFailsIsPutDownToTheMemberThatCrashed(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    NodeProcess member = member(folder, "sh", "-c", "echo got signal 11; exit 139");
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
