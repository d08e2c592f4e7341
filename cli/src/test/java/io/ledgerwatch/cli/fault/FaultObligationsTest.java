package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.Unsettled;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three hosts pause their log nodes from 2 s to 3 s, and again every 10 s. */
class FaultObligationsTest {
  private static final Plan PLAN =
      PlanFile.of(
              "plan",
              """
              bank.accounts = 100
              fleet.hosts = ["a", "b", "c"]
              faults = [{at = "2s", action = "pause", target = "log", for = "1s", every = "10s"}]
              """)
          .plan();

  private final FaultRecord first = begun("log-1").seen("").endedAt(3000);
  private final FaultRecord second = begun("log-2").seen("").endedAt(3000);

  @Test
  void aHostThatIsGoneOwesItsShareOfAFault() {
    assertThat(unproven(9000, first, second)).contains("was not applied", "log-3");
    assertThat(unproven(9000, first, second, begun("log-3").seen("")))
        .contains("was not ended", "log-3");
  }

  @Test
  void oneThatCameBackTooLateOwesOnlyTheRecurrences() {
    FaultRecord skipped = begun("log-3").endedAt(2000);
    assertThat(unproven(13_000, first, second, skipped)).isEmpty();
    assertThat(unproven(19_000, first, second, skipped)).contains("was not applied");
  }

  @Test
  void faultsFallDueInAPauseButNotWhileEveryHostIsDown() {
    FaultRecord third = begun("log-3").seen("").endedAt(3000);
    assertThat(unproven(clock(9000, 10_000, 0), first, second, third)).contains("was not applied");
    assertThat(unproven(clock(9000, 10_000, 10_000), first, second, third)).isEmpty();
  }

  @Test
  void theFirstHostOwesARecurringFaultThatNeedsNoEnding() {
    Plan plan =
        PlanFile.of(
                "plan",
                """
                fleet.hosts = ["a", "b", "c"]
                store = {kind = "etcd", endpoints = ["x:1", "y:1", "z:1"], commands.failover = "true"}
                faults = [{at = "2s", action = "failover", every = "6s"}]
                """)
            .plan();
    FaultRecords once = FaultRecords.of(List.of(begun("member-1").seen("").endedAt(3000)));
    FaultRecords all = once.merge(FaultRecords.of(FaultRecords.Step.RECURRENCES_OVER));
    RunClock clock = clock(36_000, 0, 0);

    assertThat(new FaultObligations(plan, Path.of("run"), once).unproven(clock))
        .singleElement()
        .asString()
        .contains("the first host left");
    assertThat(new FaultObligations(plan, Path.of("run"), all).unproven(clock)).isEmpty();
  }

  /** That of a run whose close took a minute. */
  static RunClock clock(long loadMillis, long pausedMillis, long deadMillis) {
    long end = loadMillis + pausedMillis;
    return new RunClock(
        end,
        Instant.EPOCH,
        end + 60_000,
        deadMillis,
        loadMillis,
        0,
        0,
        List.of(),
        List.of(),
        new Unsettled(end, pausedMillis, Effort.until(end)));
  }

  private static FaultRecord begun(String node) {
    return FaultRecord.begun(0, 1, node, 2000, 0);
  }

  private static String unproven(long loadMillis, FaultRecord... deeds) {
    return unproven(clock(loadMillis, 0, 0), deeds);
  }

  private static String unproven(RunClock clock, FaultRecord... deeds) {
    FaultObligations dues =
        new FaultObligations(
            PLAN,
            Path.of("run"),
            FaultRecords.of(FaultRecords.Step.SKIPS_ARE_TOLD)
                .merge(FaultRecords.of(List.of(deeds))));
    return String.join(" ", dues.unproven(clock).stream().map(Reason::text).toList());
  }
}
