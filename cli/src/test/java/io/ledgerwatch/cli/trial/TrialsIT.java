package io.ledgerwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.hunt.HeldFolder;
import io.ledgerwatch.cli.hunt.Jobs;
import io.ledgerwatch.cli.plan.PlanFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs on real processes, as many at once as the suite has given it lanes. */
@Tag("several-runs")
class TrialsIT {
  private static final int JOBS = Integer.getInteger("lanes", new Jobs().count());

  @TempDir Path dir;

  @Test
  void everyRowOfTheSelftestHolds() throws Exception {
    Selftest selftest = new Selftest(PlanFile.quick(), null, 1);
    List<String> rows = selftest.rows();
    List<Trial> trials = rows.stream().map(selftest::trial).toList();

    List<Score> scores =
        Bench.run(
            trials,
            HeldFolder.of(dir),
            JOBS,
            (trial, score) -> System.out.println(SelftestTable.row(score, trial.copies())));

    assertThat(scores).as("runs in %s", dir).hasSameSizeAs(rows).allMatch(Selftest::holds);
  }

  @Test
  @Tag("own-cores")
  void eachKindOfHarmIsNamedInAllModesAtOnce() throws Exception {
    PlanFile plan = Subject.in(PlanFile.quick(), Subject.ADAPTER.modes().keySet());
    List<String> rows =
        List.of("clean", "restored-members", "late-leg", "outdated-reads", "untold-rollback");
    List<Trial> trials = rows.stream().map(new Selftest(plan, null, 1)::trial).toList();

    List<Score> scores = Bench.run(trials, HeldFolder.of(dir), JOBS, (trial, score) -> {});

    assertThat(scores).as("runs in %s", dir).hasSameSizeAs(trials).allMatch(Selftest::holds);
  }

  @Test
  @Tag("own-cores")
  void theFirstSeedsOfTheCampaignHold() throws Exception {
    expectToHold(1, 6);
  }

  @Test
  @Tag("own-cores")
  void soDoTheNext() throws Exception {
    expectToHold(7, 12);
  }

  private void expectToHold(long firstSeed, long lastSeed) throws Exception {
    List<Trial> trials = LongStream.rangeClosed(firstSeed, lastSeed).mapToObj(Draw::trial).toList();

    List<Score> scores = Bench.run(trials, HeldFolder.of(dir), JOBS, (trial, score) -> {});

    CampaignSummary summary = new CampaignSummary(scores);
    assertThat(summary.holds()).as("%s%n%s", dir, String.join("\n", summary.lines())).isTrue();
  }
}
