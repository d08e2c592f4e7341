package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class OpeningTest {
  private static final Bank BANK = new Bank(1, 4_000_001, 403_000_000, 0, 5);

  private final World world = new World(1);
  private final ClosableLoop scope = new ClosableLoop(world.start("leader"));
  private int steps;
  private final Executor slowWork =
      step -> {
        steps++;
        step.run();
      };

  @Test
  void theStepsOfALargeBanksTallyAddUpToTheWhole() {
    var tally = Opening.tally(BANK, 0, scope, slowWork);
    world.run(Duration.ofSeconds(1));

    assertThat(tally).isCompletedWithValue(Tallier.opening(BANK, BANK.keys()));
  }

  @Test
  void anOpeningThatIsOverTakesNoFurtherStep() {
    var tally = Opening.tally(BANK, 0, scope, slowWork);
    scope.close();
    world.run(Duration.ofSeconds(1));

    assertThat(steps).isOne();
    assertThat(tally).isNotDone();
  }
}
