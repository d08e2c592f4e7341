package io.ledgerwatch.report;

import static io.ledgerwatch.audit.Outage.Cause.HARNESS;
import static io.ledgerwatch.audit.Outage.Cause.STORE;
import static io.ledgerwatch.audit.Outage.Cause.UNKNOWN;
import static io.ledgerwatch.report.WorkerRecords.Extent.ALL_WORKERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.view.ReportFiles;
import io.ledgerwatch.report.view.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run of two worker nodes, which commit 100 transfers a second in 2 ms each. */
class RecoveryTest {
  private static final Objectives GOALS =
      new Objectives(Duration.ofSeconds(30), Duration.ofMillis(50));
  private static final List<String> WORKERS = List.of("worker-1", "worker-2");

  private final FakeRun run = new FakeRun(GOALS);
  private int number;

  @Test
  void aFaultHasTheOutageThatBeganInItAndTheTimeUntilTheRateWasBack() {
    run.reporter.chronicle().leader("", "member-2", FakeRun.START);
    run.serve(10_000, 10, 2000).stop(22_000, STORE).serve(3000, 5, 2000).serve(20_000, 10, 2000);
    fault("kill", List.of("member-2"), 10_150, 15_000L);
    fault("pause", List.of("member-3"), 20_000, 21_000L);
    fault("pause", List.of("member-1"), 45_000, 46_000L);
    // The second from 34.8 s is the first with 90 commits.
    assertThat(run.pass().faults())
        .extracting(AppliedFault::kind, AppliedFault::outageMillis, AppliedFault::recoveredMillis)
        .containsExactly(
            tuple("kill store-leader", 22_000L, 24_650L),
            tuple("pause member", 0L, 14_800L),
            tuple("pause member", 0L, 0L));
  }

  @Test
  void aRecoveryIncludesAllOfAnOutageThatIsDatedBeforeItsFault() {
    run.serve(10_000, 10, 2000).stop(3400, STORE).serve(10_000, 10, 2000);
    fault("pause", List.of("member-1"), 10_130, 13_200L);
    assertThat(run.pass().faults())
        .extracting(AppliedFault::outageMillis, AppliedFault::recoveredMillis)
        .containsExactly(tuple(3400L, 3400L));
  }

  @Test
  void anOutageBelongsToTheFaultThatFollowsAnotherAtOnce() {
    run.serve(10_000, 10, 2000).stop(4000, STORE).serve(10_000, 10, 2000);
    fault("pause", List.of("member-1"), 5000, 10_200L);
    fault("kill", List.of("member-2"), 10_200, null);
    assertThat(run.pass().faults())
        .extracting(AppliedFault::outageMillis)
        .containsExactly(0L, 4000L);
  }

  @Test
  void aRateThatIsNotKeptIsNoRecovery() {
    run.serve(10_000, 10, 2000).stop(2000, STORE).serve(1500, 20, 2000).serve(20_000, 6, 2000);
    fault("kill", List.of("member-1"), 10_000, 11_000L);
    assertThat(run.pass().faults().get(0).recoveredMillis()).isNull();
  }

  @Test
  void aStoreThatNeverCameBackHasNotRecovered() {
    run.serve(10_100, 10, 2000).stop(11_000, STORE);
    fault("kill", List.of("member-1"), 10_050, null);
    assertThat(run.pass().faults().get(0).recoveredMillis()).isNull();
  }

  @Test
  void aStoreThatStaysSlowAfterAFaultMissesItsLatency() {
    run.serve(10_000, 10, 2000).serve(30_000, 5, 800_000);
    fault("kill", List.of("member-1"), 9000, 10_000L);
    assertThat(run.pass().missedObjectives()).singleElement().asString().startsWith("max_p99");
  }

  @Test
  void aFaultOfTheHarnessExcusesNoLongSlowness() {
    run.serve(10_000, 10, 2000).serve(30_000, 5, 800_000).serve(10_000, 10, 2000);
    fault("kill", List.of("auditor-1"), 9000, 10_000L);
    assertThat(run.pass().missedObjectives()).singleElement().asString().startsWith("max_p99");
  }

  @Test
  void aBurstThatMakesUpForAStallDoesNotHideIt() {
    run.serve(10_000, 10, 2000).stop(1000, STORE).serve(100, 110, 2000).serve(10_000, 10, 2000);
    fault("pause", List.of("member-1"), 10_000, 11_000L);
    assertThat(run.pass().faults().get(0).recoveredMillis()).isEqualTo(1000);
  }

