package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.hunt.Charter;
import io.ledgerwatch.cli.hunt.Seeds;
import io.ledgerwatch.report.ReportJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrendCommandTest {
  private static final String RELEASED =
      """
      {"name":"seed-1","verdict":"pass","seed":1,"failure":null,"text":"","faults":{},"verified":5,"at_millis":9""";

  @TempDir Path dir;

  private final StringWriter errors = new StringWriter();

  @Test
  void aLongerOutageIsStatus4AlsoBesideACampaignOfTheRelease() throws IOException {
    String old = campaign("old", RELEASED + "}");
    assertThat(trend(old, night(22_000), night(23_000))).isZero();
    assertThat(trend(old, night(22_000), night(47_000), "--max-regression=150%")).isZero();
    assertThat(trend(old, night(22_000), night(47_000))).isEqualTo(4);
    assertThat(dir.resolve("out/trend.json")).content().contains("\"regressed\" : true");
    assertThat(dir.resolve("out/index.html")).content().contains("47.0 s, against 22.0 s");
  }

  @Test
  void campaignsOfTheSameSeedsGetNoAllowanceForTheirDraws() throws IOException {
    assertThat(trend(night(3500), night(4000))).isZero();
    assertThat(trend(night(3500), night(10_700))).isEqualTo(4);
  }

  @Test
  void anOutageThatEarlierNightsHaveExceededIsNoRegression() throws IOException {
    assertThat(trend(night(4500), night(6100), night(4400), night(4600), night(6000)))
        .as("within the earlier nights' spread")
        .isZero();
    assertThat(trend(night(4500), night(6100))).as("one more round of an election").isZero();
    assertThat(trend(night(4500), night(4400), night(4600), night(4550), night(9000))).isEqualTo(4);
  }

  @Test
  void theSameSeedsDrawOtherFaultsFromAnotherPlan() throws IOException {
    assertThat(trend(ofPlan("a", night(3500)), ofPlan("a", night(10_700)))).isEqualTo(4);
    assertThat(trend(ofPlan("a", night(3500)), ofPlan("b", night(10_700)))).isZero();
  }

  @Test
  void badInputIsNamed() throws IOException {
    assertThat(trend(dir.toString())).isEqualTo(2);
    assertThat(trend(campaign("torn", RELEASED))).isEqualTo(2);
    assertThat(trend(night(1), "--max-regression=0.2")).isEqualTo(2);
    assertThat(trend(campaign("out", RELEASED + "}"))).isEqualTo(2);
    assertThat(errors.toString())
        .contains("neither report.json nor", "results.jsonl:1", "such as 20%", "holds a campaign");
  }

  private String night(long millis) throws IOException {
    String figures =
        """
        ,"figures":{"started_at":null,"releases":[],"figures":{"outage_millis: kill":{"value":%d,"resolution":1000}}}}"""
            .formatted(millis);
    return campaign("night-" + millis, RELEASED + figures);
  }

  private String campaign(String name, String line) throws IOException {
    Path folder = Files.createDirectories(dir.resolve(name));
    Files.writeString(folder.resolve("results.jsonl"), line);
    return folder.toString();
  }

  private int trend(String... words) {
    Stream<String> all =
        Stream.concat(Stream.of("trend", "--out=" + dir.resolve("out")), Stream.of(words));
    return Main.commandLine().setErr(new PrintWriter(errors)).execute(all.toArray(String[]::new));
  }

  private static String ofPlan(String identity, String night) throws IOException {
    Charter charter =
        new Charter(
            Seeds.of("1..1", "1/1"),
            identity,
            "release 0.6.0",
            "etcd",
            "seed = 1",
            List.of(),
            List.of(),
            false,
            Charter.Stage.FINISHED);
    Files.writeString(
        Path.of(night, "campaign.json"), ReportJson.MAPPER.writeValueAsString(charter));
    return night;
  }
}
