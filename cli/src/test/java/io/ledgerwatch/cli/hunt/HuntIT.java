package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.Objectives;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.view.RunResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HuntIT {
  @TempDir Path dir;

  /** The bug has only a quarter of a second in which to strike, before a drawn cut. */
  @Test
  @Tag("own-cores")
  void aCampaignFindsABugAndShrinkDropsTheFaultsThatItDoesNotNeed() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "4s"
        bank = {accounts = 90, total = 90_000}
        load = {workers = 4, rate = 300}
        bugs = [{name = "torn-commit", at = "1s"}]
        faults = [{at = "200ms", action = "pause", target = "log-1", for = "1s"}]
        """);

    Program campaign =
        Program.run(dir, "campaign plan.toml --seeds 1..9 --until-failure --jobs 1 --out night");
    assertThat(campaign.status()).as(campaign.errors()).isEqualTo(1);
    assertThat(Results.ofCampaign(dir.resolve("night/results.jsonl")))
        .singleElement()
        .extracting(RunResult::name, RunResult::verdict, RunResult::failure)
        .containsExactly("seed-1", Verdict.FAIL, "missing-leg on several copies");
    assertThat(dir.resolve("night/index.html"))
        .content()
        .contains("seed-1/report.html", "only part of a transfer");

    Program shrink = Program.run(dir, "shrink night/seed-1 --tries 1 --repeats 1 --out small");
    assertThat(shrink.status()).as(shrink.errors()).isZero();
    assertThat(shrink.output()).contains("missing-leg in 1 of 1");
    Plan small = PlanFile.read(dir.resolve("small/plan.toml")).plan();
    assertThat(small.faults()).isEmpty();
    assertThat(small.bugs()).hasSize(1);

    // The plan is valid, and only a run finds that its adapter's program does not start.
    Files.writeString(
        dir.resolve("night/seed-1/state/plan.toml"),
        "store = {kind = 'remote', endpoints = ['a'], options = {command = 'exit 7'}}");
    Program refused = Program.run(dir, "shrink night/seed-1 --out none");
    assertThat(refused.status()).as(refused.output()).isEqualTo(2);
    assertThat(refused.errors()).contains("ended with status 7");
  }

  /** The list of moves takes much longer than the plan's second of load. */
  @Test
  void aSharedCampaignHoldsTheLeaderUntilAnElectionAndIsCollected() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "1s"
        bank = {accounts = 90, total = 90_000}
        load = {workers = 4, rate = 100}
        """);
    for (int part : List.of(1, 2)) {
      Program campaign =
          Program.run(
              dir, "campaign plan.toml --seeds 0 --part %d/2 --out part-%<d".formatted(part));
      assertThat(campaign.status()).as(campaign.output()).isZero();
    }
    assertThat(Program.run(dir, "collect part-1 part-2 --out night").status()).isZero();
    RunResult run = Results.ofCampaign(dir.resolve("night/results.jsonl")).get(0);
    assertThat(run.faults()).containsKey("isolate");
    assertThat(run.elections()).isPositive();
    assertThat(dir.resolve("night/junit.xml")).content().contains("seed-0", "errors=\"0\"");
  }

  @Test
  void aClusterThatStaysUnwellEndsTheCampaign() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        bank.accounts = 90
        load = {workers = 4, rate = 100}
        pass.max_pause = "1s"
        campaign.lasts = ["1ms", "1ms"]
        store = {kind = "etcd", commands.ready = "echo two are down; false"}
        """);
    Program campaign = Program.run(dir, "campaign plan.toml --seeds 1..9 --jobs 1 --out night");
    assertThat(campaign.status()).as(campaign.errors()).isEqualTo(3);
    assertThat(campaign.errors())
        .contains("ended at seed-1", "store.commands.ready", "logs/ready.log");
    assertThat(dir.resolve("night/seed-1/logs/ready.log")).content().contains("two are down");
    assertThat(Results.ofCampaign(dir.resolve("night/results.jsonl"))).hasSize(1);
  }

  @Test
  void theRunOfACampaignThatIsKilledEnds() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"), "duration = '10m'\nload = {workers = 4, rate = 100}");
    Path run = dir.resolve("night/seed-1");
    try (Program campaign = Program.start(dir, "campaign plan.toml --seeds 1 --out night")) {
      await().atMost(Program.PATIENCE).until(() -> Files.exists(run.resolve("nodes.json")));
      assertThat(campaign.process().isAlive()).isTrue();
    }
    await().atMost(Program.PATIENCE).until(() -> Report.read(run).ended());
    await().atMost(Program.PATIENCE).until(() -> Program.processesOf(run).isEmpty());
    assertThat(Report.read(run).reasons())
        .extracting(Reason::code)
        .contains(ReasonCode.INTERRUPTED);
  }

  @Test
  void aCampaignShowsItsProgressAndIsTakenUpAgainAfterAllItsProcessesDie() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "1s"
        bank = {accounts = 90, total = 90_000}
        load = {workers = 4, rate = 100}
        bugs = [{name = "torn-commit", at = "0s"}]
        # Holds each run until the test lets it go.
        hooks.on_violation = 'n=${1##*/}; cd "$1/../.."; touch $n.held; until [ -e $n.go ]; do sleep 0.1; done'
        """);
    String command = "campaign plan.toml --seeds 1..2 --jobs 1 --out night";
    Path results = dir.resolve("night/results.jsonl");
    try (Program campaign = Program.start(dir, command)) {
      await().atMost(Program.PATIENCE).until(() -> Files.exists(dir.resolve("seed-1.held")));
      assertThat(Program.run(dir, command + " --resume").errors()).contains("is under way");
      await().atMost(Program.PATIENCE).until(() -> campaign.errors().contains("running seed-1"));
      assertThat(Program.run(dir, "status night").output()).contains("RUNNING", "of 2 seeds");
      Files.createFile(dir.resolve("seed-1.go"));
      await().atMost(Program.PATIENCE).until(() -> Files.exists(dir.resolve("seed-2.held")));
      List<ProcessHandle> all = campaign.process().descendants().toList();
      campaign.process().destroyForcibly();
      all.forEach(ProcessHandle::destroyForcibly);
    }
    Files.createFile(dir.resolve("seed-2.go"));
    String first = Files.readString(results);
    Files.writeString(results, first + "{\"name\":\"se");
    assertThat(Program.run(dir, command + " --resume --set load.rate=99").errors())
        .contains("another plan");

    Program resumed = Program.run(dir, command + " --resume");
    assertThat(resumed.status()).as(resumed.errors()).isOne();
    assertThat(results).content().startsWith(first);
    assertThat(Results.ofCampaign(results))
        .map(RunResult::name)
        .containsExactly("seed-1", "seed-2");
    assertThat(Program.run(dir, "status night").output()).startsWith("FAIL: Of 2 runs, 2 failed");
  }

  @Test
  void aFailureOutranksACampaignsOwnTrouble() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "4s"
        bank = {accounts = 90, total = 90_000}
        load = {workers = 4, rate = 300}
        bugs = [{name = "torn-commit", at = "0s"}]
        hooks.on_violation = 'mkdir "$1/../results.jsonl"'
        """);
    Program campaign = Program.run(dir, "campaign plan.toml --seeds 1 --out night");
    assertThat(campaign.status()).as(campaign.errors()).isEqualTo(1);
    assertThat(campaign.errors()).contains("could not go on");
  }

  /** The folder of seed 2 stands in for a run that ends with no verdict as the signal comes. */
  @Test
  void aCampaignThatIsToldToStopDoesNotFailForARunWithNoVerdict() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"), "duration = '10m'\nload = {workers = 4, rate = 100}");
    try (Program campaign =
        Program.start(dir, "campaign plan.toml --seeds 1..2 --jobs 1 --out night")) {
      await()
          .atMost(Program.PATIENCE)
          .until(() -> Files.exists(dir.resolve("night/seed-1/nodes.json")));
      Reporter.Setup setup =
          new Reporter.Setup(
              PlanFile.quick().plan().toTree(),
              Duration.ofSeconds(9),
              1,
              List.of("primary"),
              Objectives.NONE);
      ReportJson.MAPPER.writeValue(
          Files.createDirectory(dir.resolve("night/seed-2")).resolve(Report.FILE),
          new Reporter(setup, InstantSource.system(), List.of())
              .finish(List.of(new Reason(ReasonCode.HISTORY_LOST, "It ended so."))));
      campaign.process().destroy();
      assertThat(campaign.status()).as(campaign.errors()).isEqualTo(3);
    }
    assertThat(Results.ofCampaign(dir.resolve("night/results.jsonl")))
        .map(RunResult::name)
        .contains("seed-2");
  }

  @Test
  void aFolderThatIsNoRunIsRefused() throws Exception {
    Program shrink = Program.run(dir, "shrink . --out small");
    assertThat(shrink.status()).isEqualTo(2);
    assertThat(shrink.errors()).contains("report.json");
    assertThat(dir.resolve("small")).doesNotExist();
  }

  @Test
  void aCampaignThatIsToldToStopKeepsTheViolationOfItsCurrentRun() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "4s"
        bank = {accounts = 90, total = 90_000}
        load = {workers = 4, rate = 300}
        bugs = [{name = "torn-commit", at = "0s"}]
        hooks.on_violation = 'sleep 50'
        """);
    try (Program campaign = Program.start(dir, "campaign plan.toml --seeds 1 --out night")) {
      Path evidence = dir.resolve("night/seed-1/evidence/violation-1.zip");
      await().atMost(Program.PATIENCE).until(() -> Files.exists(evidence));
      campaign.process().destroy();
      assertThat(campaign.status()).as(campaign.errors()).isOne();
    }
    assertThat(dir.resolve("night/junit.xml")).content().contains("failures=\"1\"");
  }
}
