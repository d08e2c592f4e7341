package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobsTest {
  private static final String STAT =
      """
      cpu  9300 0 100 5000 100 0 0 0 50 0
      cpu0 9000 0 0 0 0 0 0 0 0 0
      cpu1 100 0 100 2500 0 0 0 0 50 0
      cpu33 200 0 0 2500 100 0 0 0 0 0
      intr 77 1 2 3 4 5 6 7 8
      """;

  @Test
  void workOnCoresThatTheCampaignMayNotUseLeavesItsOwnFree() {
    assertThat(Jobs.busySeconds(STAT, "Cpus_allowed:\t02,00000002\n")).isEqualTo(5);
    assertThat(Jobs.busySeconds(STAT, "Cpus_allowed:\tff,ffffffff\n")).isEqualTo(95);
  }

  @Test
  void aLoadThatCannotBeReadIsNotTakenForAnIdleMachine() {
    assertThat(Jobs.busySeconds("", "Cpus_allowed:\tff\n")).isNaN();
    assertThat(Jobs.busySeconds(STAT, "")).isNaN();
  }
}
