package io.ledgerwatch.refstore;

import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.commit.CommitClient;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Plants bugs in a running reference store, and tells what struck. Only scoring uses it. */
public final class RefStoreControl {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final RefStoreLayout layout;
  private final Network network;
  private final CommitClient commits;

  public RefStoreControl(RefStoreLayout layout, Network network) {
    this.layout = layout;
    this.network = network;
    this.commits = new CommitClient(layout, network);
  }

  /** Completes once the order is in the commit log. If it fails, call it again. */
  public CompletableFuture<Void> arm(Arming arming) {
    return commits.arm(arming);
  }

  /** The strikes known to the nodes that answer, earliest first. The future never fails. */
  public CompletableFuture<List<Strike>> strikes() {
    List<CompletableFuture<Strike[]>> answers = layout.nodes().stream().map(this::ask).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              Comparator<Strike> byTime = Comparator.comparing(Strike::visibleAt);
              Map<Long, Strike> first = new TreeMap<>();
              for (CompletableFuture<Strike[]> answer : answers) {
                for (Strike strike : answer.join()) {
                  first.merge(
                      strike.identity(), strike, (a, b) -> byTime.compare(a, b) <= 0 ? a : b);
                }
              }
              return first.values().stream().sorted(byTime).toList();
            });
  }

  private CompletableFuture<Strike[]> ask(String node) {
    return network
        .call(node, Planted.STRIKES, new Out(), PATIENCE)
        .thenApply(reply -> reply.json(Strike[].class))
        .exceptionally(unreachable -> new Strike[0]);
  }
}
