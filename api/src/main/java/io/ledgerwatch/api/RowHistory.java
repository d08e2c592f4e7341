package io.ledgerwatch.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The ability to list what each version changed on a copy. */
public interface RowHistory {
  /**
   * Reads every change to the range at a version above {@code after} and up to {@code through},
   * from this copy alone, one page at a time. The changes of one key come in version order. It
   * fails with "not yet" or "collected" rather than leave a change out. It may wait for a later
   * write under the prefix to prove that a version is complete: a run commits a heartbeat several
   * times a second.
   */
  CompletableFuture<Void> changes(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages);
}
