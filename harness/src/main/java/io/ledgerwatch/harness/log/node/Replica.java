package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.stream.StreamView;
import java.util.concurrent.TimeUnit;

/** One log node's copy of one stream, and how far the node can answer for it. */
final class Replica {
  /** A message that waited while the node was in trouble does not show that the writer lives. */
  private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long a stream stays once it is closed and verified, for a third node or a new leader. */
  private static final int LINGER_TICKS = 40;

  final StreamView view;
  boolean sealed;

  /** See {@link LogEntry.CopyLost}. */
  boolean copyLost;

  /** Whether it holds all that this node ever acknowledged. No restart leaves this set. */
  boolean current;

  /** The node's ticks since the writer last added to it. A pause of the node adds none. */
  int silentTicks;

  /** Whether the node could have taken more records ever since the writer sent its last. */
  boolean listening;

  private long recoveredAtNanos;
  private int finishedTicks;

  Replica(StreamView view, boolean copyLost, boolean current, long nowNanos) {
    this.view = view;
    this.copyLost = copyLost;
    this.current = current;
    recoveredAtNanos = nowNanos;
  }

  boolean silent() {
    return silentTicks >= LogNode.SILENT_TICKS;
  }

  /** The writer has sent all that it has. */
  void levelWithWriter(long nowNanos) {
    current = true;
    listening = nowNanos - recoveredAtNanos >= 0;
  }

  /** The node was paused or cut off, or its disk refused records. */
  void troubled(long nowNanos) {
    if (!sealed && !silent()) {
      listening = false;
      recoveredAtNanos = nowNanos + RECOVERY_NANOS;
    }
  }

  /** Lets time pass: the stream grows more silent, and what was verified is dropped. */
  void tick(long nowNanos) {
    silentTicks = Math.min(silentTicks + 1, LogNode.SILENT_TICKS);
    boolean closed = view.closed();
    // Until its closure arrives, a stream that lost its writer may hold outcomes that dispute it.
    if (closed || (current && !sealed && !silent())) {
      view.records().trim(view.verified(), Long.MAX_VALUE, nowNanos);
    }
    boolean finished =
        closed && view.counts().unknown() == 0 && view.verified() >= view.counts().recorded();
    finishedTicks = finished ? Math.min(finishedTicks + 1, LINGER_TICKS) : 0;
  }

  boolean canRetire() {
    return finishedTicks >= LINGER_TICKS;
  }

  Listing.Status status() {
    return new Listing.Status(
        view.stream(),
        view.length(),
        view.counts(),
        view.firstUnknown(),
        view.verified(),
        view.closed(),
        sealed,
        current,
        copyLost && !current,
        silent());
  }
}
