package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Meter;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.wire.Network;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostedControlTest {
  /** As on the reference store, a node that has restarted catches up only while the leader runs. */
  @Test
  void aFailoverLetsARestartedNodeCatchUpBeforeItStopsTheLeader(@TempDir Path dir)
      throws IOException {
    Plan plan = PlanFile.quick().plan();
    RunFolder folder = new RunFolder(dir);
    try (Supervisor supervisor = new Supervisor(folder)) {
      NodeProcess leader =
          new NodeProcess(
              folder,
              Topology.of(plan).target("commit-1").get(0),
              "",
              folder.data("commit-1"),
              NodeProcess.Program.always(List.of("sleep", "600")));
      supervisor.start(List.of(leader));
      AtomicInteger toCatchUp = new AtomicInteger(20);
      InvocationHandler nodes =
          (self, method, arguments) -> {
            if (method.getName().equals("nodes")) {
              return plan.store().traits().plantable(plan).orElseThrow().nodes();
            }
            boolean paused = paused(leader);
            boolean votes = toCatchUp.addAndGet(paused ? 0 : -1) <= 0;
            return votes
                    && ((paused && arguments[1].equals("commit-2"))
                        || method.getName().equals("votes"))
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IOException());
          };
      Object both =
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {HostedStore.class, Network.class},
              nodes);

      new HostedControl((HostedStore) both, (Network) both, supervisor).failover("commit-1");

      assertThat(toCatchUp).hasValueLessThan(0);
      await().until(() -> !paused(leader));
    }
  }

  private static boolean paused(NodeProcess node) {
    Meter meter = new Meter();
    meter.sample(List.of(node));
    return !meter.stopped().isEmpty();
  }
}
