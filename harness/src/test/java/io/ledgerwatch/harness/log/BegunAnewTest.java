package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ledgerwatch.audit.Outcome;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log that is begun a second time, while the only node that knows of the first is down. */
class BegunAnewTest {
  @Test
  @ExpectedToFail(
      value = "the new log grants an id again, and the returning node joins two streams into one",
      withExceptions = AssertionError.class)
  void theNodeThatReturnsDoesNotCrash() {
    Rig rig = new Rig();
    rig.commit(rig.open(), 3);
    rig.run(1);
    rig.kill("log-3", Rig.WORKER);
    rig.wipe("log-1");
    rig.wipe("log-2");
    rig.replaceKeeper();
    if (!rig.await(rig.keeper.begin())) {
      throw new IllegalStateException("the log was not begun anew");
    }
    rig.log = rig.startWorker(Rig.WORKER);
    StreamWriter again = rig.open();
    for (int sequence = 0; sequence < 50; sequence++) {
      again.intent(sequence, 500 + sequence, 999, 1);
    }
    for (int sequence = 0; sequence < 50; sequence++) {
      again.outcome(sequence, Outcome.COMMITTED, sequence + 1);
    }
    rig.await(again.sync());

    rig.start("log-3");
    assertThatCode(() -> rig.tend(5)).doesNotThrowAnyException();
    assertThat(rig.outcomes(again).states()).hasSize(50);
  }
}
