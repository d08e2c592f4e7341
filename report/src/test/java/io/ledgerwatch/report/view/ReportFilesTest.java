package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.FakeRun;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;
import tools.jackson.databind.JsonNode;

class ReportFilesTest {
  private static final String MARKUP = "</title><script>alert(1)</script>\"&]]>";

  @TempDir Path dir;
  private FakeRun run;

  @BeforeEach
  void start() {
    run = new FakeRun(new ReportFiles(dir));
  }

  @Test
  void everyFileSaysInconclusiveFromTheStart() throws Exception {
    assertThat(json().path("verdict").asString()).isEqualTo("inconclusive");
    assertThat(json().path("verified_through").path("follower").asString()).isEqualTo("0");
    assertThat(page().select("#verdict").text()).isEqualTo("INCONCLUSIVE");
    assertThat(junit().getAttribute("errors")).isEqualTo("1");
    assertThat(junit().getElementsByTagName("error").getLength()).isOne();
    assertThat(dir.resolve("metrics.prom"))
        .content()
        .contains("ledgerwatch_verdict{verdict=\"inconclusive\"} 1.0");
  }

  @Test
  void aPassIsAGreenTest() throws Exception {
    run.ending = new RunState.Ending(Verdict.PASS, List.of());
    run.second(100).reporter.finish(List.of());
    assertThat(junit().getAttribute("errors") + junit().getAttribute("failures")).isEqualTo("00");
    assertThat(page().select("h1").text()).startsWith("PASS 100 transfers verified");
    assertThat(page().select("meta[http-equiv=refresh]")).isEmpty();
  }

  @Test
  void jsonHasTheNamesAndFormsThatScriptsRelyOn() throws IOException {
    run.findings = List.of(FakeRun.finding("a", FakeRun.BIG_VERSION, "Torn.", "100"));
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    Report last = run.second(100).reporter.finish(List.of());

    assertHolds(
        json(),
        ReportJson.MAPPER.readTree(
            """
            {"format": 1, "verdict": "fail", "reasons": [{"code": "violation", "text": "Torn."}],
             "load_started_at": "2027-01-05T02:00:07.000Z",
             "transfers": {"recorded": 132, "committed": 100, "aborted": 25, "unknown": 7,
                           "were_unknown": 2, "per_second": 100},
             "verified_through": {"primary": "100", "follower": "100"},
             "checked_through": {"total": "100"},
             "violations": [{"kind": "torn-commit", "copies": ["replica-2"],
               "first_bad_commit": "7654321987654321001",
               "transfers": [{"from": 3, "to": 99, "amount": 4, "outcome": "committed"}],
               "accounts": [{"account": 99, "expected": 104, "actual": 100}],
               "reported_at": "2027-01-05T02:00:27.000Z", "named_at": "2027-01-05T02:00:27.300Z",
               "evidence": "evidence/violation-1.zip"}]}
            """));
    assertThat(Report.read(dir)).isEqualTo(last);
  }

  @Test
  void aChecksRowsStayText() throws Exception {
    Finding.FailedCheck check =
        new Finding.FailedCheck(
            MARKUP,
            MARKUP,
            "primary",
            List.of(MARKUP, "n"),
            List.of(Arrays.asList(MARKUP, null)),
            false);
    run.findings = List.of(FakeRun.finding("a", null, "Rows.", "1").with(List.of(check), ""));
    Report last = run.second(100).reporter.finish(List.of());

    assertThat(page().select("script")).isEmpty();
    assertThat(page().select("td.row").eachText()).contains(MARKUP, "null");
    assertThat(json().at("/violations/0/checks/0/rows/0/0").asString()).isEqualTo(MARKUP);
    assertThat(Report.read(dir)).isEqualTo(last);
  }

  @Test
  void outsideTextStaysText() throws Exception {
    run.findings = List.of(FakeRun.finding("a", 90L, MARKUP + "\0\033", MARKUP));
    run.second(100).reporter.finish(List.of());

    assertThat(page().select("script")).isEmpty();
    assertThat(page().select(".accounts mark").text()).isEqualTo(MARKUP);
    assertThat(junit().getTextContent()).contains(MARKUP + "??");
    assertThat(json().at("/violations/0/accounts/0/actual").isNull()).isTrue();
  }

  @Test
  void aMissingRowIsMarked() throws IOException {
    run.findings = List.of(FakeRun.finding("a", null, "Gone.", null));
    run.second(100);
    assertThat(page().select(".accounts mark").text()).isEqualTo("no row");
    assertThat(page().select("h1").text()).contains("between versions 499 and 500");
  }

