package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnseenRollbackTest {
  private final Rig rig = new Rig();

  @Test
  void aCountOnVolumesThatWentBackIsALowerBound() {
    commitTenAndGoBackToFive();
    requireNoFalseExactCount();
  }

  @Test
  void aCountIsALowerBoundIfTheWorkersVolumeWentBackWithTheLogs() {
    long stream = commitTenAndGoBackToFive();
    CompletableFuture<Void> taken =
        rig.startWorker(Rig.WORKER).handIn(stream, rig.store.subList(0, 5), 5);
    rig.tend(2);
    rig.await(taken);
    rig.run(5);
    requireNoFalseExactCount();
  }

  @Test
  void aCountStaysExactIfOnlyTheWorkerWasKilled() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 10);
    rig.run(1);
    rig.kill(Rig.WORKER);
    CompletableFuture<Void> taken =
        rig.startWorker(Rig.WORKER).handIn(writer.stream(), rig.store.subList(0, 10), 10);
    rig.tend(2);
    rig.await(taken);

    assertThat(rig.lostAfter(2))
        .extracting(IntentLogReader.Loss::transfers, IntentLogReader.Loss::exact)
        .containsExactly(8L, true);
  }

  private long commitTenAndGoBackToFive() {
    StreamWriter writer = rig.open();
    rig.commit(writer, 5);
    rig.run(1);
    Map<String, Map<Long, byte[]>> snapshots = new HashMap<>();
    rig.disks.forEach((node, disk) -> snapshots.put(node, disk.backup()));
    rig.commit(writer, 5);
    rig.kill(Rig.WORKER);
    snapshots.forEach(
        (node, snapshot) -> {
          rig.disks.get(node).rollBack(snapshot);
          rig.start(node);
        });
    rig.run(5);
    return writer.stream();
  }

  private void requireNoFalseExactCount() {
    IntentLogReader.Loss loss = rig.lostAfter(2);
    assertThat(loss.exact() && loss.transfers() < 8).as("%s", loss).isFalse();
  }
}
