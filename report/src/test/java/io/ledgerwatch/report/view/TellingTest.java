package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.FakeRun;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Story;
import io.ledgerwatch.report.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TellingTest {
  private static final String SUMMARY = "On replica-2, at version 550, a credit is missing. More.";

  @TempDir Path dir;
  private FakeRun run;

  /** Version 100 n is verified at second n, 300 ms late. The leader changes at second 10. */
  @BeforeEach
  void twentySeconds() {
    run = new FakeRun(new ReportFiles(dir));
    run.reporter.coverage(
        new Coverage(
            "1.0",
            List.of(
                new Coverage.Member(
                    "replica-2", "member-3", "db:3", "m3", "Db 7", Map.of("fsync", "off"))),
            List.of()));
    run.reporter.labels(position -> "0/" + Long.toHexString(position));
    run.reporter.warn("Commits are not flushed.");
    run.reporter.fault(new AppliedFault(1, "kill", List.of("member-3"), 8000, 9000L, ""));
    for (int second = 1; second <= 20; second++) {
      run.second(100);
      run.reporter
          .chronicle()
          .leader("", second < 10 ? "member-3" : "member-1", FakeRun.START.plusSeconds(second));
    }
  }

  @Test
  void aFailureOpensWithWhatWhenAndWho() throws IOException {
    log(9, "<script>became leader</script>");
    Document page = failAt(550);

    assertThat(page.select("h1").text())
        .isEqualTo(
            "FAIL On replica-2 (member-3), a credit is missing. The first bad commit is 0/226,"
                + " made between about 02:00:11.7 and 02:00:12.7 UTC.");
    assertThat(page.select("header dl").text())
        .contains(
            "leader then member-3 (replica-2, m3)",
            "faults from then on kill member-3 at 02:00:15.0",
            "Db 7; Ledgerwatch 1.0",
            "fsync = off",
            "not flushed")
        .doesNotContain("member-1");
    assertThat(page.select(".timeline td:eq(1)").eachText())
        .containsExactly("leader", "commit", "fault", "member-3", "leader", "alarm");
    assertThat(page.select(".is-log").text()).endsWith("<script>became leader</script>");
    assertThat(page.select("script")).isEmpty();
    assertThat(Report.read(dir)).isEqualTo(run.latest);
  }

  @Test
  void aWorkersRecordNamesTheMemberAndTheMoment() throws IOException {
    String transfer = FakeRun.finding("a", 550L, SUMMARY, "100").transfers().get(0).id();
    run.reporter
        .chronicle()
        .acknowledged(
            transfer, "member-2", FakeRun.START.plusMillis(5200), FakeRun.START.plusMillis(5230));
    assertThat(failAt(550).select("h1").text())
        .endsWith("0/226, acknowledged by member-2 at about 02:00:12.2 UTC.");
    assertThat(Report.read(dir)).isEqualTo(run.latest);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 99_000})
  void aCommitWithAFollowersOwnNumberIsDatedAndOrderedByItsBounds(long own) throws IOException {
    run.findings = List.of(atBounds("later", 1500, 1500), atBounds("first", own, 1250));

    Document page = finish();

    assertThat(run.latest.violations()).extracting(Violation::id).containsExactly("first", "later");
    assertThat(page.select("h1").text())
        .endsWith("made between about 02:00:18.7 and 02:00:19.7 UTC.");
    assertThat(page.select("header dl").text())
        .contains("leader then member-1")
        .doesNotContain("member-3 (replica-2, m3)");
  }

  @Test
  void theEvidenceIsSaidToHoldLogsOnlyIfThereAreAny() throws IOException {
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    assertThat(failAt(550).text())
        .contains("it holds this page and the plan.")
        .doesNotContain("and the members' logs");

    twentySeconds();
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    log(9, "recovering");
    assertThat(failAt(550).text()).contains("the plan and the members' logs.");
  }

  @Test
  void aTimeThatIsNotKnownIsNotGuessed() throws IOException {
    run = new FakeRun(new ReportFiles(dir));
    run.findings = List.of(FakeRun.finding("a", null, SUMMARY, "100"));
    assertThat(finish().select("h1").text())
        .endsWith("between versions 499 and 500, and was noticed at 02:00:27.0 UTC.");
    assertThat(finish().select("header dl").text()).doesNotContain("leader");
  }

  @Test
  void aTransferBeforeTheFirstReadingIsNoOlderThanTheLoad() throws IOException {
    assertThat(failAt(50).select("h1").text())
        .endsWith("0/32, made between about 02:00:07.0 and 02:00:07.7 UTC.");
  }

  @Test
  void aLostHeartbeatIsToldWithTheFaultThatCameFirst() throws IOException {
    for (int second = 9; second < 15; second++) {
      run.reporter.fault(
          new AppliedFault(second, "pause", List.of("m" + second), second * 1000L, 16_000L, ""));
    }
    Instant alarm = FakeRun.START.plusSeconds(20);
    run.findings =
        List.of(
            new Finding(
                "a",
                "lost-history",
                Check.HEARTBEAT,
                "History went back from version 600 to no earlier than 500.",
                List.of("replica-2"),
                null,
                false,
                500,
                600,
                1,
                List.of(),
                List.of(),
                List.of(),
                alarm,
                alarm,
                List.of(),
                new Finding.Lost(0, 0, true),
                null));
    Document page = finish();

    assertThat(page.select("h1").text())
        .isEqualTo(
            "FAIL The store lost a commit that it had acknowledged. It happened between versions"
                + " 0/1f4 and 0/258, between about 02:00:11.7 and 02:00:12.7 UTC.");
    assertThat(page.select("header").text())
        .contains(
            "from version 0/258 to no earlier than 0/1f4.",
            "kill member-3 at 02:00:15.0; pause m9 at 02:00:16.0; 3 more; pause m13 at");
  }

  @Test
  void aLogOfJsonShowsItsMessages() throws IOException {
    log(9, "{\"t\":\"noon\",\"msg\":\"Starting rollback\",\"to\":5}");
    log(9, "\tat a line that goes on");
    assertThat(failAt(550).select(".is-log td:eq(2)").eachText())
        .containsExactly("\"Starting rollback\",\"to\":5}");
  }

  @Test
  void chatterDoesNotCrowdOutARollback() throws IOException {
    log(6, "Election won");
    for (int i = 0; i < 6000; i++) {
      log(7, "slow query " + i + " of " + "x".repeat(i % 50));
    }
    log(9, "Rollback began " + "y".repeat(100_000));
    log(59, "Rollback long after");
    failAt(550);

    List<String> lines = run.latest.story().logLines().stream().map(Story.LogLine::text).toList();
    assertThat(lines).hasSize(2).startsWith("Election won");
    assertThat(lines.get(lines.size() - 1)).startsWith("Rollback began").hasSizeLessThan(500);
  }

  @Test
  void aResumedReportKeepsItsStory() throws IOException {
    log(9, "recovering");
    failAt(550);
    FakeRun later = new FakeRun();
    later.reporter.resume(run.latest);
    later.findings = run.findings;
    assertThat(later.second(1).latest.story()).isEqualTo(run.latest.story());
  }

  private static Finding atBounds(String id, long commit, long badAt) {
    Instant alarm = FakeRun.START.plusSeconds(20);
    return new Finding(
        id,
        "aborted-commit",
        Check.LEDGER,
        SUMMARY,
        List.of("follower"),
        commit,
        false,
        badAt - 1,
        badAt,
        1,
        List.of(),
        List.of(),
        List.of(),
        alarm,
        alarm,
        List.of(),
        null,
        null);
  }

  private void log(int second, String line) {
    run.reporter.chronicle().logged("member-3", FakeRun.START.plusSeconds(second), line);
  }

  private Document failAt(long commit) throws IOException {
    run.findings = List.of(FakeRun.finding("a", commit, SUMMARY, "100"));
    return finish();
  }

  private Document finish() throws IOException {
    run.second(100).reporter.finish(List.of());
    return Jsoup.parse(dir.resolve("report.html"));
  }
}
