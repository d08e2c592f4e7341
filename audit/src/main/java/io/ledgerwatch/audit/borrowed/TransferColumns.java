package io.ledgerwatch.audit.borrowed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.Copy;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The transfers in a stretch of history, column by column.
 *
 * @param texts a hash of each slot's key and value
 */
public record TransferColumns(
    Longs positions, Longs slots, Longs sequences, Longs texts, BitSet fences) {
  /** A transfer, by its slot. */
  public record Id(long slot, long sequence) {
    public long stream() {
      return Streams.ofSlotKey(slot);
    }

    /** A slot's key and its sequence numbers rise together, so the usual sum would collide. */
    @Override
    public int hashCode() {
      return Long.hashCode(Hash.mix(slot, sequence));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Id that && slot == that.slot && sequence == that.sequence;
    }

    public String name() {
      return Streams.name(stream()) + "-" + sequence;
    }
  }

  static TransferColumns of(Changes slots) {
    TransferColumns all =
        new TransferColumns(
            new Longs(16), new Longs(16), new Longs(16), new Longs(16), new BitSet());
    all.add(slots, false);
    return all;
  }

  public static CompletableFuture<TransferColumns> in(Copy history, long after, long through) {
    return of(new Changes(0)).read(history, after, through, false);
  }

  /** The same, with each fence as a transfer of its sequence number. */
  public static CompletableFuture<TransferColumns> withFences(
      Copy history, long after, long through) {
    return of(new Changes(0)).read(history, after, through, true);
  }

  private CompletableFuture<TransferColumns> read(
      Copy history, long after, long through, boolean withFences) {
    return after >= through
        ? completedFuture(this)
        : history
            .changes(WantedRows.SLOTS.range(), after, through, page -> add(page, withFences))
            .thenApply(done -> this);
  }

  /** What the log has of some transfers. Those out of its reach are left out. */
  public static CompletableFuture<Map<Id, Transfer>> logged(
      IntentLogReader ledger, Collection<Id> ids, int slots) {
    if (ids.isEmpty()) {
      return completedFuture(Map.of());
    }
    Map<Long, Longs> byStream = new TreeMap<>();
    ids.forEach(
        id -> byStream.computeIfAbsent(id.stream(), any -> new Longs(4)).add(id.sequence()));
    Map<Long, long[]> sequences = new TreeMap<>();
    byStream.forEach(
        (stream, own) -> sequences.put(stream, LongStream.of(own.toArray()).sorted().toArray()));
    return ledger
        .transfers(sequences)
        .thenApply(
            transfers -> {
              Map<Id, Transfer> found = new HashMap<>();
              for (Transfer one : transfers) {
                long slot = Streams.slotKey(one.stream(), one.sequence(), slots);
                found.put(new Id(slot, one.sequence()), one);
              }
              return found;
            });
  }

  public int size() {
    return slots.size();
  }

  public long position(int i) {
    return positions.get(i);
  }

  public Id id(int i) {
    return new Id(slots.get(i), sequences.get(i));
  }

  /** Reads the slots of the chosen transfers, and tells for each whether the snapshot holds it. */
  public CompletableFuture<Void> ask(Snapshot snapshot, IntPredicate chosen, Answer answer) {
    return read(snapshot, chosen, answer).thenAccept(slots -> {});
  }

  /** The same, which also gives the slots. */
  CompletableFuture<Rows> read(Snapshot snapshot, IntPredicate chosen, Answer answer) {
    int[] asked = IntStream.range(0, size()).filter(chosen).toArray();
    return WantedRows.distinct(IntStream.of(asked).mapToLong(slots::get))
        .from(snapshot)
        .thenApply(
            rows -> {
              long[] keys = rows.keys().toArray();
              for (int i : asked) {
                Receipt held = Receipt.read(rows.values(), Arrays.binarySearch(keys, slots.get(i)));
                long passed =
                    fences.get(i) && held != null ? held.sequence() + 1 : Receipt.reached(held);
                answer.accept(i, passed > sequences.get(i));
              }
              return rows;
            });
  }

  /** The indexes of the slots whose values are none of these transfers, and not older than all. */
  int[] unexplained(Rows held) {
    LongHashSet known = new LongHashSet(size());
    Long2LongHashMap first = new Long2LongHashMap(-1);
    for (int i = size() - 1; i >= 0; i--) {
      known.add(texts.get(i));
      first.put(slots.get(i), sequences.get(i));
    }
    return IntStream.range(0, held.size())
        .filter(i -> !held.values().isAbsent(i))
        .filter(i -> !known.contains(Hash.mix(held.keys().get(i), held.values(), i)))
        .filter(
            i -> {
              Receipt receipt = Receipt.read(held.values(), i);
              return receipt == null || receipt.sequence() >= first.get(held.keys().get(i));
            })
        .toArray();
  }

  private void add(Changes page, boolean withFences) {
    for (int i = 0; i < page.size(); i++) {
      Receipt receipt = Receipt.read(page.after(), i);
      // A receipt that is written again says nothing of whether a snapshot holds that second write.
      boolean repeated =
          receipt != null
              && !receipt.fences()
              && Receipt.reached(Receipt.read(page.before(), i)) > receipt.sequence();
      if (receipt != null && !repeated && (withFences || !receipt.fences())) {
        fences.set(size(), receipt.fences());
        positions.add(page.versions().get(i));
        slots.add(page.keys().get(i));
        sequences.add(receipt.sequence());
        texts.add(Hash.mix(page.keys().get(i), page.after(), i));
      }
    }
  }

  public interface Answer {
    void accept(int transfer, boolean held);
  }
}
