package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Story;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ElectorateTest {
  private static final List<AppliedFault> IN_VAIN =
      List.of(new AppliedFault(1, "kill", List.of("a"), 1000, 91_000L, AppliedFault.RAN_OUT));

  @Test
  void whereNobodyKnowsALongHoldDecides() {
    Electorate electorate = new Electorate(Optional.empty());
    electorate.learn(0, List.of(), List.of());
    electorate.learn(0, IN_VAIN, List.of(new Story.Lead("a", 5000, 95_000, "")));
    assertThat(electorate.known()).as("after a supervisor restarted the leader").isEmpty();
    electorate.learn(0, IN_VAIN, List.of(new Story.Lead(null, 2000, 92_000, "")));
    assertThat(electorate.known()).contains(Electing.NEVER);
    assertThat(electorate.leftOut()).isPresent();
    electorate.learn(1, List.of(), List.of());
    electorate.learn(0, IN_VAIN, List.of());
    assertThat(electorate.elects()).isTrue();
  }

  /** As on Galera, whose leader is only its first synced node. */
  @Test
  void theAdaptersWordOutranksAChangeOfLeader() {
    Electorate electorate = new Electorate(Optional.of(Electing.NEVER));
    electorate.learn(1, List.of(), List.of());
    assertThat(electorate.elects()).isFalse();
    assertThat(electorate.mayElect()).isFalse();
    assertThat(Electorate.of(PlanFile.quick().plan().store()).elects()).isTrue();
  }
}
