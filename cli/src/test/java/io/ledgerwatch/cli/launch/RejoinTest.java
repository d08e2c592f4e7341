package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.Reporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a launcher takes over from those before it. */
class RejoinTest {
  private final Plan plan = PlanFile.quick().plan();

  @TempDir Path dir;

  private RunFolder folder(String name) throws IOException {
    RunFolder folder = new RunFolder(dir.resolve(name));
    Files.createDirectories(folder.state());
    Files.createDirectories(folder.logs());
    return folder;
  }

  @Test
  void everyReasonThatNoProofDischargesComesBackWithNoReport() throws IOException {
    Reason crash = new Reason(ReasonCode.INTERNAL_ERROR, "log-1 crashed.");
    Reason fault = new Reason(ReasonCode.FAULT_FAILED, "A fault was not applied.");
    try (FaultRecordBook before = new FaultRecordBook(folder("host"), plan)) {
      List.of(crash, Interrupt.REASON, fault).forEach(before::object);
    }
    Reporter.Setup setup =
        new Reporter.Setup(plan.toTree(), plan.duration(), 1, List.of(), plan.objectives());
    Reporter reporter = new Reporter(setup, InstantSource.system(), List.of());
    try (FaultRecordBook after = new FaultRecordBook(folder("host"), plan)) {
      FaultRecordExchange.report(after, reporter);
    }
    assertThat(reporter.finish(List.of()).reasons()).containsExactlyInAnyOrder(crash, fault);
  }

  @Test
  void aReplacementRunsTheHookOnlyIfTheLostHostDidNot() throws IOException {
    String script = "echo ran >> \"$1/../ran\"";
    try (Interrupt none = new Interrupt(() -> false, () -> 0);
        FaultRecordBook lost = new FaultRecordBook(folder("lost"), plan);
        FaultRecordBook next = new FaultRecordBook(folder("next"), plan)) {
      ViolationHook replacement = new ViolationHook(script, true, folder("next"), next, none);
      assertThat(replacement.doubt()).get().asString().contains("may not have run");

      ViolationHook first = new ViolationHook(script, true, folder("lost"), lost, none);
      first.start();
      assertThat(first.end().join()).isEmpty();
      next.note(lost.known());
      replacement.start();
      assertThat(replacement.end().join()).isEmpty();
      assertThat(replacement.doubt()).isEmpty();
    }
    assertThat(dir.resolve("ran")).hasContent("ran");
  }
}
