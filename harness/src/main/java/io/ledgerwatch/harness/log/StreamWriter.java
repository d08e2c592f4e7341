package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.harness.log.format.Stint;
import java.util.concurrent.CompletableFuture;

/**
 * The writing end of one stream. What all streams of a node append in one turn of its loop leaves
 * at once, in one message to each log node. It is used on that loop, and its futures complete
 * there.
 */
public interface StreamWriter {
  /** Whether a stream can take new intents. */
  enum State {
    OPEN,
    /** Its group has had no quorum for a while. Records are kept, and sent when it has one. */
    STALLED,
    /** An auditor has taken it over. Nothing more will be recorded. */
    SEALED
  }

  /**
   * Where a writer begins.
   *
   * @param stint a {@link Stint#id}
   * @param sequence that of its first intent
   * @param reached what each slot has {@link Receipt#reached}; empty if none is known to have
   */
  @SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
  record Start(long stint, long sequence, long[] reached) {
    public static Start of(long stream) {
      return new Start(stream, 0, new long[0]);
    }
  }

  long stream();

  Start start();

  State state();

  /** The sequence number below which every transfer is verified, as last heard from the log. */
  long verified();

  /** Whether records have waited a while for a quorum. That shows long before it is stalled. */
  default boolean isWaiting() {
    return state() == State.STALLED;
  }

  /** Appends an intent. Sequence numbers go up by one from the {@link #start}. */
  void intent(Receipt intent);

  /**
   * Appends an outcome. Unknown may be followed by a definite one, which then counts as settled.
   */
  void outcome(long sequence, Outcome outcome, long version);

  /** The stream's sign of life, for when it has nothing to append: call it a few times a second. */
  void keepAlive();

  /** Ends the stream. Every intent must have a definite outcome. */
  void close();

  /** Completes when all that was appended is on two disks. Fails only if the stream is sealed. */
  CompletableFuture<Void> sync();
}