  @Test
  void aMissedObjectiveLeavesTheVerdictAndFailsTheJob(@TempDir Path dir) {
    Report report = run.serve(5000, 10, 2000).stop(47_000, STORE).serve(5000, 10, 2000).pass();
    assertThat(report.verdict()).isEqualTo(Verdict.PASS);
    assertThat(report.exitStatus()).isEqualTo(4);
    assertThat(report.objectives())
        .extracting(Objective::name, Objective::limit, Objective::measured, Objective::met)
        .containsExactly(
            tuple("max_outage", 30_000L, 47_000L, false), tuple("max_p99", 50_000L, 2007L, true));
    new ReportFiles(dir).show(report);
    assertThat(dir.resolve("junit.xml"))
        .content()
        .contains("tests=\"3\" failures=\"1\"", "<failure message=\"The longest outage was 47.0 s");
    assertThat(dir.resolve("report.html")).content().contains("Objective missed: max_outage");
    assertThat(dir.resolve("metrics.prom"))
        .content()
        .contains(
            "longest_outage_seconds{cause=\"store\"} 47.0",
            "objective_met{name=\"max_outage\"} 0.0",
            "latency_seconds{rank=\"p99\"} 0.002007");
  }

  @Test
  void anInconclusiveRunOutranksAMissedObjective() {
    run.serve(5000, 10, 2000).stop(47_000, STORE);
    assertThat(run.reporter.finish(List.of()).exitStatus()).isEqualTo(3);
  }

  @Test
  void theHarnesssOwnOutageMissesNothingButDoesNotHalveTheStores() {
    run.serve(5000, 10, 2000).stop(50_000, HARNESS).serve(5000, 10, 2000);
    assertThat(run.reporter.current().objectives().get(0).met()).isTrue();
    run.stop(20_000, STORE).stop(2000, HARNESS).stop(20_000, STORE);
    assertThat(run.pass().objectives().get(0).measured()).isEqualTo(40_000);
  }

  @Test
  void norDoesItHalveAFaultsOutageOrOneWithNoFault() {
    run.serve(5000, 10, 2000).stop(3000, STORE).stop(1500, HARNESS).stop(4000, STORE);
    run.serve(20_000, 10, 2000).stop(1000, STORE).stop(1500, HARNESS).stop(2000, STORE);
    fault("kill", List.of("member-1"), 5100, 7000L);
    Report report = run.serve(5000, 10, 2000).pass();
    assertThat(report.faults().get(0).outageMillis()).isEqualTo(7000);
    assertThat(report.recovery().unprovokedOutageMillis()).isEqualTo(3000);
  }

  @Test
  void norDoesATimeThatOnlyTheLauncherKnowsToBeTheHarnesss() {
    run.serve(5000, 10, 2000).stop(20_000, STORE).stop(2000, HARNESS).stop(4000, UNKNOWN);
    run.stop(20_000, STORE).serve(5000, 10, 2000);
    fault("pause", WORKERS, 27_000, 31_000L);
    assertThat(run.pass().objectives().get(0).measured()).isEqualTo(40_000);
  }

  @Test
  void aTimeOfWhichNoNodeCanTellMeetsNoObjective() {
    run.serve(5000, 10, 2000).stop(20_000, STORE).stop(20_000, UNKNOWN).serve(5000, 10, 2000);
    assertThat(run.pass().missedObjectives())
        .singleElement()
        .asString()
        .contains("no node can tell whether one lasted 40.0 s");
  }

  @Test
  void whatAFaultDidToEveryWorkerIsNotPutOnTheStore() {
    run.serve(5000, 10, 2000).stop(10_000, STORE).serve(5000, 10, 2000).stop(40_000, UNKNOWN);
    run.serve(5000, 10, 2000).stop(8000, STORE).serve(7000, 10, 2000).stop(9000, STORE);
    fault("partition", WORKERS, 5100, 14_800L);
    fault("pause", WORKERS, 20_100, 59_900L);
    fault("partition", List.of("worker-1"), 65_100, 73_000L);
    fault("partition", WORKERS, 80_100, 83_000L);
    assertThat(run.pass().outages())
        .containsExactly(
            new Outage(5000, 10_000, HARNESS),
            new Outage(20_000, 40_000, HARNESS),
            new Outage(65_000, 8000, STORE),
            new Outage(80_000, 3000, HARNESS),
            new Outage(83_000, 6000, STORE));
  }

