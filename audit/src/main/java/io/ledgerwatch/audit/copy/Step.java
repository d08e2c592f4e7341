package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/**
 * What happened between two positions of a copy with old reads, taken as one commit at the second.
 *
 * @param slots the slots that differ
 * @param transfers the transfers that they tell of
 * @param wrong the accounts whose net change is not that of the transfers
 */
@SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
record Step(
    long after,
    long through,
    long[] slots,
    List<Step.Made> transfers,
    long[] wrong,
    Changes changes) {
  /** A transfer, and the slot of its receipt. */
  record Made(long slot, Receipt receipt) {
    Receipts.Id id() {
      return new Receipts.Id(slot, receipt.sequence());
    }
  }

  boolean isSound() {
    return wrong.length == 0;
  }

  /** Makes steps from reads at both ends. */
  record Reader(Copy copy, Ledger ledger, Intents intents, int ring) {
    /** More turns than this in one step mean a damaged slot, not a history. */
    private static final long MAX_TURNS = 1 << 12;

    /**
     * Reads a step.
     *
     * @param slots all that may have changed
     * @param suspects accounts to read even if no transfer touched them
     */
    CompletableFuture<Step> read(long after, long through, Wanted slots, long[] suspects) {
      return copy.rows(after, slots)
          .thenCombine(
              copy.rows(through, slots), (was, is) -> Differences.between(was, is, slots.isScan()))
          .thenCompose(
              turned ->
                  Receipts.logged(ledger, inDoubt(turned), ring)
                      .thenCompose(logged -> complete(after, through, turned, logged, suspects)));
    }

    /** The numbers between a slot's two values. Each committed and was overwritten, or aborted. */
    private List<Receipts.Id> inDoubt(Changes turned) {
      return IntStream.range(0, turned.size())
          .mapToObj(i -> between(turned, i))
          .flatMap(List::stream)
          .toList();
    }

    private List<Receipts.Id> between(Changes turned, int i) {
      long was = Receipt.reached(Receipt.read(turned.before(), i));
      long last = Receipt.reached(Receipt.read(turned.after(), i)) - 1;
      long turns = last < was ? 0 : (last - was) / ring;
      return LongStream.iterate(turns > MAX_TURNS ? 0 : turns, back -> back > 0, back -> back - 1)
          .mapToObj(back -> new Receipts.Id(turned.keys().get(i), last - back * ring))
          .toList();
    }

    private CompletableFuture<Step> complete(
        long after,
        long through,
        Changes turned,
        Map<Receipts.Id, Transfer> logged,
        long[] suspects) {
      Changes changes = new Changes(turned.size() * 3);
      List<Made> transfers = new ArrayList<>();
      byte[] buffer = new byte[Receipt.MAX_LENGTH];
      for (int i = 0; i < turned.size(); i++) {
        long slot = turned.keys().get(i);
        byte[] value = turned.before().get(i);
        for (Receipt hidden : overwritten(turned, i, logged)) {
          byte[] next = Arrays.copyOf(buffer, hidden.write(buffer));
          changes.add(through, slot, value, next);
          transfers.add(new Made(slot, hidden));
          value = next;
        }
        changes.add(through, slot, value, turned.after().get(i));
        Receipt last = Receipt.read(turned.after(), i);
        if (last != null && !last.fences()) {
          transfers.add(new Made(slot, last));
        }
      }
      Long2LongCounterMap moved = new Long2LongCounterMap(0);
      Longs touched = new Longs(transfers.size() * 2);
      for (Made made : transfers) {
        moved.addAndGet(made.receipt().from(), -made.receipt().amount());
        moved.addAndGet(made.receipt().to(), made.receipt().amount());
        touched.add(made.receipt().from());
        touched.add(made.receipt().to());
      }
      Wanted accounts =
          Wanted.distinct(
              LongStream.concat(LongStream.of(touched.toArray()), LongStream.of(suspects))
                  .filter(KeyRange.table(Keys.ACCOUNTS)::contains));
      return copy.rows(after, accounts)
          .thenCombine(
              copy.rows(through, accounts),
              (was, is) -> {
                Longs wrong = new Longs(0);
                for (int i = 0; i < is.size(); i++) {
                  long key = is.keys().get(i);
                  if (!movedBy(was, is, i, moved.get(key))) {
                    wrong.add(key);
                  }
                  // A balance that came back to its start is listed, to show that it has moved.
                  if (!was.values().same(i, is.values(), i)
                      || Arrays.binarySearch(suspects, key) < 0) {
                    changes.add(through, key, was.values().get(i), is.values().get(i));
                  }
                }
                return new Step(
                    after, through, turned.keys().toArray(), transfers, wrong.toArray(), changes);
              });
    }

    /** The receipts that a slot held only between the two reads, oldest first. */
    private List<Receipt> overwritten(Changes turned, int i, Map<Receipts.Id, Transfer> logged) {
      List<Receipt> receipts = new ArrayList<>();
      for (Receipts.Id id : between(turned, i)) {
        Transfer transfer = logged.get(id);
        if (transfer == null || transfer.outcome() == Outcome.UNKNOWN) {
          throw Waits.notYet("the log has no outcome of transfer " + id.name());
        }
        if (transfer.outcome() == Outcome.COMMITTED) {
          receipts.add(transfer.receipt());
        }
      }
      Receipt last = Receipt.read(turned.after(), i);
      long reached = Receipt.reached(last);
      if (last != null
          && last.fences()
          && reached > Receipt.reached(Receipt.read(turned.before(), i))) {
        receipts.add(intents.draw(Streams.ofSlotKey(turned.keys().get(i)), reached - 1));
      }
      return receipts;
    }
  }

  /** Whether a row changed by this amount between two reads of the same keys. */
  static boolean movedBy(Rows was, Rows is, int i, long amount) {
    long start = Decimal.read(was.values(), i);
    long end = Decimal.read(is.values(), i);
    return (start < 0 || end < 0)
        ? (amount == 0 && was.values().same(i, is.values(), i))
        : end - start == amount;
  }
}
