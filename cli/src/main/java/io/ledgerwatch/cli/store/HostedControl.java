package io.ledgerwatch.cli.store;

import io.ledgerwatch.cli.fault.StoreControl;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.wire.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The leader of a hosted store's commit nodes. */
public record HostedControl(HostedStore store, Network network, Supervisor supervisor)
    implements StoreControl {
  private static final Duration TO_ANSWER = Duration.ofMillis(500);
  private static final Duration TO_ELECT = Duration.ofSeconds(60);

  @Override
  public Optional<String> leader() {
    return leaderAmong(commitNodes());
  }

  /**
   * The leader stands still until the others have elected one of themselves. A node that has
   * restarted needs the leader before it may vote, so it stands still only while they all can.
   */
  @Override
  public void failover(String leader) {
    List<String> others = commitNodes().stream().filter(node -> !node.equals(leader)).toList();
    NodeProcess process = supervisor.node(leader).orElseThrow();
    long deadline = System.nanoTime() + TO_ELECT.toNanos();
    BooleanSupplier replaced = () -> leaderAmong(others).isPresent();
    while (!replaced.getAsBoolean()) {
      Optional<String> absent = silent(others);
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(
            "no other commit node took over"
                + absent.map(node -> ", as " + node + " cannot vote").orElse(""));
      }
      if (absent.isEmpty()) {
        process.pause();
        try {
          var unused =
              Shell.await(() -> replaced.getAsBoolean() || silent(others).isPresent(), deadline);
        } finally {
          process.resume();
        }
      }
    }
  }

  /** One that cannot vote yet is as good as silent. */
  @Override
  public Optional<String> silent(List<String> members) {
    return members.stream()
        .filter(node -> store.votes(network, node).handle((yes, failure) -> failure != null).join())
        .findFirst();
  }

  private List<String> commitNodes() {
    return store.nodes().stream()
        .filter(part -> part.job() == HostedStore.Job.COMMIT)
        .map(HostedStore.Part::name)
        .toList();
  }

  private Optional<String> leaderAmong(List<String> nodes) {
    CompletableFuture<Optional<String>> first = new CompletableFuture<>();
    for (String node : nodes) {
      store.leads(network, node).thenRun(() -> first.complete(Optional.of(node)));
    }
    return first
        .completeOnTimeout(Optional.empty(), TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
