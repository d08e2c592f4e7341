package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is begun a second time, while the only node that knows of the first is down. */
class BegunAnewTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNodeThatReturnsDoesNotCrashAndItsRecordsAreReportedLost(boolean retired) {
    Rig rig = new Rig();
    StreamWriter first = rig.open();
    rig.commit(first, 3);
    if (retired) {
      first.close();
      rig.retireClosed();
    }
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
      again.intent(new Receipt(sequence, 500 + sequence, 999, 1));
    }
    for (int sequence = 0; sequence < 50; sequence++) {
      again.outcome(sequence, Outcome.COMMITTED, sequence + 1);
    }
    rig.await(again.sync());

    rig.start("log-3");
    assertThatCode(() -> rig.tend(5)).doesNotThrowAnyException();
    assertThat(rig.outcomes(again).states()).hasSize(50);
    assertThat(rig.status().losses()).singleElement().asString().contains("granted its id again");

    rig.cut("log-3", Rig.AUDITOR);
    rig.replaceKeeper();
    assertThat(rig.status().losses()).as("the peers tell of it").hasSize(1);
  }
}
