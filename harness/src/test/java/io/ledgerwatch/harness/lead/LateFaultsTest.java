package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LateFaultsTest {
  private final FactKeeper keeper = new Close().keeper;
  private final World world = new World(1);
  private final LateFaults faults = new LateFaults(world.start("auditor-1"), keeper);
  private final FaultRecords needed = FaultRecords.of(FaultRecords.Step.LOAD_NEEDED).beat();

  @Test
  void loadGoesOnFromWhenALauncherNeedsItUntilItIsReleased() {
    keeper.learn(Facts.of(FaultRecords.NONE.beat()));
    assertThat(faults.needLoad()).isFalse();
    keeper.learn(Facts.of(needed));
    assertThat(faults.needLoad()).isTrue();
    keeper.learn(Facts.of(FaultRecords.of(FaultRecords.Step.LOAD_RELEASED)));
    assertThat(faults.needLoad()).isFalse();
  }

  @Test
  void aLauncherThatIsGoneDoesNotKeepTheRunFromClosing() {
    keeper.learn(Facts.of(needed));
    assertThat(faults.needLoad()).isTrue();
    world.run(Duration.ofSeconds(31));
    assertThat(faults.needLoad()).isFalse();
    keeper.learn(Facts.of(needed.beat()));
    assertThat(faults.needLoad()).isTrue();
  }
}
