package io.ledgerwatch.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.view.RunResult;
import io.ledgerwatch.report.view.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReporterTest {
  private static final Reason INTERRUPTED = new Reason(ReasonCode.INTERRUPTED, "Interrupted.");
  private static final RunState.Ending PASSED = new RunState.Ending(Verdict.PASS, List.of());
  private final FakeRun run = new FakeRun();

  @Test
  void passesOnlyOnceTheLauncherHasFinished() {
    assertThat(run.latest.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    run.ending = PASSED;
    assertThat(run.second(100).latest.verdict()).isEqualTo(Verdict.INCONCLUSIVE);

    Report last = run.reporter.finish(List.of());

    assertThat(last.exitStatus()).isZero();
    assertThat(last.reasons()).isEmpty();
    assertThat(run.reporter.finish(List.of(INTERRUPTED))).isSameAs(last);
  }

  @Test
  void anObjectionStopsAPass() {
    run.ending = PASSED;
    Report last = run.second(100).reporter.finish(List.of(INTERRUPTED));
    assertThat(last.exitStatus()).isEqualTo(3);
    assertThat(last.reasons()).containsExactly(INTERRUPTED);
  }

  @Test
  void aWarningOfTheOpeningIsShownAtOnce() {
    ByteArrayOutputStream shown = new ByteArrayOutputStream();
    FakeRun slow =
        new FakeRun(new Terminal(new PrintStream(shown, true, UTF_8), false, Path.of("run")));
    slow.opening = true;
    slow.second(0).warnings = List.of("Reading took long.");
    slow.second(0);

    assertThat(shown.toString(UTF_8)).containsOnlyOnce("warning: Reading took long.");
  }

  @Test
  void aRunWithNoEndingIsInconclusive() {
    Report last = run.second(100).reporter.finish(List.of());
    assertThat(last.exitStatus()).isEqualTo(3);
    assertThat(last.reasons()).extracting(Reason::code).containsExactly(ReasonCode.UNFINISHED);
  }

  @Test
  void aFindingFailsAtOnceAndOutlivesALeaderThatMissedIt() {
    run.findings = List.of(FakeRun.finding("a", 90L, "Torn.", "100"));
    assertThat(run.second(100).latest.verdict()).isEqualTo(Verdict.FAIL);
    run.findings = List.of();
    run.ending = PASSED;

    Report last = run.second(0).reporter.finish(List.of(INTERRUPTED));

    assertThat(last.exitStatus()).isEqualTo(1);
    assertThat(last.reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.VIOLATION, ReasonCode.INTERRUPTED);
  }

  @Test
  void ordersViolationsByVersionAsNumbers() {
    run.findings =
        List.of(
            FakeRun.finding("late", 1000L, "Torn.", "100"),
            FakeRun.finding("bounds", null, "Rotten.", "100"),
            FakeRun.finding("early", 90L, "Torn.", "100"));
    assertThat(run.second(100).latest.violations())
        .extracting(Violation::id)
        .containsExactly("early", "bounds", "late");
  }

  @Test
  void aPartOfASecondIsNotTheSlowestSecond() {
    run.second(1000).millis -= 900;
    assertThat(run.second(0).latest.timeline())
        .extracting(Sample::lowestPerSecond)
        .containsExactly(909L);
  }

  @Test
  void goesOnFromAnEarlierReport() {
    run.reporter.fault(new AppliedFault(1, "kill", List.of("log-2"), 500, null, ""));
    FakeRun rejoined = new FakeRun();
    rejoined.reporter.resume(run.second(100).latest);
    rejoined.millis = run.millis;
    rejoined.committed = run.committed;
    rejoined.reporter.fault(new AppliedFault(1, "kill", List.of("log-2"), 500, 1500L, ""));

    Report report = rejoined.second(70).latest;

    assertThat(report.timeline()).extracting(Sample::committed).containsExactly(100L, 70L);
    assertThat(report.faultsApplied()).isOne();
  }

  @Test
  void keepsWhatOnlyAnotherHostSaw() {
    run.findings = List.of(FakeRun.finding("a", 90L, "Torn.", "100"));
    AppliedFault pause = new AppliedFault(1, "pause", List.of("member-2"), 500, null, "");
    FakeRun other = new FakeRun();
    other.second(100).reporter.fault(pause);
    run.second(100).reporter.chronicle().leader("", "member-2", FakeRun.START);
    run.reporter.fault(pause);
    run.reporter.warn("The claim was late.");
    run.reporter.labels(version -> "uuid:" + version);
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of("mysqlbinlog"));

    FakeRun collected = new FakeRun();
    collected.reporter.addWhatItSaw(run.reporter.current());
    collected.reporter.resume(other.reporter.current());
    collected.reporter.labels(Long::toString);
    collected.reporter.evidence("a", "evidence/violation-1.zip", List.of("mysql"));
    collected.findings = run.findings;
    Report report = collected.second(100).latest;

    assertThat(report.faults())
        .extracting(AppliedFault::kind)
        .containsExactly("pause store-leader");
    assertThat(report.story().leaders()).extracting(Story.Lead::node).containsExactly("member-2");
    assertThat(report.warnings()).containsExactly("The claim was late.");
    assertThat(report.violations().get(0).commitLabel()).isEqualTo("uuid:90");
    assertThat(report.violations().get(0).lookups()).containsExactly("mysqlbinlog");
  }

  @Test
  void theTimelineKeepsOneBadSecondOfANight() {
    for (int second = 1; second <= 8 * 3600; second++) {
      boolean bad = second == 12_345;
      run.drift = bad ? -4 : 0;
      run.waitMicros = bad ? 2_000_000 : 9000;
      run.second(bad ? 10 : 60_000);
    }
    List<Sample> timeline = run.second(59_000).latest.timeline();

    assertThat(run.latest.transfers().perSecondNow()).isEqualTo(59_800);
    assertThat(timeline).hasSizeBetween(Timeline.MAX_SAMPLES / 2, Timeline.MAX_SAMPLES);
    assertThat(timeline.stream().mapToLong(Sample::committed).sum()).isEqualTo(run.committed);
    assertThat(timeline)
        .filteredOn(sample -> sample.waitMaxMicros() == 2_000_000)
        .singleElement()
        .satisfies(
            sample -> {
              assertThat(12_345_000L).isBetween(sample.fromMillis(), sample.toMillis());
              assertThat(sample.lowestPerSecond()).isEqualTo(10);
              assertThat(sample.drift()).containsEntry("replica-2", -4L);
            });
  }

  @Test
  void whatAnAdapterSaysIsMaskedAndItsCommandsStayUsable(@TempDir Path dir) throws IOException {
    KnownSecrets.ofProcess().watch(Files.writeString(dir.resolve("two"), "Tr0ub-4dor\nquagga"));
    FakeRun told = new FakeRun();
    String url = "db://me:Tr0ub-4dor@h";
    told.reporter.coverage(
        new Coverage(
            "",
            List.of(
                new Coverage.Member("primary", "member-1", url, url, url, Map.of("source", url))),
            List.of()));
    told.reporter.labels(version -> url);
    told.findings = List.of(FakeRun.finding("one", 7L, "It is torn.", "100"));
    told.reporter.evidence(
        "one", "evidence/1.zip", List.of("sql " + url, "quagga db://me:quagga@h/quagga"));
    Report report = told.second(10).latest;

    assertThat(ReportJson.MAPPER.writeValueAsString(report)).doesNotContain("Tr0ub-4dor");
    assertThat(report.violations().get(0).lookups()).contains("quagga db://me:[hidden]@h/quagga");
  }

  @ParameterizedTest
  @CsvSource({"follower, 31, 31", "follower, 500, 0/1f4", "replica-2, 31, 0/1f"})
  void aFollowersOwnNumberIsNotPrintedAsAPositionOfTheStore(
      String copy, long commit, String label) {
    FakeRun fed = new FakeRun();
    fed.reporter.labels(position -> "0/" + Long.toHexString(position));
    fed.findings =
        List.of(
            new Finding(
                "one",
                "stray-write",
                Check.COMMITS,
                "At version " + commit + ".",
                List.of(copy),
                commit,
                false,
                499,
                500,
                1,
                List.of(),
                List.of(),
                List.of(),
                FakeRun.START,
                FakeRun.START,
                List.of(),
                null,
                null));
    Report report = fed.second(10).latest;

    assertThat(report.violations().get(0).commitLabel()).isEqualTo(label);
    assertThat(report.story().labels().getOrDefault("" + commit, "" + commit)).isEqualTo(label);
  }

  @Test
  void aCampaignCountsTheFaultsThatAReportHasNoRoomFor() {
    FakeRun busy = new FakeRun().serve(2000, 10, 2000);
    for (int number = 1; number <= 700; number++) {
      String action = number <= 100 ? "pause" : "kill";
      busy.reporter.fault(
          new AppliedFault(number, action, List.of("log-1"), number, number + 1L, ""));
    }

    assertThat(RunResult.of("seed-1", 1, busy.pass(), false, 0).faults())
        .isEqualTo(Map.of("pause", 100L, "kill", 600L));
  }
}
