package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.process.WarmJvms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmSeedsIT {
  private static final String SMALL =
      """
      duration = "3s"
      bank = {accounts = 90, total = 90_000}
      load = {workers = 4, rate = 100}
      """;

  @TempDir Path dir;

  @AfterEach
  void dismiss() {
    WarmJvms.OF_PROCESS.dismissAll();
  }

  @Test
  void theNodesThatSawARunFailJudgeTheNextByItselfAndOneThatIsKilledStartsCold() throws Exception {
    RunProcess failing = run("failing", "bugs = [{name = 'torn-commit', at = '0s'}]");
    assertThat(failing.execute()).isOne();
    RunProcess sound =
        run("sound", "faults = [{at = '1s', action = 'kill', target = 'log-1', for = '1s'}]");
    assertThat(sound.execute()).as(Files.readString(sound.log())).isZero();

    for (String node : List.of("auditor-1", "worker-1", "log-2")) {
      assertThat(pid(sound, node)).as(node).isEqualTo(pid(failing, node));
      assertThat(sound.folder().resolve("logs/" + node + ".log"))
          .content()
          .containsOnlyOnce("starts as process")
          .doesNotContain("check failed");
    }
    assertThat(Life.of(pid(failing, "log-1"))).isEmpty();
    assertThat(pid(sound, "log-1")).isNotEqualTo(pid(failing, "log-1"));
    assertThat(pid(sound, "commit-1")).isNotEqualTo(pid(failing, "commit-1"));
    assertThat(sound.log()).content().contains("PASS").doesNotContain("VIOLATION");

    WarmJvms.OF_PROCESS.dismissAll();
    assertThat(Life.of(pid(sound, "auditor-1"))).isEmpty();
  }

  @Test
  void aWarmNodeThatIsPausedEndsWhenItsLauncherIsKilled() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        SMALL + "faults = [{at = '0s', action = 'pause', target = 'log-1', for = '10m'}]");
    Path run = dir.resolve("night/seed-1");
    try (Program campaign = Program.start(dir, "campaign plan.toml --seeds 1 --out night")) {
      Program.awaitLoad(run);
      List<Life> nodes =
          campaign.process().descendants().flatMap(one -> Life.of(one.pid()).stream()).toList();
      campaign.process().children().forEach(ProcessHandle::destroyForcibly);
      assertThat(campaign.status()).isEqualTo(3);
      await().atMost(Program.PATIENCE).until(() -> nodes.stream().noneMatch(Life::goesOn));
    }
  }

  private RunProcess run(String name, String more) {
    return new RunProcess(dir, name, PlanFile.of(name, SMALL + more).plan());
  }

  private static long pid(RunProcess run, String node) {
    return Program.node(run.folder(), node).get("pid").asLong();
  }
}
