package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.Collector;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class OneVerdictIT {
  @TempDir Path dir;

  @Test
  void whatOnlyADeadAuditorsDiskKnowsBarsAPassInRunAndInCollect() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "10m"
        bank = {accounts = 1000, total = 100_003}
        load = {workers = 8, rate = 300}
        pass = {min_load = 0}
        """);
    Path run = dir.resolve("run");
    try (Program launcher = Program.start(dir, "run plan.toml --out run");
        ThreadLoop loop = new ThreadLoop("facts")) {
      Program.awaitLoad(run);
      ProcessHandle auditor =
          ProcessHandle.of(Program.node(run, "auditor-2").get("pid").asLong()).orElseThrow();
      auditor.destroyForcibly();
      auditor.onExit().join();
      FactFiles disk = new FactFiles(run.resolve("data/auditor-2"), Runnable::run);
      new FactKeeper(loop, disk.load().orElseThrow().setting(), disk, Clock.systemUTC())
          .suspect(Check.TOTAL, 12);
      OpenEnded.finish(run);

      assertThat(launcher.status()).as(launcher.output()).isEqualTo(3);
    }
    assertThat(Program.run(dir, "collect run --out all").status()).isEqualTo(3);
    for (String folder : new String[] {"run", "all"}) {
      assertThat(Report.read(dir.resolve(folder)).reasons())
          .extracting(Reason::code)
          .containsExactly(ReasonCode.UNEXPLAINED);
    }
  }

  @Test
  void collectPassesOnlyWhatItCouldReadAndNoLauncherGaveUpOn() throws Exception {
    writeShortPlan("");
    assertThat(Program.run(dir, "run plan.toml --out run").status()).isZero();
    Path run = dir.resolve("run");
    assertThat(collect("whole").verdict()).isEqualTo(Verdict.PASS);

    // A folder is in the way of the page's temporary file.
    Files.createDirectories(dir.resolve("blocked/.report.html.draft/x"));
    assertThat(Program.run(dir, "collect run --out blocked").status()).isNotZero();

    Path facts = run.resolve("data/auditor-2/facts.json");
    byte[] whole = Files.readAllBytes(facts);
    Files.write(facts, Arrays.copyOf(whole, 100));
    assertThat(collect("cut").reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.RECORDS_LOST);
    Files.write(facts, whole);

    ObjectNode report = (ObjectNode) ReportJson.MAPPER.readTree(run.resolve(Report.FILE));
    report.put("verdict", "inconclusive");
    report
        .withArrayProperty("reasons")
        .addObject()
        .put("code", "interrupted")
        .put("text", "Interrupted.");
    ReportJson.MAPPER.writeValue(run.resolve(Report.FILE), report);
    assertThat(collect("interrupted").reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.INTERRUPTED);
  }

  @Test
  void aViolationOutlivesItsFacts() throws Exception {
    writeShortPlan("bugs = [{name = \"torn-commit\", at = \"1s\"}]");
    assertThat(Program.run(dir, "run plan.toml --out run").status()).isEqualTo(1);
    try (Stream<Path> files = Files.walk(dir.resolve("run"))) {
      for (Path facts : files.filter(file -> file.endsWith("facts.json")).toList()) {
        Files.writeString(facts, "{");
      }
    }

    Report collected = collect("all");
    assertThat(collected.verdict()).isEqualTo(Verdict.FAIL);
    assertThat(dir.resolve("all").resolve(collected.violations().get(0).evidence())).exists();
  }

  private void writeShortPlan(String more) throws IOException {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "4s"
        bank = {accounts = 1000, total = 100_003}
        load = {workers = 8, rate = 300}
        pass = {min_load = 0}
        """
            + more);
  }

  private Report collect(String out) throws IOException {
    return Collector.collect(List.of(dir.resolve("run")), dir.resolve(out), report -> {});
  }
}
