package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SealingTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();

  @Test
  void aSilentStreamIsSettledWithOneNodeDeadForGood() {
    rig.kill("log-2");
    rig.commit(writer, 4);
    rig.commitUntold(writer);
    rig.draw(writer);
    rig.await(writer.sync());
    rig.tend(1);
    assertThat(rig.status().openStreams()).as("too early to call it silent").isEqualTo(1);
    rig.tend(2);
    rig.assertProven();
    assertThat(rig.status().counts()).isEqualTo(new Counts(5, 1, 0, 2));
    assertThat(rig.status().openStreams()).isZero();
    assertThat(rig.outcomes(writer).states())
        .endsWith(
            IntentLogReader.Outcomes.ACKNOWLEDGED,
            IntentLogReader.Outcomes.SETTLED,
            IntentLogReader.Outcomes.FENCED);
  }

  @Test
  void aWriterThatWakesGetsNothingMoreRecorded() {
    rig.commit(writer, 1);
    rig.await(rig.keeper.settle(true));
    rig.draw(writer);
    CompletableFuture<Void> recorded = writer.sync();
    rig.finishes(recorded);
    assertThat(recorded).isCompletedExceptionally();
    assertThat(writer.state()).isEqualTo(StreamWriter.State.SEALED);
    assertThat(rig.status().counts()).isEqualTo(new Counts(1, 0, 0, 0));
  }

  @Test
  void anIdleWriterLearnsOfItsSeal() {
    rig.commit(writer, 1);
    rig.tend(5);
    assertThat(writer.state()).isEqualTo(StreamWriter.State.SEALED);
  }

  @Test
  void aCommitOnOneNodeIsCountedButCannotBeVerified() {
    Transfer told = rig.commitUntold(writer);
    rig.cut(Rig.WORKER, "log-1", "log-2");
    rig.cut("log-3", "log-1", "log-2");
    writer.outcome(0, Outcome.COMMITTED, told.version());
    rig.run(0.1);

    rig.assertEqualsStore(rig.outcomes(writer));
    assertThat(rig.outcomes(writer).firm()).isZero();
  }

  @Test
  void theUnionHasWhatOnlyOneOfTheTwoHolds() {
    rig.isolate("log-3");
    rig.commit(writer, 3);
    rig.commitUntold(writer);
    rig.kill("log-1", Rig.WORKER);
    rig.rejoin("log-3");
    rig.tend(4);
    rig.assertProven();

    rig.kill("log-2");
    assertThat(rig.outcomes(writer).closed()).as("the close is on a second node").isTrue();
    rig.assertEqualsStore(rig.outcomes(writer));
  }

  @Test
  void anOutcomeThatTurnsUpAfterTheSealIsADispute() {
    Transfer told = rig.commitUntold(writer);
    rig.run(0.1);
    rig.cut(Rig.WORKER, "log-1", "log-2");
    rig.cut("log-3", "log-1", "log-2", Rig.AUDITOR);
    writer.outcome(0, Outcome.COMMITTED, told.version());
    rig.store.clear();
    rig.tend(4);
    assertThat(rig.status().counts()).isEqualTo(new Counts(0, 1, 0, 1));

    rig.rejoin("log-3");
    rig.tend(4);
    assertThat(rig.status().disputes())
        .containsExactly(new Dispute(told, Rig.as(told, Outcome.ABORTED, 0, true)));
  }

  @Test
  void anIntentThatItsSlotCannotSettleIsALoss() {
    rig.commitUntold(writer);
    rig.slotsCanTell = false;
    rig.tend(3);
    assertThat(rig.status().losses()).singleElement().asString().contains("w0-1");
    assertThat(rig.outcomes(writer).firm()).isZero();
  }
}
