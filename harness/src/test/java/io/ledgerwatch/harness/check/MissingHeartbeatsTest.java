package io.ledgerwatch.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.CaptureServers;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MissingHeartbeatsTest {
  private final World world = new World(1);
  private final Bank bank = new Bank(1, 100, 10_000, 0.9, 5);
  private final SimNode node = world.start("auditor-1");
  private final Cluster cluster = new Cluster(world, bank, Set.of());
  private final Store store = cluster.connect(node);

  @Test
  void aCopyThatSharesTheOthersTransfersIsPlacedThoughLoadHasStopped() {
    RunSpec spec = Specs.of(bank, 1, 0, 1, 1, 1);
    CaptureServers.start(spec, store, node, Runnable::run);
    Auditors auditors =
        new Auditors(
            node, node, new Layout(store, bank), new Cells(spec), AuditorRoom.OF_THIS_HEAP);
    auditors.review(List.of(node.self()), Set.of(node.self()));
    Progress from = new Progress(Heartbeat.NONE, 0, Map.of(), Tally.ZERO, Join.State.opening(0));
    Windows windows = new Windows(auditors.layout(), from, 0);
    for (int ordinal = 1; ordinal <= 2; ordinal++) {
      Window window = new Window(new Heartbeat(ordinal, 7, 0), 0, ordinal, false);
      window.positions.put("replica-1", commitReceipt(ordinal));
      windows.add(window);
    }

    MissingHeartbeats missing = new MissingHeartbeats(node, windows, auditors, "primary", 0, 0);
    for (int second = 0; second < 6; second++) {
      missing.standIn(cluster.version());
      world.run(Duration.ofSeconds(1));
    }
    assertThat(missing.standIn(cluster.version()))
        .isEqualTo(Map.of(new Heartbeat(2, 7, 0), cluster.version()));
  }

  private long commitReceipt(int sequence) {
    long slot = Streams.slotKey(1 << 20 | 1, sequence, 8);
    byte[] receipt = (sequence + " 1 2 3").getBytes(UTF_8);
    var unused =
        store
            .readLatest(new long[] {slot})
            .thenCompose(
                row -> {
                  Transactions batch = new Transactions(1);
                  batch.write(slot, row, 0, receipt, receipt.length);
                  batch.end();
                  return store.commit(batch);
                });
    world.run(Duration.ofSeconds(1));
    return cluster.version();
  }
}
