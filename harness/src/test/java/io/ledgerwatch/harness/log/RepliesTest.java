package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepliesTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();
  private Transfer told;

  /** The store has told the worker of a commit, and the worker has not logged that. */
  @BeforeEach
  void commitWithoutLogging() {
    rig.commit(writer, 3);
    told = rig.commitUntold(writer);
  }

  @Test
  void aReplyDisputesItsSettlementLongAfterTheStreamRetiredAndEveryDiskWasReplaced() {
    rig.kill(Rig.WORKER);
    rig.store.remove(told);
    rig.retireClosed();
    assertThat(rig.page().streams()).isEmpty();
    for (String node : rig.spec.logGroups().get(0)) {
      rig.wipe(node);
      rig.run(1);
    }
    assertThat(rig.awaited()).containsExactly(writer.stream());
    assertThat(rig.status().unanswered()).isEqualTo(1);

    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(told), 4));
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.replaceKeeper();
    rig.run(1);

    assertThat(rig.summary())
        .isEqualTo(
            new IntentLogKeeper.LogStatus(
                true,
                new Counts(4, 0, 0, 0),
                Map.of(),
                0,
                0,
                0,
                Map.of(),
                List.of(),
                Set.of(),
                List.of(),
                List.of(new Dispute(told, Rig.as(told, Outcome.ABORTED, 0, true)))));
    assertThat(rig.lostAfter(3).first()).containsExactly(told);
  }

  @Test
  void handingInClosesTheStreamAndMakesTheCommitAcknowledged() {
    CompletableFuture<Void> taken =
        rig.startWorker(Rig.WORKER).handIn(writer.stream(), rig.store, 4);
    assertThat(rig.finishes(taken)).as("nobody has settled the stream").isFalse();
    rig.tend(1);
    rig.await(taken);

    assertThat(rig.outcomes(writer).states()).containsOnly(IntentLogReader.Outcomes.ACKNOWLEDGED);
    assertThat(rig.summary()).isEqualTo(Rig.closedWith(new Counts(4, 0, 0, 0)));
  }

  @Test
  void repliesFromAnOldFileAreEvidenceButNotAllThereWas() {
    rig.store.remove(told);
    rig.draw(writer);
    rig.await(writer.sync());
    QuorumLog restarted = rig.startWorker(Rig.WORKER);
    rig.tend(3);
    rig.await(restarted.handIn(writer.stream(), List.of(told), 4));

    assertThat(rig.status().disputes()).hasSize(1);
    assertThat(rig.awaited()).containsExactly(writer.stream());
    rig.await(restarted.handIn(writer.stream(), List.of(), 5));
    assertThat(rig.awaited()).isEmpty();
    assertThat(rig.status().unanswered()).isEqualTo(1);
  }

  @Test
  void aCommitBeyondTheEndOfTheStreamIsALossOfRecordsAndAnAbortIsNot() {
    QuorumLog restarted = rig.startWorker(Rig.WORKER);
    rig.tend(3);
    Transfer beyond = new Transfer(writer.stream(), 4, 1, 2, 3, Outcome.COMMITTED, 9, false);

    rig.await(
        restarted.handIn(writer.stream(), List.of(Rig.as(beyond, Outcome.ABORTED, 0, false)), 5));
    assertThat(rig.status().losses()).isEmpty();

    rig.await(restarted.handIn(writer.stream(), List.of(beyond), 5));
    assertThat(rig.status().losses()).containsExactly(Dispute.unrecorded(beyond));
    assertThat(rig.status().disputes()).extracting(Dispute::told).containsExactly(beyond);
  }

  @Test
  void aDiskThatVouchesForNothingDoesNotSealALiveStream() {
    rig.startWorker("worker-2").handIn(writer.stream(), List.of(told), 0);
    rig.run(0.5);

    assertThat(writer.state()).isEqualTo(StreamWriter.State.OPEN);
  }

  @Test
  void anExcuseOutlivesItsLeader() {
    rig.kill(Rig.WORKER);
    rig.tend(3);
    assertThat(rig.status().unheard()).extracting(Unheard::excused).containsExactly(false);

    rig.keeper.excuse(List.of(writer.stream()));
    rig.run(0.1);
    rig.replaceKeeper();

    assertThat(rig.status().unheard()).extracting(Unheard::excused).containsExactly(true);
  }

  @Test
  void aStreamThatTheLogHasForgottenIsNotOpenedAgain() {
    QuorumLog restarted = rig.startWorker(Rig.WORKER);
    long forgotten = Streams.id(Streams.worker(writer.stream()), 40);
    rig.spec.logGroups().get(0).forEach(node -> rig.world.cut(Rig.WORKER, node));
    restarted.handIn(forgotten, List.of(), 1);
    rig.spec.logGroups().get(0).forEach(node -> rig.world.heal(Rig.WORKER, node));

    assertThat(rig.await(restarted.open(Streams.worker(forgotten), StreamIds.ANY)).stream())
        .isGreaterThan(forgotten);
  }
}
