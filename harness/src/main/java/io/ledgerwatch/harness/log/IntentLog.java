package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The intent log as one worker node writes it. It is used on that node's loop alone. */
public interface IntentLog {
  /**
   * Goes on in one of the worker's streams that rest. If there is none, it opens one with an id
   * never used before. Waits for as long as no group has a quorum.
   */
  CompletableFuture<StreamWriter> open(int worker, StreamIds ids);

  /**
   * Hands in what the store had told the writer of a stream that is sealed or that it no longer
   * has. It completes once the stream is closed and two log nodes have the replies on disk, however
   * long that takes. A reply that contradicts its settlement becomes a dispute in the log status.
   *
   * @param stint a {@link StreamWriter.Start#stint}
   * @param told every definite reply that may be missing from the log; it may be empty
   * @param wholeBelow {@code told} lacks no such reply below this sequence number. If the stream
   *     has intents from there on, the writer's disk was old or lost, and replies may be gone
   */
  CompletableFuture<Void> handIn(long stint, List<Transfer> told, long wholeBelow);
}
