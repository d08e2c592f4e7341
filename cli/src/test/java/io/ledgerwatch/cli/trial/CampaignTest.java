package io.ledgerwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.hosted.Switch;
import io.ledgerwatch.report.ReportJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CampaignTest {
  @Test
  void seedsGiveValidPlansThatCoverEveryBugAndAction() {
    List<Plan> plans =
        LongStream.rangeClosed(1, 200).mapToObj(seed -> Draw.trial(seed).plan()).toList();

    assertThat(plans)
        .filteredOn(plan -> plan.bugs().stream().allMatch(one -> one.bug().control()))
        .hasSize(100);
    List<Switch> planted =
        plans.stream().flatMap(plan -> plan.bugs().stream()).map(Plan.PlannedBug::bug).toList();
    assertThat(planted)
        .filteredOn(bug -> !bug.control())
        .hasSize(100)
        .hasSameElementsAs(Subject.bugs());
    assertThat(planted)
        .filteredOn(Switch::control)
        .isNotEmpty()
        .allMatch(control -> control.harm() == Switch.Harm.NONE);
    for (Map<String, String> mode : Subject.ADAPTER.modes().values()) {
      assertThat(plans).anyMatch(plan -> plan.store().options().equals(mode));
    }
    assertThat(plans)
        .flatMap(Plan::faults)
        .map(fault -> fault.effect().verb())
        .containsOnly("kill", "pause", "partition", "wipe");
    assertThat(plans).allMatch(plan -> PlanFile.of("again", plan.toToml()).plan().equals(plan));
    assertThat(Draw.trial(200).plan()).isEqualTo(plans.get(199));
  }

  @Test
  void holdsWithOneInconclusiveRunInAHundredAndNoWrongOne() {
    List<Score> scores =
        new ArrayList<>(Collections.nCopies(99, score(Grade.RIGHT, Verdict.PASS, true)));
    scores.add(score(Grade.INCONCLUSIVE, Verdict.INCONCLUSIVE, true));
    scores.add(score(Grade.INCONCLUSIVE, Verdict.INCONCLUSIVE, false));
    assertThat(new CampaignSummary(scores).holds()).isTrue();

    scores.set(100, score(Grade.MISNAMED, Verdict.FAIL, false));
    assertThat(new CampaignSummary(scores).holds()).isFalse();
    scores.set(100, score(Grade.NEVER_STRUCK, Verdict.INCONCLUSIVE, true));
    assertThat(new CampaignSummary(scores).holds()).isFalse();
  }

  @Test
  void joinsTheLinesOfSeveralMachines(@TempDir Path dir) throws Exception {
    String right = ReportJson.MAPPER.writeValueAsString(score(Grade.RIGHT, Verdict.PASS, true));
    String wrong =
        ReportJson.MAPPER.writeValueAsString(score(Grade.FALSE_ALARM, Verdict.FAIL, true));
    Path a = Files.writeString(dir.resolve("a"), "\uFEFF" + right + "\r\n" + right + "\r\n");
    Path b = Files.writeString(dir.resolve("b"), right + "\n" + wrong + "\n");
    Path cut = Files.writeString(dir.resolve("cut"), right + "\n{\"name\": \"seed-2\"}\n");

    assertThat(campaign("--summarize", a.toString())).isZero();
    assertThat(campaign("--summarize", a.toString(), b.toString())).isOne();
    assertThatThrownBy(() -> campaign("--summarize", cut.toString())).hasMessageContaining("cut:2");
    assertThatThrownBy(() -> campaign("--summarize", "none")).hasMessageContaining("none");
    assertThatThrownBy(() -> campaign("--seeds", "9..1")).hasMessageContaining("--seeds 9..1");
  }

  private static int campaign(String... arguments) throws Exception {
    return CommandLine.populateCommand(new CampaignCommand(), arguments).call();
  }

  private static Score score(Grade judgement, Verdict verdict, boolean faultsEnd) {
    return new Score(
        "seed-1", judgement, verdict, List.of(), List.of(), 0, faultsEnd, 1, 9, 0, null);
  }
}
