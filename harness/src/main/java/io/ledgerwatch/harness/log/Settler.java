package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes unknown outcomes definite, by fencing their slots. Safe from any node, twice or late. */
public interface Settler {
  /**
   * Returns each transfer, in order, as its slot settles it. One stays unknown only if its slot
   * cannot tell: a later transfer has reused it, or it holds no receipt. The future fails if the
   * store is out of reach.
   */
  CompletableFuture<List<Transfer>> settle(List<Transfer> open);
}
