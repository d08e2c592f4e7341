package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.stream.StreamView;

/** One log node's copy of one stream, and how far the node can answer for it. */
final class Replica {
  final StreamView view;
  final Succession succession = new Succession();
  boolean sealed;

  /** See {@link LogEntry.CopyLost}. */
  boolean copyLost;

  /** Whether it holds all that this node ever acknowledged. No restart leaves this set. */
  boolean current;

  /** Whether the writer has shown this incarnation that it holds all there is. */
  boolean confirmed;

  /** Whether the stint may have begun before the node lost a disk. */
  boolean predatesDisk;

  /** The node's ticks since the writer last added to it. A pause of the node adds none. */
  int silentTicks;

  Replica(StreamView view, boolean copyLost, boolean current) {
    this.view = view;
    this.copyLost = copyLost;
    this.current = current;
  }

  boolean silent() {
    return silentTicks >= LogNode.SILENT_TICKS;
  }

  /** Lets time pass: the stream grows more silent, and what was verified is dropped. */
  void tick(long nowNanos) {
    silentTicks = Math.min(silentTicks + 1, LogNode.SILENT_TICKS);
    boolean closed = view.closed();
    // Until its closure arrives, a stream that lost its writer may hold outcomes that dispute it.
    if (closed || (current && !sealed && !silent())) {
      view.records().trim(view.verified(), Long.MAX_VALUE, nowNanos);
    }
  }

  /** Whether it is closed, and every transfer is verified. */
  boolean isFinished() {
    return view.closed()
        && view.counts().unknown() == 0
        && view.verified() >= view.counts().recorded();
  }

  void beginStint() {
    sealed = false;
    succession.beginStint(confirmed);
    confirmed = false;
    silentTicks = 0;
  }

  Listing.Status status() {
    return new Listing.Status(
        view.stream(),
        view.stint(),
        view.length(),
        view.counts(),
        view.firstUnknown(),
        view.verified(),
        view.closed(),
        sealed,
        current,
        copyLost && !current,
        silent(),
        confirmed || view.ended() || view.closure().handedIn(),
        succession.status(this));
  }
}
