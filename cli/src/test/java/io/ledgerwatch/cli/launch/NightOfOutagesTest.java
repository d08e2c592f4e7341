package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.WorkerFiles;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.PauseFinder;
import io.ledgerwatch.harness.time.Tenths;
import io.ledgerwatch.harness.time.TenthsFile;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Objective;
import io.ledgerwatch.report.Recovery;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.WorkerRecords;
import io.ledgerwatch.report.view.ReportFiles;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eight hours on a driven clock, from the workers' word to the report's files. */
class NightOfOutagesTest {
  private static final Instant START = Instant.parse("2027-01-05T22:00:00Z");
  private static final Plan PLAN =
      PlanFile.of("plan", "duration = '8h'\nobjectives = {max_outage = '7s', max_p99 = '50ms'}")
          .plan();

  @TempDir Path dir;

  private final Random random = new Random(1);
  private final PauseFinder finder = new PauseFinder(Topology.of(PLAN).spec(PLAN));
  private final Tenths tenths = new Tenths();
  private final List<RunState.Pause> pauses = new ArrayList<>();
  private Outages settled = Outages.NONE;
  private RunClock clock = RunClock.ZERO.started(START);
  private long now;
  private long committed;

  @Test
  void everyOutageIsKeptInUnderTwoMegabytes() throws IOException {
    Reporter.Setup setup =
        new Reporter.Setup(
            PLAN.toTree(), PLAN.duration(), 23, List.of("primary"), PLAN.objectives());
    Reporter reporter = new Reporter(setup, () -> START.plusMillis(now), List.of());
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    List<Outage> truth = new ArrayList<>();
    pass(5000, true);
    while (now < PLAN.duration().toMillis()) {
      long millis =
          truth.isEmpty() ? 9000 : truth.size() % 10 == 0 ? 6000 : 100L * random.nextInt(4, 10);
      truth.add(new Outage(now, millis + 100, Outage.Cause.STORE));
      List<String> member = List.of("member-" + (1 + truth.size() % 3));
      reporter.chronicle().leader("", member.get(0), START.plusMillis(now));
      reporter.fault(new AppliedFault(truth.size(), "kill", member, now + 50, now + millis, ""));
      pass(millis, false);
      pass(1500, true);
      if (truth.size() % 20 == 0) {
        poll(reporter, folder);
      }
    }
    pass(5000, true);
    poll(reporter, folder);
    reporter.measure(WorkerFiles.in(folder, WorkerRecords.Extent.ALL_WORKERS));
    new ReportFiles(dir).show(reporter.finish(List.of()));

    Report report = Report.read(dir);
    assertThat(report.outages()).hasSizeGreaterThan(10_000).isEqualTo(truth);
    assertThat(report.faults().get(0))
        .extracting(AppliedFault::outageMillis, AppliedFault::recoveredMillis)
        .containsExactly(9100L, 9100L);
    assertThat(report.recovery().kinds().stream().mapToInt(Recovery.OfKind::faults).sum())
        .isEqualTo(truth.size());
    assertThat(report.objectives()).extracting(Objective::met).containsExactly(false, true);
    assertThat(Files.size(dir.resolve(Report.FILE))).isLessThan(2_000_000);
    assertThat(Files.size(dir.resolve(ReportFiles.HTML))).isLessThan(200_000);
    assertThat(Json.MAPPER.writeValueAsString(settled))
        .as("what nodes hear")
        .hasSizeLessThan(30_000);
  }

  private void pass(long millis, boolean commits) {
    for (long end = now + millis; now < end; ) {
      now += 100;
      Effort effort = Effort.offered(now).plus(Effort.tried(now, now));
      tenths.sent(now, 100);
      if (commits) {
        effort = effort.plus(Effort.committed(now, now)).plus(Effort.acknowledged(now, now));
        tenths.answered(now, 100, random.nextInt(1000, 9000));
        tenths.committed(now, 100);
        committed += 100;
      }
      PauseFinder.Found found =
          finder.find(clock.told(effort), clock.pauses(), new PauseFinder.Sight(now, null, true));
      clock = clock.loaded(100, 0, found, PLAN.duration().toMillis());
      pauses.addAll(found.settled().pauses());
      if (!found.settled().outages().isEmpty()) {
        settled = settled.merge(new Outages(found.settled().outages()));
      }
    }
  }

  private void poll(Reporter reporter, RunFolder folder) {
    new TenthsFile(folder.tenths("worker-1")).append(tenths.take());
    RunState.Gauges gauges =
        new RunState.Gauges(
            Map.of("primary", 0L, "replica-1", 0L, "replica-2", 0L, "follower", 0L),
            300,
            50,
            0.1,
            1,
            new RunState.Waits(4000, 8000, 9000),
            Pace.NONE);
    reporter.state(
        new RunState(
            "auditor-1",
            true,
            RunState.Phase.LOAD,
            START,
            now,
            clock.loadMillis(),
            new Counts(committed, 0, 0, 0),
            0,
            Map.of(),
            Map.of(),
            committed,
            ReadCounts.ZERO,
            List.of(),
            List.copyOf(pauses),
            List.of(),
            List.of(),
            gauges,
            null));
    List<Outage> known = settled.with(clock);
    reporter.outages(known, Outages.wholeFrom(known));
  }
}
