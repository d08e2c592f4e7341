package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.wire.Threads;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sees when a node that was started on damaged files has accepted them. One thread uses it. */
final class Probation implements AutoCloseable {
  /** A member may answer for a moment before its peers tell it that its files are old. */
  private static final long ANSWERING_MILLIS = 3000;

  /** For a node that cannot be asked. */
  private static final long RUNNING_MILLIS = 8000;

  private static final long BETWEEN_LOOKS_MILLIS = 500;

  private final StoreControl store;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Threads.daemons("probation"));
  private final Map<String, Look> looks = new HashMap<>();

  private record Look(
      long pid, long sinceMillis, long askedMillis, CompletableFuture<Boolean> well) {}

  Probation(StoreControl store) {
    this.store = store;
  }

  /** Time in which a fault has {@code held} it down or cut it off does not count. */
  void look(NodeProcess node, boolean held, long nowMillis) {
    String name = node.node().name();
    if (held || !node.isOnProbation()) {
      looks.remove(name);
      return;
    }
    Look last = looks.get(name);
    long pid = node.pid();
    if (last == null || last.pid != pid) {
      looks.put(name, new Look(pid, nowMillis, nowMillis, ask(node)));
    } else if (last.well.isDone() && nowMillis - last.askedMillis >= BETWEEN_LOOKS_MILLIS) {
      boolean well = last.well.join();
      if (well
          && last.askedMillis - last.sinceMillis
              >= (isAsked(node) ? ANSWERING_MILLIS : RUNNING_MILLIS)) {
        node.served(pid);
      }
      looks.put(name, new Look(pid, well ? last.sinceMillis : nowMillis, nowMillis, ask(node)));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private boolean isAsked(NodeProcess node) {
    return store instanceof MemberProbe
        && node.node().role() == Node.Role.MEMBER
        && !node.node().name().equals(Topology.FOLLOWER);
  }

  private CompletableFuture<Boolean> ask(NodeProcess node) {
    return isAsked(node)
        ? CompletableFuture.supplyAsync(
                () -> ((MemberProbe) store).life(node.node().name()).isPresent(), threads)
            .exceptionally(silent -> false)
        : CompletableFuture.completedFuture(true);
  }
}
