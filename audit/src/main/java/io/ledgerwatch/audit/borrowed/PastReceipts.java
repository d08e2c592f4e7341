package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which transfers the store has committed: exactly for each stream's recent ones, and by their
 * intents alone before that. Like {@link PastBalances}, it errs only by saying yes. Not
 * thread-safe.
 */
final class PastReceipts {
  /** A stream's sequence numbers are kept for between one and two of these. */
  private static final int KEPT = Streams.MAX_SLOTS;

  /** Seconds of work, for one gap. */
  private static final int MAX_DRAWN = 1 << 24;

  private final Workload workload;
  private final int slots;
  private final Map<Long, Committed> streams = new HashMap<>();

  /** Whether some of the run's history was not read. */
  private boolean partial;

  private static final class Committed {
    /** The sequence number of the first bit. Nothing is known of earlier ones. */
    long from;

    long reached;
    BitSet bits = new BitSet();
  }

  PastReceipts(Bank bank, int slots) {
    workload = new Workload(bank);
    this.slots = slots;
  }

  /** Takes a receipt that {@link #isAsDrawn}. */
  void had(long slot, Receipt receipt) {
    if (receipt.fences()) {
      return;
    }
    long sequence = receipt.sequence();
    Committed known = streams.computeIfAbsent(Streams.ofSlotKey(slot), id -> startAt(sequence));
    if (sequence - known.from >= 2L * KEPT) {
      int dropped = (int) Math.min(sequence - KEPT - known.from, 2L * KEPT);
      known.bits = known.bits.get(dropped, 2 * KEPT);
      known.from = sequence - KEPT;
    }
    if (sequence >= known.from) {
      known.bits.set((int) (sequence - known.from));
    }
    known.reached = Math.max(known.reached, sequence + 1);
  }

  /** A stream's open transfers commit in any order, and there is at most a ring of them. */
  private Committed startAt(long sequence) {
    Committed known = new Committed();
    known.from = partial ? sequence + slots : 0;
    return known;
  }

  /** Whether it is a fence or a worker's own transfer, in its right slot. */
  boolean isAsDrawn(long slot, Receipt receipt) {
    long stream = Streams.ofSlotKey(slot);
    return Streams.isSlotOf(slot, receipt.sequence(), slots)
        && (receipt.fences() || receipt.equals(workload.draw(stream, receipt.sequence())));
  }

  /** Whether a worker could have written it, with any seed, any bank and a ring of any size. */
  static boolean fitsSomeRun(long slot, Receipt receipt) {
    return Streams.epoch(Streams.ofSlotKey(slot)) > 0
        && (receipt.fences() || receipt.isWellFormed())
        && IntStream.iterate(Streams.MIN_SLOTS, ring -> ring <= Streams.MAX_SLOTS, ring -> 2 * ring)
            .anyMatch(ring -> Streams.isSlotOf(slot, receipt.sequence(), ring));
  }

  boolean hasCommitOf(long stream) {
    return streams.containsKey(stream);
  }

  boolean mayHaveHad(long slot, Receipt receipt) {
    if (!isAsDrawn(slot, receipt) || receipt.fences()) {
      return isAsDrawn(slot, receipt);
    }
    Committed known = streams.get(Streams.ofSlotKey(slot));
    if (known == null) {
      return partial;
    }
    long bit = receipt.sequence() - known.from;
    return bit < 0 || (bit < 2L * KEPT && known.bits.get((int) bit));
  }

  /**
   * Draws every transfer that can have committed since the history that was read, given a scan of
   * all slots. A ring's worth on either side may have been open, or undone by a failover.
   *
   * @return false, having drawn none, if they are too many
   */
  boolean drawUnread(Rows scan, Consumer<Receipt> each) {
    Map<Long, Long> reached = new HashMap<>();
    for (int i = 0; i < scan.size(); i++) {
      long stream = Streams.ofSlotKey(scan.keys().get(i));
      reached.merge(stream, Receipt.reached(Receipt.read(scan.values(), i)), Math::max);
    }
    if (reached.entrySet().stream()
            .mapToDouble(
                one -> (double) Math.max(0, one.getValue() - firstUnread(one.getKey())) + slots)
            .sum()
        > MAX_DRAWN) {
      return false;
    }
    reached.forEach(
        (stream, end) ->
            LongStream.range(firstUnread(stream), end + slots)
                .forEach(sequence -> each.accept(workload.draw(stream, sequence))));
    return true;
  }

  private long firstUnread(long stream) {
    Committed known = streams.get(stream);
    return known == null ? 0 : Math.max(0, known.reached - slots);
  }

  /** Notes a stretch of history that is not read. */
  void skip() {
    partial = true;
    streams.clear();
  }
}
