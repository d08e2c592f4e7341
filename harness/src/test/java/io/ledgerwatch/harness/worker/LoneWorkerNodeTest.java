package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoneWorkerNodeTest {
  @Test
  @KnownIssue(
      value = "a lone worker node has one chained round in flight, so its transfers never race",
      failsWith = "a second round may start")
  void aLoneWorkerNodeInASmallBankSendsRoundsThatOverlap() {
    Bank small = new Bank(1, 20, 500_000, 0.9, 5);
    Pacer pacer = new Pacer(Specs.of(small, 32, 500, 1, 1, 3), true, 0);
    pacer.run(0, 500, Duration.ofSeconds(10).toNanos());
    pacer.started(0, 50);
    assertThat(pacer.nanosUntilDue(Duration.ofSeconds(1).toNanos()))
        .as("a second round may start")
        .isZero();
  }
}
