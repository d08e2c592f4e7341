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
import java.util.function.BiFunction;
import java.util.function.Predicate;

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
    while (Shell.await(() -> silent(others).isEmpty(), deadline)
        && System.nanoTime() - deadline < 0) {
      process.pause();
      try {
        if (Shell.await(
                () -> leaderAmong(others).isPresent() || silent(others).isPresent(), deadline)
            && leaderAmong(others).isPresent()) {
          return;
        }
      } finally {
        process.resume();
      }
    }
    throw new IllegalStateException(
        "no other commit node took over"
            + silent(others).map(node -> ", as " + node + " cannot vote").orElse(""));
  }

  /** One that cannot vote yet is as good as silent. */
  @Override
  public Optional<String> silent(List<String> members) {
    return members.stream()
        .filter(Predicate.not(agreeing(members, store::votes)::contains))
        .findFirst();
  }

  private List<String> commitNodes() {
    return store.nodes().stream()
        .filter(part -> part.job() == HostedStore.Job.COMMIT && part.group().equals(part.label()))
        .map(HostedStore.Part::name)
        .toList();
  }

  /** A leader that is cut off may not know yet that it has a successor, so two are none. */
  private Optional<String> leaderAmong(List<String> nodes) {
    List<String> leaders = agreeing(nodes, store::leads);
    return leaders.stream().findFirst().filter(only -> leaders.size() == 1);
  }

  private List<String> agreeing(
      List<String> nodes, BiFunction<Network, String, CompletableFuture<Void>> question) {
    return nodes.stream()
        .map(
            node ->
                question
                    .apply(network, node)
                    .handle((yes, failure) -> Optional.of(node).filter(any -> failure == null))
                    .completeOnTimeout(
                        Optional.empty(), TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS))
        .toList()
        .stream()
        .flatMap(answer -> answer.join().stream())
        .toList();
  }
}
