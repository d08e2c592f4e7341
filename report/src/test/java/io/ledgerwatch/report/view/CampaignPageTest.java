package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.FakeRun;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;

class CampaignPageTest {
  @Test
  void aFailureIsToldWithItsFaultItsSettingsAndItsFiles() {
    Document page = Jsoup.parse(underWay().html());
    assertThat(page.select(".violation").text())
        .contains(
            "The store lost 189 transfers that it had acknowledged.",
            "kill member-1",
            "synchronous_mode = <off>",
            "commits wait for no standby");
    assertThat(page.select(".violation .files a").eachAttr("href"))
        .containsExactly("./seed-1/evidence/violation-1.zip", "./seed-1/logs/member-1.log");
  }

  @Test
  void aFailureWhoseTimeIsNotKnownIsGivenNone() {
    assertThat(Jsoup.parse(underWay().html()).text()).contains("First found after 1.0 s. To cut");
    assertThat(Jsoup.parse(failedAfter(0).html()).text()).doesNotContain("First found");
  }

  @Test
  void whatChangedSinceTheLastNightComesWithThePlansKeysAndTheStoresOwnSettings() {
    assertThat(underWay().changes())
        .containsExactly(
            "The plan's load.rate was 100, and is now 200.",
            "The store's synchronous_mode was on, and is now <off>.",
            "New: lost-history on one copy.",
            "Seed 1 was pass, and is now fail.");
  }

  @Test
  void theStatusOfACampaignThatNoLongerWritesIsStopped() {
    assertThat(underWay().status(FakeRun.START.plusSeconds(5)))
        .startsWith("RUNNING: 1 of 200 seeds are done, and 1 failed")
        .anyMatch(line -> line.contains("in about 1 h 0 min, at 03:00 UTC on 2027-01-05"))
        .anyMatch(line -> line.endsWith("lost-history on one copy: seed-1"));
    assertThat(underWay().status(FakeRun.START.plusSeconds(600)))
        .first()
        .asString()
        .startsWith("STOPPED")
        .contains("--resume");
  }

  static CampaignPage underWay() {
    return failedAfter(1000);
  }

  private static CampaignPage failedAfter(long millis) {
    FakeRun run = on("<off>");
    run.reporter.warn("commits wait for no standby");
    run.reporter.fault(new AppliedFault(1, "kill", List.of("member-1"), 5000, 15_000L, ""));
    run.findings = List.of(FakeRun.loss("a", 189));
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    Report failed = run.second(1000).reporter.finish(List.of());
    return new CampaignPage(
        "postgresql",
        List.of(RunResult.of("seed-1", 1, failed, true, millis)),
        CampaignChanges.since(
            List.of(RunResult.of("seed-1", 1, on("on").pass(), true, 1000)),
            ReportJson.MAPPER.readTree("{\"seed\": 1, \"load\": {\"rate\": 100, \"workers\": 4}}"),
            ReportJson.MAPPER.readTree("{\"seed\": 2, \"load\": {\"rate\": 200, \"workers\": 4}}")),
        List.of(),
        List.of(),
        (name, result) -> true,
        List.of(),
        Set.of("seed-1"),
        Map.of("seed-1", failed),
        "",
        new CampaignProgress(
            FakeRun.START,
            200,
            1,
            List.of("seed-1"),
            List.of(
                new CampaignProgress.Running("seed-2", "opening"),
                CampaignProgress.Running.of("seed-3", Optional.of(failed))),
            FakeRun.START.plusSeconds(3600)));
  }

  private static FakeRun on(String mode) {
    FakeRun run = new FakeRun();
    Map<String, String> settings = Map.of("synchronous_mode", mode);
    run.reporter.coverage(
        new Coverage(
            "0.6.0",
            List.of(new Coverage.Member("primary", "member-1", "db1:5432", null, null, settings)),
            List.of()));
    return run.serve(20_000, 10, 2000);
  }
}
