package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Reporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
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
  void aSeedGetsTheThrowawayClustersOptionsForACampaignUnlessThePlanHasThem() {
    PlanFile file = PlanFile.quick().set("store.kind=postgresql");
    assertThat(new FaultDraw(file.plan(), Set.of()).plan(1, ELECTS).store().options())
        .containsEntry("wal_segment_mb", "2");
    Plan own = file.set("store.options.wal_segment_mb=16").plan();
    assertThat(new FaultDraw(own, Set.of()).plan(1, ELECTS).store().options())
        .containsEntry("wal_segment_mb", "16");
  }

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
                assertThat(fault.after()).isNotNull();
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
  void noSuccessorIsCountedOnJustAfterAFailover() {
    Plan night =
        new FaultDraw(PlanFile.quick().set("duration=1h").plan(), Set.of()).plan(1, ELECTS);
    List<Plan.Fault> faults = night.faults();
    assertThat(
            IntStream.range(1, faults.size())
                .filter(i -> faults.get(i - 1).effect().action() == Action.FAILOVER)
                .mapToObj(i -> faults.get(i).length()))
        .isNotEmpty()
        .allMatch(length -> length.toSeconds() < 10);
  }

  private static Stream<Plan.Fault> held(Plan plan) {
    return plan.faults().stream().filter(fault -> fault.until() == Plan.Until.LEADER_CHANGED);
  }

  @Test
  void everySeedHoldsTheLeaderBeyondItsLeaseAndAnyTenIsolateIt() {
    FaultDraw draw = new FaultDraw(PlanFile.quick().set("duration=1s").plan(), Set.of());
    List<Plan> plans =
        LongStream.range(0, 40)
            .mapToObj(seed -> draw.plan(seed, Optional.of(Electing.after(Duration.ofSeconds(100)))))
            .toList();
    for (Plan plan : plans) {
      assertThat(held(plan))
          .isNotEmpty()
          .allMatch(fault -> Duration.ofSeconds(200).compareTo(fault.lasts()) < 0)
          .allSatisfy(
              fault ->
                  assertThat(fault.lasts())
                      .isLessThanOrEqualTo(plan.pass().maxPause().minus(BASE.pass().maxPause())));
    }
    for (int first = 0; first <= 30; first++) {
      assertThat(plans.subList(first, first + 10).stream().flatMap(PlansTest::held))
          .anyMatch(fault -> fault.effect().action() == Action.ISOLATE);
    }
  }

  @Test
  void nothingIsHeldWhereNobodyIsElectedAndOneMoveWhereThatIsNotKnown() {
    FaultDraw draw = new FaultDraw(BASE, Set.of());
    for (long seed = 0; seed < 20; seed++) {
      assertThat(held(draw.plan(seed, Optional.of(Electing.NEVER)))).isEmpty();
      assertThat(held(draw.plan(seed, Optional.empty()))).hasSize(1);
    }
  }

  @Test
  void aBuiltInFaultThatAHostCannotHaveIsLeftOutWithTheCause() {
    String plan =
        """
        store.kind = 'etcd'
        store.endpoints = ['a:1', 'b:1', 'c:1']
        store.commands.start = 'true'
        store.commands.via = '{ cat >/dev/null; echo member etcd; echo lacks queue the program perl; }; :'
        """;

    FaultDraw draw = new FaultDraw(PlanFile.of("plan", plan).plan(), Set.of());

    assertThat(draw.leftOut())
        .filteredOn(move -> move.contains("its host lacks"))
        .singleElement()
        .asString()
        .contains("ahead of the others", "the program perl");
  }

  @Test
  void aServiceThatCanOnlyBeFailedOverGetsFailovers() {
    PlanFile service = PlanFile.of("plan", "store = { kind = 'postgresql', endpoints = ['a:1'] }");
    assertThatThrownBy(() -> new FaultDraw(service.plan(), Set.of()))
        .hasMessageContaining("store.commands.failover");

    FaultDraw draw = new FaultDraw(service.set("store.commands.failover='true'").plan(), Set.of());

    assertThat(draw.plan(1, Optional.of(Electing.NEVER)).faults())
        .isNotEmpty()
        .allMatch(fault -> fault.effect().action() == Action.FAILOVER)
        .allMatch(fault -> fault.after() == Plan.After.READY);
  }

  @Test
  void thePlansOwnLengthsAndActionsAreDrawn() {
    PlanFile file = PlanFile.quick().set("duration=1h").set("store.commands.reinit='true'");
    Plan base =
        file.set("campaign={lasts=['25s', '40s'], actions=['reinit'], timeout='10m'}").plan();
    Plan plan = new FaultDraw(base, Set.of()).plan(1, ELECTS);
    assertThat(held(plan)).isEmpty();
    assertThat(plan.faults())
        .filteredOn(fault -> fault.effect().action() != Action.FAILOVER)
        .allSatisfy(
            fault ->
                assertThat(fault.lasts()).isBetween(Duration.ofSeconds(25), Duration.ofSeconds(40)))
        .filteredOn(fault -> fault.effect().verb().equals("reinit"))
        .isNotEmpty()
        .allMatch(fault -> fault.share().of(9) == 1 && fault.effect().timeout().toMinutes() == 10);
    assertThatThrownBy(file.set("campaign.actions=['other']")::plan)
        .hasMessageContaining("campaign.actions: \"other\"");
    assertThatThrownBy(file.set("campaign.lasts=['9s', '1s']")::plan)
        .hasMessageContaining("campaign.lasts: expected");
  }

  @Test
  void aDrawnListIsCutWhereTheRunHadGotTo() {
    Plan drawn = new FaultDraw(BASE, Set.of()).plan(1, ELECTS);
    List<AppliedFault> real =
        IntStream.rangeClosed(1, drawn.faults().size())
            .mapToObj(i -> new AppliedFault(i, "kill", List.of(), i * 40_000L, null, ""))
            .toList();
    Plan cut = Smaller.until(drawn, Duration.ofSeconds(90), real);
    assertThat(drawn.faults()).hasSizeGreaterThan(2);
    assertThat(cut.faults()).isEqualTo(drawn.faults().subList(0, 2));
    assertThat(Smaller.shorter(cut))
        .isNotEmpty()
        .allMatch(plan -> plan.faults().equals(cut.faults()));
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

    Plan cut = Smaller.until(recurring, Duration.ofSeconds(27), List.of());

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

  @Test
  void aPlanWithItsOwnChecksKeepsItsBank() {
    PlanFile file = PlanFile.quick().set("store.kind=postgresql");
    assertThat(Smaller.fewerAccounts(file.plan())).isNotEmpty();

    Plan checked = file.set("checks=[{name='total', query='SELECT 1'}]").plan();

    assertThat(Smaller.fewerAccounts(checked)).isEmpty();
  }

  @Test
  void recurrencesThatCameInPausesBeyondTheDurationMakeAValidPlan() {
    Plan recurring =
        PlanFile.quick()
            .set("duration=10s")
            .set("faults=[{at='1s', action='kill', target='log-1', for='1s', every='9s'}]")
            .plan();

    Plan cut = Smaller.until(recurring, Duration.ofSeconds(30), List.of());

    assertThat(PlanFile.of("smaller", cut.toToml()).plan().faults())
        .extracting(fault -> fault.at().toSeconds())
        .containsExactly(1L, 10L, 19L, 28L);
  }

  @Test
  void aChainedFaultStaysThoughLaterOnesPushedItOutOfTheReport() {
    Plan plan =
        PlanFile.quick()
            .set("duration=600s")
            .set(
                """
                faults=[{at='1s', action='pause', target='log-1', for='1s'}, \
                {after='previous', at='1s', action='kill', target='log-2', for='1s'}]""")
            .plan();
    List<AppliedFault> listed =
        IntStream.range(0, Reporter.MAX_EVENTS)
            .mapToObj(i -> new AppliedFault(90 + i, "pause", List.of("log-3"), 9000 + i, null, ""))
            .toList();

    assertThat(Smaller.until(plan, Duration.ofSeconds(60), listed).faults())
        .isEqualTo(plan.faults());
  }

  @Test
  void aFaultStillFollowsTheOneAboveItInTheFirstTryOfAShrink() {
    Plan plan =
        PlanFile.quick()
            .set("duration=60s")
            .set(
                """
                faults=[{at='4s', action='kill', target='log-1', for='1s'},
                {after='previous', at='1s', action='kill', target='log-2', for='1s'},
                {at='2s', action='pause', target='log-3', for='1s', every='5s'}]""")
            .plan();
    List<AppliedFault> real = List.of(new AppliedFault(2, "kill", List.of(), 5000, null, ""));
    assertThat(Smaller.until(plan, Duration.ofSeconds(9), real).faults())
        .extracting(Plan.Fault::target)
        .containsExactly("log-1", "log-2", "log-3", "log-3");
  }
}