  @Test
  void theFilesStaySmallAfterANightOfFaults() throws IOException {
    FakeRun night = new FakeRun();
    for (int number = 0; number < 2880; number++) {
      List<String> nodes = List.of("worker-1", "log-2", "auditor-3", "worker-5");
      night.reporter.fault(new AppliedFault(number, "kill", nodes, night.millis, null, ""));
      night.reporter.fault(
          new AppliedFault(number, "kill", nodes, night.millis, night.millis + 5000, ""));
      night.millis += 9000;
      night.second(600_000 + number * 7919L % 50_000);
    }
    new ReportFiles(dir).show(night.reporter.finish(List.of()));

    assertThat(json().path("faults_applied").asInt()).isEqualTo(2880);
    assertThat(Files.size(dir.resolve("report.html"))).isLessThan(100_000);
    assertThat(Files.size(dir.resolve("report.json"))).isLessThan(400_000);
  }

  @Test
  void aClockThatIsSetBackDoesNotStopTheWriting() throws IOException {
    run.second(100).millis -= 3_600_000;
    run.second(100);
    assertThat(Report.read(dir).transfers().committed()).isEqualTo(200);
  }

  @Test
  void aFailedWriteDoesNotStopTheRun() throws IOException {
    Path inTheWay = Files.createDirectory(dir.resolve(".report.json.draft"));
    run.second(100);
    assertThat(Report.read(dir).transfers().committed()).isZero();
    Files.delete(inTheWay);
    run.second(100);
    assertThat(Report.read(dir).transfers().committed()).isEqualTo(200);
  }

  /** The sample is a real run's. It stays as it is for as long as the format is 1. */
  @Test
  void aStoredReportCanStillBeReadAndShown() throws IOException {
    Path stored = Path.of("src/test/resources/format-1");
    Report report = Report.read(stored);
    new ReportFiles(dir).show(report);

    assertHolds(json(), ReportJson.MAPPER.readTree(stored.resolve("report.json")));
    assertThat(page().select("h1").text()).startsWith("FAIL ").contains("The first bad commit is");
    assertThat(page().title()).startsWith("FAIL: missing-leg on replica-2 at commit");
    assertThat(page().select("#events").text()).contains("kill log-", "load paused");
  }

  @Test
  void aCommitHasTheStoresOwnLabelAndAPassSaysWhatItCovered() throws IOException {
    run.reporter.coverage(
        new Coverage(
            "1.0",
            List.of(
                new Coverage.Member("primary", "member-1", "db:1", "<m1>", "etcd 3.4", Map.of())),
            List.of(new Coverage.Follower("follower", Coverage.Feeder.LEDGERWATCH, List.of()))));
    run.reporter.labels(position -> "0/" + Long.toHexString(position));
    run.second(100);
    assertThat(Scope.of(run.latest))
        .extracting(Scope.Line::text)
        .contains("member-1, etcd 3.4 at db:1, known as <m1>", "none applied")
        .anyMatch(text -> text.contains("not one of yours"));

    run.findings = List.of(FakeRun.finding("a", 255L, "A leg is missing.", "100"));
    run.second(100).reporter.finish(List.of());
    assertThat(json().at("/violations/0/commit_label").asString()).isEqualTo("0/ff");
    assertThat(page().select("h1").text()).contains("The first bad commit is 0/ff");
    assertThat(page().select(".scope").text())
        .contains("known as <m1>", "at most 60 ms on primary, 80 ms on replica-1")
        .contains("12 of the balances that workers were given");
    assertThat(json().at("/reads/unread_millis_by_copy/replica-1").asLong()).isEqualTo(80);
    assertThat(Report.read(dir)).isEqualTo(run.latest);
  }

  @Test
  void statusTellsALiveRunFromAnAbandonedOne() {
    Report report = run.second(100).latest;
    assertThat(Summary.status(report, dir, report.updatedAt().plusSeconds(1)).get(0))
        .startsWith("RUNNING");
    assertThat(Summary.status(report, dir, report.updatedAt().plusSeconds(90)).get(0))
        .startsWith("INCONCLUSIVE: the run did not finish");
  }

  @Test
  void readingNamesWhatIsWrong() throws IOException {
    assertThatThrownBy(() -> Report.read(dir.resolve("none")))
        .hasMessageContaining("no report.json");
    Files.writeString(dir.resolve("report.json"), "{\"format\": 2}");
    assertThatThrownBy(() -> Report.read(dir)).hasMessageContaining("not a report of format 1");
    Files.writeString(dir.resolve("report.json"), "{\"format\": 1}");
    assertThatThrownBy(() -> Report.read(dir)).hasMessageContaining("damaged");
  }

  private static void assertHolds(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry((name, value) -> assertHolds(actual.required(name), value));
    } else if (expected.isArray()) {
      assertThat(actual.size()).isEqualTo(expected.size());
      for (int i = 0; i < expected.size(); i++) {
        assertHolds(actual.get(i), expected.get(i));
      }
    } else {
      assertThat(actual).isEqualTo(expected);
    }
  }

  private JsonNode json() {
    return ReportJson.MAPPER.readTree(dir.resolve("report.json"));
  }

  private Document page() throws IOException {
    return Jsoup.parse(dir.resolve("report.html"));
  }

  private Element junit() throws Exception {
    return DocumentBuilderFactory.newDefaultInstance()
        .newDocumentBuilder()
        .parse(dir.resolve("junit.xml").toFile())
        .getDocumentElement();
  }
}
