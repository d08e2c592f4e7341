package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Ledger;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnseenRollbackTest {
  @Test
  void aCountOnVolumesThatWentBackIsALowerBound() {
    Rig rig = new Rig();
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

    Ledger.Loss loss = rig.lostAfter(2);
    assertThat(loss.exact() && loss.transfers() < 8).as("%s", loss).isFalse();
  }
}
