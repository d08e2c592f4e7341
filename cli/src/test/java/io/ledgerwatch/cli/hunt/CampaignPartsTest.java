package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.trial.CollectCommand;
import io.ledgerwatch.report.Objectives;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.view.CampaignChanges;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.node.ObjectNode;

class CampaignPartsTest {
  private static final PlanFile PLAN =
      PlanFile.of("plan", "store = {kind='etcd', endpoints=['a:1', 'b:1']}");

  @TempDir Path dir;
  private int folders;
  private Path out = Path.of("");

  /**
   * Each run is a word: its verdict, "slow" if it missed an objective, or "calm" if it had no
   * election.
   */
  private Path part(PlanFile plan, String part, Charter.Stage stage, String... runs)
      throws IOException {
    CampaignFolder folder =
        new CampaignFolder(Files.createDirectory(dir.resolve("part-" + ++folders)));
    Seeds seeds = Seeds.of("11..14", part);
    long[] own = seeds.stream().toArray();
    for (int i = 0; i < runs.length; i++) {
      Verdict verdict =
          Map.of("fail", Verdict.FAIL, "inconclusive", Verdict.INCONCLUSIVE)
              .getOrDefault(runs[i], Verdict.PASS);
      ObjectNode line =
          ReportJson.MAPPER.valueToTree(
              RunResult.bare("seed-" + own[i], verdict, own[i], null, runs[i], 0));
      line.put("elections", runs[i].equals("calm") ? 0 : 1);
      if (runs[i].equals("slow")) {
        line.putArray("missed_objectives").add("max_outage: 47 s");
      }
      folder.add(line);
    }
    folder.show(
        Charter.of(seeds, plan.plan(), Set.of(), List.of()).with(seeds, List.of(), true, stage),
        List.of(),
        List.of());
    return folder.dir();
  }

  private Path part(String part, String... runs) throws IOException {
    return part(PLAN, part, Charter.Stage.FINISHED, runs);
  }

  private int collect(Path... parts) throws IOException {
    out = dir.resolve("whole-" + ++folders);
    String[] arguments =
        Stream.concat(Stream.of(parts).map(Path::toString), Stream.of("--out=" + out))
            .toArray(String[]::new);
    return CommandLine.populateCommand(new CollectCommand(), arguments).call();
  }

  @Test
  void aPartHasEveryNthSeedFromItsOwn() {
    assertThat(Seeds.of("10..17", "2/3").stream()).containsExactly(11L, 14L, 17L);
    for (String bad : List.of("0/2", "3/2", "1/0", "1", "a/b")) {
      assertThatThrownBy(() -> Seeds.of("1..9", bad)).hasMessageContaining("--part " + bad);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "pass, calm, 0, 0, 0",
    "pass, slow, 4, 1, 0",
    "inconclusive, slow, 3, 1, 1",
    "inconclusive, fail, 1, 1, 1",
    "calm, calm, 3, 0, 1"
  })
  void thePartsHaveOneStatus(String one, String other, int status, int failures, int errors)
      throws IOException {
    assertThat(collect(part("2/2", "calm", other), part("1/2", "calm", one))).isEqualTo(status);
    assertThat(Results.ofCampaign(out.resolve("results.jsonl")))
        .extracting(RunResult::seed)
        .containsExactly(11L, 12L, 13L, 14L);
    assertThat(out.resolve("junit.xml"))
        .content()
        .contains("failures=\"%d\" errors=\"%d\"".formatted(failures, errors));
  }

  @Test
  void aMissingPartIsInconclusiveThoughAnotherIsDoubledAndCanBeAddedLater() throws IOException {
    Path first = part("1/2", "pass", "pass");
    assertThat(collect(first, first, dir.resolve("never-fetched"))).isEqualTo(3);
    assertThat(out.resolve("index.html")).content().contains("Part 2/2 is missing");
    assertThat(Results.ofCampaign(out.resolve("results.jsonl"))).hasSize(2);
    assertThat(collect(out, part("2/2", "pass", "pass"))).isZero();
  }

  @Test
  void aPartThatWasKilledOrLostLinesIsInconclusiveAndOneThatRanOutOfTimeIsNot() throws IOException {
    Path first = part("1/2", "pass", "pass");
    Path killed = part(PLAN, "2/2", Charter.Stage.UNFINISHED, "pass");
    Files.writeString(killed.resolve("results.jsonl"), "{\"name\":\"se", StandardOpenOption.APPEND);
    assertThat(killed.resolve("junit.xml")).content().contains("has not finished");
    assertThat(collect(first, killed)).isEqualTo(3);
    assertThat(collect(first, part("2/2", "pass"))).isEqualTo(3);
    assertThat(collect(first, part(PLAN, "2/2", Charter.Stage.STOPPED, "pass"))).isZero();
    assertThat(collect(first, killed, part("2/2", "pass", "pass"))).isZero();
  }

