package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plans that a campaign draws, and those that a shrink tries. */
class PlansTest {
  private static final Optional<Electing> ELECTS =
      Optional.of(Electing.after(Duration.ofSeconds(2)));
  private static final Plan BASE = PlanFile.quick().set("duration=30s").plan();

  @Test
  void aSeedAlwaysDrawsTheSameFaultsAndOnlyThoseThatAStoreMustSurvive() {
    FaultDraw draw = new FaultDraw(BASE, Set.of());
    Set<List<Plan.Fault>> drawn = new HashSet<>();
    for (long seed = 1; seed <= 50; seed++) {
      Plan plan = draw.plan(seed, ELECTS);
      assertThat(plan).isEqualTo(draw.plan(seed, ELECTS));
      assertThat(plan.faults())
          .isNotEmpty()
          .allSatisfy(
              fault -> {
                assertThat(fault.at()).isLessThan(plan.duration().minusSeconds(5));
                assertThat(fault.length()).isNotNull();
                assertThat(fault.effect().action())
                    .isNotIn(Action.WIPE, Action.RESTORE, Action.CORRUPT, Action.CLOCK);
              });
      drawn.add(plan.faults());
    }
    assertThat(drawn).hasSize(50);
  }

  @Test
  void theDrawnPlanOfANightReadsBackFromItsFile(@TempDir Path dir) throws IOException {
    Plan night =
        new FaultDraw(PlanFile.quick().set("duration=8h").plan(), Set.of()).plan(1, ELECTS);
    Path file = Files.writeString(dir.resolve("plan.toml"), night.toToml());
    assertThat(PlanFile.read(file).plan()).isEqualTo(night);
  }

  @Test
  void harsherFaultsAreDrawnWhenAskedFor() {
    FaultDraw draw = new FaultDraw(BASE, Set.of("wipe"));
    assertThat(
            LongStream.range(0, 50)
                .mapToObj(seed -> draw.plan(seed, ELECTS))
                .flatMap(plan -> plan.faults().stream()))
        .anyMatch(fault -> fault.effect().action() == Action.WIPE);
  }

  @Test
  void aRecurringFaultIsCutAtTheViolationAndEverySmallerPlanIsValid() {
    Plan recurring =
        PlanFile.quick()
            .set("duration=60s")
            .set("faults=[{at='5s', action='kill', target='log-1', for='1s', every='10s'}]")
            .plan();

    Plan cut = Smaller.until(recurring, Duration.ofSeconds(27));

    assertThat(cut.duration()).isEqualTo(Duration.ofSeconds(30));
    assertThat(cut.faults())
        .extracting(fault -> fault.at().toSeconds())
        .containsExactly(5L, 15L, 25L);
    assertThat(Smaller.fewerFaults(cut))
        .extracting(plan -> plan.faults().size())
        .containsOnly(0, 1, 2);
    assertThat(Smaller.shorter(cut))
        .isNotEmpty()
        .allMatch(plan -> plan.duration().compareTo(cut.duration()) < 0);
    Stream.of(Smaller.fewerFaults(cut), Smaller.shorter(cut), Smaller.fewerAccounts(cut))
        .flatMap(List::stream)
        .forEach(plan -> Preflight.check(PlanFile.of("smaller", plan.toToml()).plan()));
  }
}
