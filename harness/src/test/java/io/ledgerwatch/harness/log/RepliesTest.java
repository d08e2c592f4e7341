package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.sim.SimNode;
import java.util.List;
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
    rig.verifyFor(15);
    assertThat(rig.page().streams()).isEmpty();
    for (String node : rig.spec.logGroups().get(0)) {
      rig.wipe(node);
      rig.run(1);
    }
    assertThat(rig.status().awaitsReplies()).containsExactly(writer.stream());
    assertThat(rig.status().unanswered()).isEqualTo(1);

    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(told), 4));
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.replaceKeeper();
    rig.run(1);

    assertThat(rig.status())
        .isEqualTo(
            new LedgerKeeper.LogStatus(
                true,
                new Counts(4, 0, 0, 0),
                0,
                0,
                List.of(),
                List.of(),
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

    assertThat(rig.outcomes(writer).states()).containsOnly(Ledger.Outcomes.ACKNOWLEDGED);
    assertThat(rig.status()).isEqualTo(Rig.closedWith(new Counts(4, 0, 0, 0)));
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
    assertThat(rig.status().awaitsReplies()).containsExactly(writer.stream());
    rig.await(restarted.handIn(writer.stream(), List.of(), 5));
    assertThat(rig.status().awaitsReplies()).isEmpty();
    assertThat(rig.status().unanswered()).isEqualTo(1);
  }

  @Test
  void aWorkerThatDiesBesideAHealthyGroupRisksNothing() {
    rig.kill(Rig.WORKER);
    assertAtRisk(false);
  }

  @Test
  void aWorkerThatDiesWithOneLogNodeRisksNothing() {
    rig.kill("log-1", Rig.WORKER);
    assertAtRisk(false);
  }

  @Test
  void aWorkerThatDiesAsOneLogNodeRestartsRisksNothing() {
    rig.kill(Rig.WORKER);
    rig.wipe("log-2");
    assertAtRisk(false);
  }

  @Test
  void restartsBeforeTheLastRecordRiskNothing() {
    rig.spec.logGroups().get(0).forEach(rig::start);
    rig.commit(writer, 1);
    rig.run(0.2);
    rig.kill(Rig.WORKER);
    assertAtRisk(false);
  }

  @Test
  void twoLogNodesThatRestartPutRepliesAtRiskUntilTheyAreHandedIn() {
    rig.kill("log-1", "log-2", Rig.WORKER);
    rig.start("log-1");
    rig.start("log-2");
    assertAtRisk(true);

    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(), 4));
    assertThat(rig.status().repliesAtRisk()).isEmpty();
  }

  @Test
  void pausedLogNodesPutRepliesAtRisk() {
    List<SimNode> paused = List.of(rig.world.node("log-1"), rig.world.node("log-2"));
    paused.forEach(SimNode::pause);
    writer.keepAlive();
    rig.run(0.1);
    rig.kill(Rig.WORKER);
    rig.run(0.6);
    paused.forEach(SimNode::resume);
    assertAtRisk(true);
  }

  @Test
  void logNodesThatAreCutOffPutRepliesAtRisk() {
    rig.isolate("log-1");
    rig.isolate("log-2");
    rig.kill(Rig.WORKER);
    rig.run(1);
    rig.rejoin("log-1");
    rig.rejoin("log-2");
    assertAtRisk(true);
  }

  @Test
  void fullDisksPutRepliesAtRisk() {
    rig.disks.values().forEach(disk -> disk.setFull(true));
    writer.outcome(told.sequence(), Outcome.COMMITTED, told.version());
    rig.run(0.05);
    rig.kill(Rig.WORKER);
    rig.disks.values().forEach(disk -> disk.setFull(false));
    assertAtRisk(true);
  }

  private void assertAtRisk(boolean atRisk) {
    rig.tend(6);
    LedgerKeeper.LogStatus status = rig.status();
    assertThat(status.awaitsReplies()).containsExactly(writer.stream());
    assertThat(status.repliesAtRisk()).hasSize(atRisk ? 1 : 0);
  }
}
