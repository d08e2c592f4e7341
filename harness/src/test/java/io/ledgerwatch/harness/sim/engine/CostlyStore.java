package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.sim.schedule.PacedSchedule;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One node's connection to a store, on which what is read and committed takes time. */
public final class CostlyStore extends ForwardingStore {
  /** What each takes. A future completes when that time has passed. */
  public interface Costs {
    CompletableFuture<Void> changes(SimNode node, String copy, int count);

    /** Looking for heartbeats, which a stream must have been decoded for. */
    CompletableFuture<Void> heartbeats();

    CompletableFuture<Void> rows(SimNode node, String copy, int count);

    CompletableFuture<Void> transactions(int count);
  }

  private final SimNode node;
  private final Costs costs;

  public CostlyStore(Store store, SimNode node, Costs costs) {
    super(store);
    this.node = node;
    this.costs = costs;
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return onNode(costs.transactions(batch.size())).thenCompose(paid -> super.commit(batch));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    int[] count = {0};
    return super.scan(copy, version, range, pages.andThen(page -> count[0] += page.size()))
        .thenCompose(read -> onNode(costs.rows(node, copy, count[0])));
  }

  @Override
  public Optional<RowHistory> history() {
    return super.history()
        .map(
            history ->
                (copy, range, after, through, pages) -> {
                  int[] count = {0};
                  Consumer<Changes> counted = pages.andThen(page -> count[0] += page.size());
                  return history
                      .changes(copy, range, after, through, counted)
                      .thenCompose(read -> costs.changes(node, copy, count[0]))
                      .thenCompose(
                          paid ->
                              onNode(
                                  range.equals(KeyRange.single(Heartbeat.KEY))
                                      ? costs.heartbeats()
                                      : PacedSchedule.FREE));
                });
  }

  private CompletableFuture<Void> onNode(CompletableFuture<Void> time) {
    return time.thenRunAsync(() -> {}, node);
  }
}
