package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.trial.CampaignCommand;
import io.ledgerwatch.cli.trial.CollectCommand;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.view.CampaignProgress;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.node.ObjectNode;

/** A stored run that failed stands in for one whose launcher died before it reported that. */
class SavedFindingsTest {
  private static final Plan PLAN = PlanFile.of("plan", "duration = '1s'").plan();
  private static final Charter CHARTER =
      Charter.of(Seeds.of("1", "1/1"), PLAN, Set.of(), List.of());

  @TempDir Path dir;
  private Path night = Path.of("");
  private Path run = Path.of("");
  private Report whole;

  @BeforeEach
  void leaveTheFindingOnlyWithTheNodes() throws IOException {
    night = Files.createDirectory(dir.resolve("night"));
    run = night.resolve("seed-1");
    new CampaignFolder(night).show(CHARTER, List.of(), List.of());
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of("src/test/resources/release-0.5.0.zip"));
        Stream<Path> files = Files.walk(zip.getPath("failed"))) {
      for (Path file : files.toList()) {
        Files.copy(file, run.resolve(zip.getPath("failed").relativize(file).toString()));
      }
    }
    whole = Report.read(run);
    ObjectNode early = ReportJson.MAPPER.valueToTree(whole);
    early.put("verdict", "inconclusive").put("ended", false).putArray("violations");
    early.putArray("reasons");
    Files.writeString(run.resolve(Report.FILE), early.toString());
    PathUtils.deleteDirectory(run.resolve("evidence"));
  }

  @Test
  void aResumedCampaignKeepsTheRunAndWritesItsEvidence() throws IOException {
    assertThat(Resumption.take(new CampaignFolder(night), CHARTER, PLAN).results())
        .extracting(RunResult::verdict)
        .containsExactly(Verdict.FAIL);
    requireReported(run);
  }

  @Test
  void collectCountsItAndWritesItsEvidenceOnlyInTheNewFolder() throws IOException {
    Path out = dir.resolve("out");
    assertThat(collect(out, night)).isOne();
    requireReported(out.resolve("seed-1"));
    assertThat(run.resolve("evidence")).doesNotExist();
  }

  @Test
  void statusCountsItThoughTheCampaignLastSaidThatNoneFailed() throws IOException {
    ReportJson.MAPPER.writeValue(
        night.resolve("progress.json"),
        new CampaignProgress(Instant.EPOCH, 1, 0, List.of(), List.of(), null));

    assertThat(String.join("\n", new CampaignFolder(night).status()))
        .contains("STOPPED", "and 1 failed", "seed-1");
  }

  @Test
  void shrinkKeepsATryThatFailedInAnotherWay() throws IOException {
    ObjectNode original = ReportJson.MAPPER.valueToTree(whole);
    original.get("violations").forEach(one -> ((ObjectNode) one).put("kind", "stray-write"));
    HeldFolder out = HeldFolder.of(night);
    Tries tries = new Tries(PLAN, ReportJson.MAPPER.treeToValue(original, Report.class), out);

    assertThat(tries.judge(new RunProcess(out, "seed-1", PLAN))).isFalse();
    assertThat(tries.others()).singleElement().asString().contains("missing-leg", run.toString());
    requireReported(run);
  }

  @Test
  void aCampaignWhoseFolderWasMovedLeavesAloneTheOneThatHasItsName() throws IOException {
    CampaignFolder old = new CampaignFolder(HeldFolder.of(night));
    Path aside = Files.move(night, dir.resolve("aside"));
    Path tonights = Files.createDirectories(run);
    RunProcess seed = new RunProcess(old.held(), "seed-1", PLAN);

    assertThat(seed.settle().hasAFinding()).isTrue();
    requireReported(aside.resolve("seed-1"));
    old.add(RunResult.bare("seed-1", Verdict.PASS, 1, null, "", 0));
    old.show(CHARTER, List.of(), List.of());
    seed.delete();
    assertThatThrownBy(seed::execute).hasMessageContaining("was moved");
    assertThat(night.toFile().list()).containsExactly("seed-1");
    assertThat(tonights).isEmptyDirectory();
  }

  /** Nothing listens at the endpoint, as if the dead run had killed every member. */
  @Test
  void theOldRunsAreTakenUpBeforeTheStoreIsAsked() throws IOException {
    try (Socket bound = new Socket()) {
      bound.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Path file = dir.resolve("plan.toml");
      Files.writeString(
          file,
          "load = {workers = 4, rate = 100}\nstore = {kind = 'mongodb', endpoints = ['127.0.0.1:%d']}"
              .formatted(bound.getLocalPort()));
      Charter charter =
          Charter.of(CHARTER.seeds(), PlanFile.read(file).plan(), Set.of(), List.of());
      new CampaignFolder(night).show(charter, List.of(), List.of());
      PathUtils.cleanDirectory(run);
      CampaignCommand resume =
          CommandLine.populateCommand(
              new CampaignCommand(), file + "", "--seeds=1", "--resume", "--out=" + night);

      assertThatThrownBy(resume::call).hasMessageContaining("MongoDB");
      assertThat(run).doesNotExist();
    }
  }

  @Test
  void aResumeThatIsRefusedLeavesAFinishedNightAsItWas() throws IOException {
    Path file = Files.writeString(dir.resolve("plan.toml"), "duration = '1s'");
    CampaignFolder folder = new CampaignFolder(night);
    List<RunResult> results = UnlistedRuns.in(night, CHARTER.seeds(), List.of()).failures();
    var unused = folder.add(results.get(0));
    folder.show(CHARTER.at(Charter.Stage.FINISHED), results, List.of());
    String closed = Files.readString(night.resolve(CampaignFolder.RESULTS));
    CampaignCommand resume =
        CommandLine.populateCommand(
            new CampaignCommand(),
            file + "",
            "--seeds=1",
            "--resume",
            "--out=" + night,
            "--compare=" + dir.resolve("gone"));

    assertThatThrownBy(resume::call).hasMessageContaining("gone");
    assertThat(night.resolve(CampaignFolder.RESULTS)).hasContent(closed);
  }

  @ParameterizedTest
  @CsvSource({"plan.toml, ''", "wiring.json, {", "identity, ''", "none, ''"})
  void aHostThatIsEmptyOrDamagedHidesNoViolation(String file, String text) throws IOException {
    Path other = Files.createDirectory(dir.resolve("other"));
    if (!file.equals("none")) {
      PathUtils.copyDirectory(run, other);
      Files.writeString(other.resolve("state").resolve(file), text);
    }
    Path out = dir.resolve("out");

    assertThat(collect(out, other, run)).isOne();
    requireReported(out);
    assertThat(Report.read(out).warnings()).anyMatch(one -> one.contains(other + " is left out"));
  }

  /** A folder in the place of a file fails as a full disk does. */
  @Test
  void aRunsViolationIsAFailThoughACopyFails() throws IOException {
    Files.deleteIfExists(run.resolve("planted.jsonl"));
    Files.createDirectory(run.resolve("planted.jsonl"));
    Path out = dir.resolve("out");

    assertThat(collect(out, run)).isOne();
    assertThat(out.resolve(Report.FILE)).doesNotExist();
  }

  @Test
  void aJobCountsWhicheverHostRanIt() throws IOException {
    Path other = dir.resolve("other");
    PathUtils.copyDirectory(run, Files.createDirectory(other));
    for (Path host : List.of(run, other)) {
      ObjectNode report = ReportJson.MAPPER.valueToTree(whole);
      report
          .withObjectProperty("coverage")
          .putArray("ingredients")
          .addPOJO(
              new Coverage.IngredientUse("vacuum", "upkeep", host.equals(run) ? 0 : 64, 0, ""));
      ReportJson.MAPPER.writeValue(host.resolve(Report.FILE), report);
    }
    Path out = dir.resolve("out");

    assertThat(collect(out, run, other)).isOne();
    assertThat(Report.read(out).coverage().ingredients())
        .map(Coverage.IngredientUse::worked)
        .containsExactly(64L);
  }

  private static int collect(Path out, Path... folders) throws IOException {
    String[] words =
        Stream.concat(Stream.of(folders).map(Path::toString), Stream.of("--out=" + out))
            .toArray(String[]::new);
    return CommandLine.populateCommand(new CollectCommand(), words).call();
  }

  private void requireReported(Path folder) throws IOException {
    Report report = Report.read(folder);
    assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    assertThat(report.violations().get(0).firstBadCommit())
        .isEqualTo(whole.violations().get(0).firstBadCommit());
    assertThat(folder.resolve("evidence/violation-1.zip")).isNotEmptyFile();
  }
}
