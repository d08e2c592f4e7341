package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.PlanFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Throwaway clusters with more than the usual three members. None is started. */
class FiveMembersTest {
  @ParameterizedTest
  @CsvSource({"etcd, etcd", "mongodb, mongod"})
  void aThrowawayClusterOfFiveCanHaveARing(String kind, String program) {
    Program.assumeInstalled(program);
    PlanFile ring =
        PlanFile.of("plan", "bank.accounts=100\nload.rate=10")
            .set("store={kind='%s'}".formatted(kind))
            .set("faults=[{at='1s',action='isolate',shape='ring',target='member'}]");

    assertThatThrownBy(() -> Preflight.checkLayout(ring.plan()))
        .hasMessageContaining("a ring needs four");
    assertThat(
            Preflight.checkLayout(ring.set("store.options.members=5").plan())
                .names(Node.Role.MEMBER))
        .hasSize(5);
  }
}
