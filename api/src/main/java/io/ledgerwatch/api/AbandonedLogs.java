package io.ledgerwatch.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The ability to read commits that a failover has undone, from the logs of former leaders. */
public interface AbandonedLogs {
  /**
   * Reads what the logs within reach have of a range above a version, one page at a time. Each
   * change has the version that {@link RowHistory} would have given it before the failover. Changes
   * may come in any order and more than once, some may be missing, and some may have survived.
   *
   * @param after a version below one that has survived, so that the logs still agree just above it
   */
  CompletableFuture<Void> changes(KeyRange range, long after, Consumer<Changes> pages);
}
