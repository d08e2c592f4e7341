package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.commit.CommitCalls;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The leader of the reference store's commit nodes. */
public record ReferenceControl(Network network, Supervisor supervisor) implements StoreControl {
  private static final Duration TO_ANSWER = Duration.ofMillis(500);
  private static final Duration TO_ELECT = Duration.ofSeconds(30);

  @Override
  public Optional<String> leader() {
    return leaderAmong(RefStoreLayout.COMMIT_NODES);
  }

  /** The leader stands still until the others have elected one of themselves. */
  @Override
  public void failover(String leader) {
    List<String> others =
        RefStoreLayout.COMMIT_NODES.stream().filter(node -> !node.equals(leader)).toList();
    NodeProcess process = supervisor.node(leader).orElseThrow();
    process.pause();
    try {
      long deadline = System.nanoTime() + TO_ELECT.toNanos();
      if (!Shell.await(() -> leaderAmong(others).isPresent(), deadline)) {
        throw new IllegalStateException("no other commit node took over");
      }
    } finally {
      process.resume();
    }
  }

  private Optional<String> leaderAmong(List<String> nodes) {
    CompletableFuture<Optional<String>> first = new CompletableFuture<>();
    for (String node : nodes) {
      network
          .call(node, CommitCalls.READY, new Out(0), TO_ANSWER)
          .thenRun(() -> first.complete(Optional.of(node)));
    }
    return first
        .completeOnTimeout(Optional.empty(), TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