  @Test
  void norAreTheHeartbeatsOfALeaderThatWasCutOffWhileTheWorkersStoodStill() {
    run.serve(8000, 10, 2000)
        .stop(7000, STORE)
        .serve(5000, 10, 2000)
        .stop(4000, STORE)
        .serve(5000, 10, 2000);
    fault("partition", List.of("auditor-1"), 3000, 17_000L);
    fault("pause", WORKERS, 8000, 15_000L);
    fault("pause", WORKERS, 20_000, 24_000L);
    assertThat(run.pass().outages())
        .containsExactly(new Outage(8000, 7000, HARNESS), new Outage(20_000, 4000, STORE));
  }

  @Test
  void norIsTheWaitForCallsThatACutSwallowed() {
    run.serve(8000, 10, 2000).stop(7200, STORE).serve(5000, 10, 2000);
    fault("partition", WORKERS, 8000, 13_000L);
    assertThat(run.pass().outages())
        .containsExactly(new Outage(8000, 5000, HARNESS), new Outage(13_000, 2200, UNKNOWN));
  }

  @Test
  void slowAnswersCountAgainstTheObjectiveUnlessAFaultMetThem() {
    // These were sent before the fault, and timed out in it.
    run.serve(9500, 10, 2000)
        .serve(500, 10, 5_000_000)
        .serve(5000, 10, 90_000)
        .serve(10_000, 10, 2000)
        .measure(ALL_WORKERS);
    assertThat(run.reporter.current().missedObjectives())
        .singleElement()
        .asString()
        .contains("5.0 s");
    fault("slow", List.of("member-1"), 10_000, 15_000L);
    Report report = run.pass();
    assertThat(report.exitStatus()).isZero();
    assertThat(report.latency().p99Micros()).isGreaterThan(5_000_000);
    assertThat(report.faults().get(0).latency().medianMicros()).isBetween(90_000L, 91_000L);
    assertThat(report.recovery().calm().maxMicros()).isEqualTo(2007);
  }

  @Test
  void aWorkerWithNoRecordsMeetsNoObjectiveHoweverFewItsCommits() {
    run.serve(20_000, 10, 2000);
    run.measure(WorkerRecords.Extent.ALL_WORKERS);
    assertThat(run.reporter.current().missedObjectives()).isEmpty();
    run.measure(WorkerRecords.Extent.TOO_FEW_WORKERS);
    assertThat(run.reporter.current().missedObjectives())
        .singleElement()
        .asString()
        .contains("records are missing");
  }

  @Test
  void missingRecordsMeetNoObjectiveAndTimeNoRecovery() {
    run.serve(20_000, 10, 2000).second(1000);
    fault("kill", List.of("member-1"), 10_000, 11_000L);
    run.measure(WorkerRecords.Extent.SOME_WORKERS);
    assertThat(run.reporter.current().missedObjectives()).as("a host speaks for its own").isEmpty();
    Report report = run.pass();
    assertThat(report.missedObjectives())
        .singleElement()
        .asString()
        .contains("records are missing");
    assertThat(report.faults().get(0).recoveredMillis()).isNull();
  }

  @Test
  void norDoesARunWithNoRecordAtAll() {
    assertThat(run.second(100).pass().objectives().get(1))
        .extracting(Objective::measured, Objective::met)
        .containsExactly(null, false);
  }

  @Test
  void theTerminalTellsOfAFaultsEndOnceThoughItsFiguresComeLater() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    FakeRun shown =
        new FakeRun(new Terminal(new PrintStream(out, true, UTF_8), false, Path.of("")));
    shown.reporter.fault(new AppliedFault(1, "kill", List.of("member-1"), 1000, 2000L, ""));
    shown.serve(1000, 10, 2000).stop(3000, STORE).serve(5000, 10, 2000);
    assertThat(out.toString(UTF_8).lines())
        .filteredOn(line -> line.contains("kill member-1"))
        .hasSize(2);
  }

  private void fault(String action, List<String> nodes, long at, Long until) {
    run.reporter.fault(new AppliedFault(++number, action, nodes, at, until, ""));
  }

  @Test
  void aLeaderThatIsKilledInAnOutageHasTheRestOfIt() {
    run.reporter.chronicle().leader("", "member-2", FakeRun.START);
    run.serve(10_000, 10, 2000).stop(9000, STORE).serve(10_000, 10, 2000);
    fault("pause", List.of("member-1", "member-3"), 10_100, 13_500L);
    fault("kill", List.of("member-2"), 13_000, 17_000L);
    assertThat(run.pass().faults())
        .extracting(AppliedFault::outageMillis)
        .containsExactly(9000L, 6000L);
  }
}
