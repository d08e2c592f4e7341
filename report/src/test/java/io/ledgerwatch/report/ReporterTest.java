package io.ledgerwatch.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
