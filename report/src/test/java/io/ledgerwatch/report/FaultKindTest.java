package io.ledgerwatch.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FaultKindTest {
  @Test
  void aShardsLeaderIsToldFromItsStandby() {
    FakeRun run = new FakeRun();
    run.reporter.chronicle().leader("shard-1", "shard-1-2", FakeRun.START);
    run.serve(30_000, 10, 2000);
    run.reporter.fault(new AppliedFault(1, "kill", List.of("shard-1-3"), 10_000, 11_000L, ""));
    run.reporter.fault(new AppliedFault(2, "kill", List.of("shard-1-2"), 20_000, 21_000L, ""));

    assertThat(run.pass().faults())
        .extracting(AppliedFault::kind)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }
}
