package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.harness.Roster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PollingTest {
  private static final Duration LOAD = Duration.ofSeconds(60);
  private static final Duration QUICK = Duration.ofMillis(200);

  private static Polling among(int hosts, String more) {
    String names =
        IntStream.range(0, hosts).mapToObj(i -> "'h" + i + "'").collect(Collectors.joining(","));
    Plan plan = PlanFile.of("fleet", "fleet.hosts = [" + names + "]\n" + more).plan();
    return Polling.among(hosts, Roster.of(Topology.of(plan).spec(plan)));
  }

  @Test
  void aHostAsksOftenOnlyWhileALeaderWorksAndTheEndIsNear() {
    Polling polling = among(300, "");
    Duration usual = Duration.ofMillis(1500);

    assertThat(polling.after(States.of(Phase.OPENING, true), LOAD)).isEqualTo(usual);
    assertThat(polling.after(States.loading(58_000, 58_000, 1, List.of()), LOAD)).isEqualTo(usual);
    assertThat(polling.after(States.loading(59_000, 59_000, 1, List.of()), LOAD)).isEqualTo(QUICK);
    assertThat(polling.after(States.of(Phase.CLOSING, true), LOAD)).isEqualTo(QUICK);
    assertThat(polling.after(States.of(Phase.CLOSING, false), LOAD)).isEqualTo(usual);
    assertThat(polling.after(States.of(Phase.ENDED, true), LOAD)).isEqualTo(QUICK);
  }

  @Test
  void aThousandHostsAskAsOftenAsTheirAuditorsCanBear() {
    assertThat(among(1000, "").usual()).isLessThan(Duration.ofSeconds(3));
    assertThat(among(1000, "").nearTheEnd()).isEqualTo(QUICK);
    assertThat(among(1000, "harness.auditors = 3"))
        .isEqualTo(new Polling(Duration.ofSeconds(5), Duration.ofSeconds(5)));
  }
}
