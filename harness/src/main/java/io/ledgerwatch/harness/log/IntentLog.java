package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The intent log as one worker node writes it. It is used on that node's loop alone. */
public interface IntentLog {
  /**
   * Opens a stream with an id never used before, and one of these. Waits for as long as no group
   * has a quorum.
   */
  CompletableFuture<StreamWriter> open(int worker, StreamIds ids);

  /**
   * Hands in what the store had told the writer of a stream that is sealed or that it no longer
   * has. It completes once the stream is closed and two log nodes have the replies on disk, however
   * long that takes. A reply that contradicts its settlement becomes a dispute in the log status.
   *
   * @param told every definite reply that may be missing from the log; it may be empty
   * @param wholeBelow {@code told} lacks no such reply below this sequence number. If the stream
   *     has intents from there on, the writer's disk was old or lost, and replies may be gone
   */
  CompletableFuture<Void> handIn(long stream, List<Transfer> told, long wholeBelow);
}
