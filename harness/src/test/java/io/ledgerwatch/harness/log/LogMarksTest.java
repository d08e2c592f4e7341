package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.disk.LogMarks;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogMarksTest {
  private final Rig rig = new Rig();
  private final StreamWriter writer = rig.open();

  /** A failover may legally undo a commit of which nobody was told. */
  @Test
  void aSettlementMakesNoMarkUntilItsReplyTurnsUp() throws IOException {
    rig.commit(writer, 2);
    Transfer byItsWorker = rig.commitUntold(writer);
    writer.outcome(byItsWorker.sequence(), Outcome.UNKNOWN, 0);
    writer.outcome(byItsWorker.sequence(), Outcome.COMMITTED, byItsWorker.version());
    Transfer byTheLeader = rig.commitUntold(writer);
    rig.kill(Rig.WORKER);
    rig.tend(4);
    assertThat(rig.status().counts().committed()).isEqualTo(4);
    assertThat(marks()).containsExactly(0L, 1L);

    rig.await(rig.startWorker(Rig.WORKER).handIn(writer.stream(), List.of(byTheLeader), 4));
    rig.run(1);
    assertThat(marks()).containsExactly(0L, 1L, 3L);
  }

  @Test
  void aDiskTellsHowTheTransfersOfALostWorkerWereSettled() throws IOException {
    Transfer untold = rig.commitUntold(writer);
    rig.kill(Rig.WORKER);
    rig.tend(4);

    List<Testimony> disk = LogMarks.read(rig.disks.get("log-1"), new Workload(Rig.BANK));

    assertThat(disk).hasSize(1).allMatch(Testimony::isOnlyAClosure);
    assertThat(disk.get(0).closed().finder().settlement(untold).map(Transfer::outcome))
        .contains(Outcome.COMMITTED);
  }

  @Test
  void aSettlementWithoutAnOutcomeHidesNoOther() throws IOException {
    Transfer definite = rig.commitUntold(writer);
    Transfer unknown = rig.commitUntold(writer);
    rig.untellable.add(TransferId.of(unknown));
    rig.kill(Rig.WORKER);
    rig.tend(4);

    List<Testimony> disk = LogMarks.read(rig.disks.get("log-1"), new Workload(Rig.BANK));

    assertThat(disk).hasSize(1);
    Settlements.Finder closed = disk.get(0).closed().finder();
    assertThat(closed.settlement(definite).map(Transfer::outcome)).contains(Outcome.COMMITTED);
    assertThat(closed.settlement(unknown)).isEmpty();
  }

  private List<Long> marks() throws IOException {
    return LogMarks.read(rig.disks.get("log-1"), new Workload(Rig.BANK)).stream()
        .flatMap(one -> one.told().stream())
        .map(Transfer::sequence)
        .distinct()
        .toList();
  }
}