  @Test
  void aSecondTryHidesNoFailureAndItsReportComesAlong() throws IOException {
    Path red = part("1/2", "fail", "pass");
    Files.writeString(Files.createDirectory(red.resolve("seed-11")).resolve("report.html"), "red");
    assertThat(collect(part("1/2", "pass", "pass"), red, part("1/2", "pass", "pass"))).isOne();
    assertThat(out.resolve("seed-11/report.html")).hasContent("red");
    assertThat(out.resolve("index.html")).content().contains("seed-11/report.html");
  }

  @Test
  void aPartOfAnotherCampaignIsRefusedAndOneOnAnotherClusterIsNot() throws IOException {
    Path first = part("1/2", "pass", "pass");
    Path otherPlan = part(PLAN.set("load.rate=7"), "2/2", Charter.Stage.FINISHED, "pass", "pass");
    assertThatThrownBy(() -> collect(first, otherPlan)).hasMessageContaining("their plans");
    assertThatThrownBy(() -> collect(first, part("2/3", "pass")))
        .hasMessageContaining("numbers of parts");
    assertThatThrownBy(() -> collect(first, dir)).hasMessageContaining("no part of a campaign");
    PlanFile elsewhere = PLAN.set("store.endpoints=['c:1', 'd:1']");
    assertThat(collect(first, part(elsewhere, "2/2", Charter.Stage.FINISHED, "pass", "pass")))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aPartThatRanOutOfTimeAndLostItsLastLineIsNoPass(int charactersLeft) throws IOException {
    Path stopped = part(PLAN, "1/1", Charter.Stage.STOPPED, "pass", "fail");
    Path file = stopped.resolve("results.jsonl");
    String lines = Files.readString(file);
    Files.writeString(file, lines.substring(0, lines.indexOf('\n') + 1 + charactersLeft));
    assertThat(collect(stopped)).isEqualTo(3);
    assertThat(collect(out)).isEqualTo(3);

    Files.createFile(
        Files.createDirectories(stopped.resolve("seed-12/evidence")).resolve("violation-1.zip"));
    assertThat(collect(stopped)).isOne();
    assertThat(out.resolve("seed-12/evidence/violation-1.zip")).exists();
    assertThat(trendOf(stopped)).isEqualTo("fail");
  }

  @ParameterizedTest
  @CsvSource({
    "1/1, STOPPED, pass, pass",
    "1/1, STOPPED, calm, inconclusive",
    "1/1, UNFINISHED, pass, inconclusive",
    "1/1, UNFINISHED, , inconclusive",
    "1/2, STOPPED, pass, inconclusive",
    "1/2, UNFINISHED, fail, fail"
  })
  void trendAgreesWithCollectThoughOnlyTheResultsAreKept(
      String part, Charter.Stage stage, String run, String verdict) throws IOException {
    var unused = collect(part(PLAN, part, stage, Stream.ofNullable(run).toArray(String[]::new)));
    Path kept = Files.createDirectory(dir.resolve("kept"));
    Files.copy(out.resolve("results.jsonl"), kept.resolve("results.jsonl"));
    assertThat(List.of(trendOf(out), trendOf(kept))).containsOnly(verdict);
  }

  @ParameterizedTest
  @CsvSource({"HISTORY_LOST, 3", "INTERRUPTED, 0"})
  void aSecondTryHidesNoInconclusiveRunWhoseLineWasLost(ReasonCode why, int status)
      throws IOException {
    Path killed = part(PLAN, "2/2", Charter.Stage.UNFINISHED, "pass");
    Reporter.Setup setup =
        new Reporter.Setup(
            PLAN.plan().toTree(), Duration.ofSeconds(9), 1, List.of("primary"), Objectives.NONE);
    ReportJson.MAPPER.writeValue(
        Files.createDirectory(killed.resolve("seed-14")).resolve(Report.FILE),
        new Reporter(setup, InstantSource.system(), List.of())
            .finish(List.of(new Reason(why, "It ended so."))));

    assertThat(collect(part("1/2", "pass", "pass"), killed, part("2/2", "pass", "pass")))
        .isEqualTo(status);
  }

  /** The copy's path would be too long, which fails as a full disk does. */
  @Test
  void aViolationIsAFailThoughItsRunCannotBeCopied() throws IOException {
    Path red = part(PLAN, "1/1", Charter.Stage.STOPPED, "fail");
    String deep = ("d".repeat(200) + "/").repeat(11);
    Files.createDirectories(red.resolve("seed-11").resolve(deep));

    assertThat(
            CommandLine.populateCommand(
                    new CollectCommand(), red.toString(), "--out=" + dir.resolve(deep))
                .call())
        .isOne();
    assertThat(dir.resolve(deep).resolve("junit.xml")).content().contains("failures=\"1\"");
  }

  @Test
  void partsMayDifferInTheCountsOfNodesThatFollowTheirCores() throws IOException {
    PlanFile larger = PLAN.set("harness.worker_nodes=7");
    Path second = part(larger, "2/2", Charter.Stage.FINISHED, "pass", "fail");
    assertThat(collect(part("1/2", "pass", "pass"), second)).isOne();
  }

  @Test
  void aPartThatDiedAsItBeganIsMissingAndHidesNoViolation() throws IOException {
    Path stillborn = Files.createDirectory(dir.resolve("stillborn"));
    Files.createFile(stillborn.resolve("campaign.lock"));
    assertThat(collect(part("1/2", "pass", "pass"), stillborn)).isEqualTo(3);
    assertThat(collect(part("1/2", "fail", "pass"), stillborn)).isOne();

    Path red = part("2/2", "pass", "fail");
    Files.writeString(red.resolve("campaign.json"), "{\"se");
    assertThat(collect(part("1/2", "pass", "pass"), red)).isOne();
    Files.delete(red.resolve("campaign.json"));
    assertThat(collect(part("1/2", "pass", "pass"), red)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"pass, 3", "fail, 1"})
  void aTornLineHidesNoneAfterIt(String last, int status) throws IOException {
    Path torn = part(PLAN, "1/1", Charter.Stage.STOPPED, "pass", last);
    Path file = torn.resolve("results.jsonl");
    Files.writeString(file, Files.readString(file).replaceFirst("seed-11.*", ""));

    assertThat(collect(torn)).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"store.upgrade_to, /a/etcd, /b/etcd", "store.options.balanced_readers, a:1, b:1"})
  void partsMayDifferInAPathOrAnAddress(String key, String one, String other) throws IOException {
    PlanFile plan = PlanFile.of("plan", "store.kind = 'etcd'");
    assertThat(
            collect(
                part(plan.set(key + "=" + one), "1/2", Charter.Stage.FINISHED, "pass", "fail"),
                part(plan.set(key + "=" + other), "2/2", Charter.Stage.FINISHED, "pass", "pass")))
        .isOne();
  }

