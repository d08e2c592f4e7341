package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  @ParameterizedTest
  @CsvSource({"3, LOG", "18, AUDITOR"})
  void everyNodeIsToldTheHeapThatHoldsUnverifiedTransfers(int auditors, Node.Role holder) {
    Plan plan =
        PlanFile.of("plan", "bank.accounts = 2_000_000").set("harness.auditors=" + auditors).plan();
    Topology topology = Topology.of(plan);

    assertThat(topology.nodes())
        .filteredOn(node -> node.role() == holder)
        .extracting(node -> Footprint.of(plan, node).maxHeapBytes())
        .containsOnly(topology.spec(plan).heapBytes());
  }
}
