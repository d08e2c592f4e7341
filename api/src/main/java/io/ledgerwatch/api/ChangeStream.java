package io.ledgerwatch.api;

import java.util.concurrent.CompletableFuture;

/** The ability to deliver committed changes as they happen. */
public interface ChangeStream {
  /**
   * Delivers the changes above a version, in version order, on one thread at a time. The future
   * fails when the stream breaks; cancelling it ends the stream.
   */
  CompletableFuture<Void> follow(long after, Listener listener);

  /** Takes what a stream delivers. */
  interface Listener {
    /**
     * Takes changes, whose {@code before} column is ignored, and the stream's promise that it has
     * now delivered everything up to {@code completeThrough}. A later change at or below that
     * version is dropped as a repeat, so one that comes late for the first time is a finding.
     */
    void accept(Changes changes, long completeThrough);
  }
}
