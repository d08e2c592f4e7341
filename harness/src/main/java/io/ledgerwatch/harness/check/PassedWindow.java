package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.harness.capture.CaptureCalls;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tallies of a window that has passed its checks on some copies, as the facts keep them.
 *
 * @param common see {@link Window#common}
 * @param tallies each copy's {@link Read}, packed, since there may be hundreds of windows
 */
record PassedWindow(Heartbeat heartbeat, boolean snapshot, boolean common, String tallies) {
  /**
   * What was read of one copy.
   *
   * @param after the copy's position at the last heartbeat that it showed before
   * @param history less its receipts by stream, which only the ledger check needs
   */
  record Read(long after, long through, PieceTally history, @Nullable PieceTally snapshot) {}

  static PassedWindow of(Window window, Map<String, Read> reads) {
    Out out = new Out();
    Set<Long> watched = Set.of();
    for (Map.Entry<String, Read> one : new TreeMap<>(reads).entrySet()) {
      Read read = one.getValue();
      // The states of watched accounts are most of the bytes, and sound copies have the same.
      boolean same = read.history.watched().equals(watched);
      watched = read.history.watched();
      out.text(one.getKey()).unsigned(read.after).unsigned(read.through).flag(same);
      CaptureCalls.write(out, watching(read.history, same ? Set.of() : watched));
      out.flag(read.snapshot != null);
      if (read.snapshot != null) {
        CaptureCalls.write(out, read.snapshot);
      }
    }
    String packed = Base64.getEncoder().encodeToString(Arrays.copyOf(out.array(), out.size()));
    return new PassedWindow(window.heartbeat, window.snapshot, window.common, packed);
  }

  long ordinal() {
    return heartbeat.ordinal();
  }

  Map<String, Read> reads() {
    byte[] bytes = Base64.getDecoder().decode(tallies);
    In in = new Out(bytes.length).raw(bytes, 0, bytes.length).toIn();
    Map<String, Read> reads = new TreeMap<>();
    Set<Long> watched = Set.of();
    while (in.remaining() > 0) {
      String copy = in.text();
      long after = in.unsigned();
      long through = in.unsigned();
      boolean same = in.flag();
      PieceTally history = CaptureCalls.pieceTally(in);
      watched = same ? watched : history.watched();
      PieceTally snapshot = in.flag() ? CaptureCalls.pieceTally(in) : null;
      reads.put(copy, new Read(after, through, watching(history, watched), snapshot));
    }
    return reads;
  }

  private static PieceTally watching(PieceTally tally, Set<Long> watched) {
    return new PieceTally(
        tally.rows(),
        tally.weight(),
        tally.unreceipted(),
        tally.surplus(),
        tally.transfers(),
        tally.placed(),
        tally.malformed(),
        watched,
        Map.of(),
        tally.slots(),
        tally.mix());
  }
}
