package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Secret;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.Reporter;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvidenceWriterTest {
  private static final String PASSWORD = "horse<\"&\\staple";

  @TempDir Path dir;
  private RunFolder folder;
  private Plan plan;

  @BeforeEach
  void prepare() throws IOException {
    folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    Files.createDirectories(folder.logs());
    Secret.create(folder);
    Path file = Files.writeString(dir.resolve("login"), PASSWORD + "\ntrue\n");
    String toml = "store.kind = 'etcd'\nstore.options.password_file = '%s'".formatted(file);
    plan = PlanFile.of("plan", toml).plan();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFileHoldsTheFinalReportAndTheLogsAndNoSecret(boolean collected) throws IOException {
    RunFolder host = collected ? new RunFolder(dir.resolve("first host")) : folder;
    Files.createDirectories(host.logs());
    String secret = Files.readString(folder.secret());
    String leak = "login " + PASSWORD + " and " + secret;
    Files.writeString(host.log("member-1"), leak + "\n");
    Reporter reporter =
        new Reporter(
            new Reporter.Setup(plan.toTree(), plan.duration(), 1, List.of(), plan.objectives()),
            InstantSource.system(),
            List.of());
    reporter.coverage(
        new Coverage(
            "1",
            List.of(new Coverage.Member("primary", "member-1", "db:1", null, null, Map.of())),
            List.of()));
    List<Finding> findings =
        List.of(
            new Finding(
                "a",
                "torn",
                Check.TOTAL,
                "Torn.",
                List.of(),
                2L,
                true,
                1,
                2,
                1,
                List.of(),
                List.of(),
                List.of(),
                Instant.EPOCH,
                Instant.EPOCH,
                List.of(),
                null,
                null));
    RunFolder noLogs = new RunFolder(dir.resolve("another host"));
    EvidenceWriter writer =
        new EvidenceWriter(folder, List.of(noLogs, host), plan, reporter, Optional.empty());

    writer.write(findings, () -> List.of("{}"));
    reporter.warn(leak);
    reporter.finish(List.of());
    writer.write(findings, () -> List.of("{}"));

    try (FileSystem zip = FileSystems.newFileSystem(dir.resolve("evidence/violation-1.zip"))) {
      for (String name : List.of("report.json", "report.html", "logs/member-1.log")) {
        assertThat(Files.readString(zip.getPath(name)))
            .contains("login [hidden] and [hidden]")
            .doesNotContain("horse", "staple", secret);
      }
      // The password file has a line that is also a value in both.
      assertThatCode(
              () -> {
                ReportJson.MAPPER.readValue(
                    Files.readString(zip.getPath("report.json")), Report.class);
                PlanFile.of("plan", Files.readString(zip.getPath("plan.toml"))).plan();
              })
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aTokenInAFileIsHidden() throws IOException {
    Path file = Files.writeString(dir.resolve("token"), "abcd.efgh\n");
    String toml = "store.kind = 'etcd'\nstore.options.token_file = '%s'".formatted(file);
    assertThat(new Secrets(PlanFile.of("plan", toml).plan(), folder, Map.of()).hide("is abcd.efgh"))
        .isEqualTo("is [hidden]");
  }

  @Test
  void secretsInTheEnvironmentAreHidden() {
    Map<String, String> environment =
        Map.of("LEDGERWATCH_TOKEN", "abcd", "LEDGERWATCH_STORE_PASSWORD", "abcdef", "PWD", "/home");
    assertThat(new Secrets(plan, folder, environment).hide("abcd abcdef /home"))
        .isEqualTo("[hidden] [hidden] /home");
  }
}
