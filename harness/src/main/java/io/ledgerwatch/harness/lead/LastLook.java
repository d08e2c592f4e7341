package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the members for an acknowledged heartbeat before the next is built on an older one. If one
 * of them took it with no entry in its log, that write would wipe out the only trace.
 */
final class LastLook {
  /** Mostly the read was only stale, so a member that is away must not hold the heartbeats up. */
  private static final Duration LIMIT = Duration.ofMillis(250);

  private final Patience patience = new Patience();
  private final Loop loop;
  private final Store store;
  private final Layout layout;

  LastLook(Loop loop, Store store, Bank bank) {
    this.loop = loop;
    this.store = store;
    layout = new Layout(store, bank);
  }

  /** The member that shows it, if just one does. Completes on the loop. */
  CompletableFuture<Optional<Chain.Holder>> holderOf(Heartbeat acknowledged) {
    List<String> members = store.copies().stream().filter(layout::hasSeparateLog).toList();
    return patience
        .some(loop, LIMIT, members, copy -> ask(copy, acknowledged))
        .thenApply(answers -> answers.values().stream().flatMap(Optional::stream).toList())
        .thenApply(holders -> holders.stream().findFirst().filter(one -> holders.size() == 1));
  }

  private CompletableFuture<Optional<Chain.Holder>> ask(String copy, Heartbeat acknowledged) {
    return store
        .state(copy)
        .thenCompose(
            state ->
                Present.row(store, copy, Heartbeat.KEY)
                    .thenApply(
                        row ->
                            Optional.of(new Chain.Holder(copy, state.life()))
                                .filter(any -> Heartbeat.read(row, 0).equals(acknowledged))));
  }
}
