package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpeningTallyTest {
  private final World world = new World(1);
  private final Bank bank = new Bank(1, 100, 10_007, 0.9, 5);

  @Test
  void auditorsShareTheOpeningBalancesAndTheirTalliesAddUp() {
    RunSpec spec = Specs.of(bank, 1, 0, 1, 1, 3);
    SimNode leader = world.start("auditor-1");
    Store store = new Cluster(world, bank, Set.of()).connect(leader);
    List<String> readers = List.of("auditor-2", "auditor-3");
    List<String> worked = new ArrayList<>();
    for (String name : readers) {
      CaptureServers.start(
          spec,
          store,
          world.start(name),
          task -> {
            worked.add(name);
            task.run();
          });
    }
    Auditors auditors =
        new Auditors(
            leader, leader, new Layout(store, bank), new Cells(spec), AuditorRoom.OF_THIS_HEAP);
    auditors.review(readers, Set.copyOf(readers));

    CompletableFuture<PieceTally> both =
        auditors
            .opening(new KeyRange(0, 60), 0)
            .thenCombine(auditors.opening(new KeyRange(60, 100), 1), PieceTally::plus);
    world.run(Duration.ofSeconds(1));

    assertThat(both).isCompletedWithValue(Tallier.opening(bank, new KeyRange(0, 100)));
    assertThat(worked).containsExactlyInAnyOrderElementsOf(readers);
  }
}