  @Test
  void partsOfTwoReleasesAreRefused() throws IOException {
    Path old = part("1/2", "pass", "pass");
    Path file = old.resolve("campaign.json");
    ObjectNode charter = (ObjectNode) ReportJson.MAPPER.readTree(file);
    Files.writeString(file, charter.without(List.of("release", "ingredients")).toString());

    assertThat(collect(old)).isEqualTo(3);
    assertThatThrownBy(() -> collect(old, part("2/2", "pass", "pass")))
        .hasMessageContainingAll("0.5.0", "two releases");
  }

  @Test
  void aRunsPlanIsCopiedAndItsDiskImagesAreNot() throws IOException {
    Path red = part(PLAN, "1/1", Charter.Stage.STOPPED, "fail");
    Files.createFile(Files.createDirectories(red.resolve("seed-11/state/disks")).resolve("a.img"));
    Files.createFile(red.resolve("seed-11.toml"));

    assertThat(collect(red)).isOne();
    assertThat(out.resolve("seed-11.toml")).exists();
    assertThat(out.resolve("seed-11/state")).isEmptyDirectory();
  }

  @Test
  void thePageBlamesNoIngredientOfAnotherTable() {
    Plan plan = PlanFile.of("plan", "store.kind = 'postgresql'").plan();
    List<String> names = List.of("balance-index", "deposit-after-insert");
    List<RunResult> runs = new ArrayList<>();
    for (int seed : List.of(1, 2)) {
      String failure = "wrong-statement-each-deposit-has-its-wallet";
      ObjectNode line =
          ReportJson.MAPPER.valueToTree(
              RunResult.bare("seed-" + seed, Verdict.FAIL, seed, failure, "", 0));
      names.forEach(name -> line.withObjectProperty("ingredients").put(name, 1));
      runs.add(ReportJson.MAPPER.treeToValue(line, RunResult.class));
    }
    Charter charter = Charter.of(Seeds.of("1..2", "1/1"), plan, Set.of(), names);

    assertThat(
            new CampaignFolder(dir)
                .page(charter, runs, CampaignChanges.NONE, List.of(), null)
                .byIngredient(runs))
        .containsOnlyKeys("deposit-after-insert");
  }

  private String trendOf(Path night) {
    Path trend = dir.resolve("trend");
    var unused =
        CommandLine.populateCommand(new TrendCommand(), night.toString(), "--out=" + trend).call();
    return ReportJson.MAPPER
        .readTree(trend.resolve("trend.json"))
        .at("/nights/0/verdict")
        .asString();
  }
}
