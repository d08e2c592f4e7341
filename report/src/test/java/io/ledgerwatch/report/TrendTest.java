package io.ledgerwatch.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.view.TrendPage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;

class TrendTest {
  private static final String KILL = RunFigures.OUTAGE + "kill member";

  @Test
  void anOutageThatHasDoubledIsARegression() {
    assertThat(worse(0.2, night(22_000), night(90_000), night(21_000), night(47_000)))
        .containsExactly(KILL);
    assertThat(worse(1.5, night(22_000), night(47_000))).isEmpty();
    assertThat(worse(0.2, night(22_000), night(26_000))).isEmpty();
    assertThat(worse(0.2, night(47_000), night(22_000))).isEmpty();
  }

  @Test
  void aDifferenceWithinTheResolutionIsNone() {
    assertThat(worse(0.2, night(600), night(1500))).isEmpty();
    assertThat(worse(0.2, night(600), night(1700))).containsExactly(KILL);
    assertThat(worse(0.2, steady(10, 1000), steady(10, 2500))).isEmpty();
  }

  @Test
  void aSlowerStoreIsARegressionButOneBadMomentIsNot() {
    FakeRun hiccup = new FakeRun().serve(20_000, 10, 2000).serve(500, 10, 400_000);
    assertThat(worse(0.2, steady(10, 2000), folder(hiccup.pass()))).isEmpty();
    assertThat(worse(0.2, steady(10, 2000), steady(10, 40_000)))
        .containsExactly(RunFigures.MEDIAN, RunFigures.P99);
    assertThat(worse(0.2, steady(10, 2000), steady(7, 2000))).containsExactly(RunFigures.RATE);
    assertThat(worse(0.2, steady(7, 2000), steady(10, 2000))).isEmpty();
  }

  @Test
  void aReleaseThatMeasuredNoOutageIsNotTakenToHaveHadNone() throws IOException {
    Trend.Folder old = folder(Report.read(Path.of("src/test/resources/format-1")));
    assertThat(Trend.of(List.of(old, night(22_000)), 0.2, false).comparisons())
        .extracting(Trend.Comparison::figure)
        .containsExactly(RunFigures.RATE);
    assertThat(new TrendPage(Trend.of(List.of(old, night(22_000)), 0.2, false)).lines())
        .last()
        .asString()
        .contains("not compared", "kill member, 22.0 s");
    assertThat(worse(0.2, old, old, night(22_000), night(23_000))).doesNotContain(KILL);
  }

  @Test
  void theDrawsOfCampaignsAreNoRegressionButALongerFailoverIs() {
    Random random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      int runs = 1 + i % 10;
      assertThat(
              worse(
                  0.2,
                  drawn(random.longs(runs, 1000, 5000)),
                  drawn(random.longs(runs, 1000, 5000))))
          .isEmpty();
      assertThat(
              worse(
                  0.2,
                  drawn(random.longs(runs, 19_000, 25_000)),
                  drawn(random.longs(runs, 44_000, 50_000))))
          .containsExactly(KILL);
    }
  }

  @Test
  void thePageChartsEachKindAndKeepsNamesAsText() {
    String markup = "</title><script>alert(1)</script>";
    Trend.Folder last = new Trend.Folder(markup, Verdict.PASS, false, night(47_000).runs());
    Document page =
        Jsoup.parse(new TrendPage(Trend.of(List.of(night(22_000), last), 0.2, false)).html());
    assertThat(page.select("script")).isEmpty();
    assertThat(page.select("header").text())
        .contains("WORSE " + markup, "outage on kill member: 47.0 s, against 22.0 s");
    assertThat(page.select("figcaption b").eachText())
        .containsExactly("Outage on kill member, s", "Commits a second", "The store's latency, ms");
  }

  @Test
  void aNightThatDidNotPassIsNeverHeadedSteady() {
    assertThat(Stream.of(Verdict.PASS, Verdict.FAIL, Verdict.INCONCLUSIVE))
        .map(verdict -> new Trend.Folder("last", verdict, false, night(1000).runs()))
        .map(last -> new TrendPage(Trend.of(List.of(night(1000), last), 0.2, false)).word())
        .containsExactly("STEADY", "FAILED", "INCONCLUSIVE");
  }

  private static List<String> worse(double allowed, Trend.Folder... nights) {
    return Trend.of(List.of(nights), allowed, false).comparisons().stream()
        .filter(Trend.Comparison::regressed)
        .map(Trend.Comparison::figure)
        .toList();
  }

  /** All are equally long, and have the same commits. */
  private static Trend.Folder night(long outageMillis) {
    FakeRun run = new FakeRun().serve(5000, 10, 2000).stop(outageMillis, Outage.Cause.STORE);
    run.serve(5000, 10, 2000).stop(100_000 - outageMillis, Outage.Cause.HARNESS);
    run.reporter.fault(new AppliedFault(1, "kill", List.of("member-1"), 5000, 6000L, ""));
    return folder(run.pass());
  }

  private static Trend.Folder steady(long commitsATenth, long micros) {
    return folder(new FakeRun().serve(20_000, commitsATenth, micros).pass());
  }

  private static Trend.Folder folder(Report report) {
    return new Trend.Folder("night", report.verdict(), false, List.of(RunFigures.of(report)));
  }

  private static Trend.Folder drawn(LongStream outages) {
    return new Trend.Folder(
        "campaign",
        Verdict.PASS,
        true,
        outages
            .mapToObj(
                millis ->
                    new RunFigures(
                        null, List.of(), Map.of(KILL, new RunFigures.Figure(millis, 1000))))
            .toList());
  }
}
