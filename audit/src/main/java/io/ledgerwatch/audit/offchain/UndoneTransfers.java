package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Sums the verified transfers that a copy's slots lack, from one page of the log's records at a
 * time. One thread at a time may use it.
 */
public final class UndoneTransfers {
  private static final int PAGE = 200_000;
  private static final int MAX_LISTED = 1_000_000;

  private final long hashKey;
  private final Join.State verified;
  private final Present copy;
  private final int slots;

  /** For each stream, the first sequence number that is yet to be asked for, and the end. */
  private final Map<Long, Long> next = new HashMap<>();

  private final Map<Long, Long> ends = new TreeMap<>();
  private final List<Receipt> reversals = new ArrayList<>();
  private long count;
  private long weight;

  public UndoneTransfers(Bank bank, Join.State verified, Present copy, int slots) {
    this.hashKey = Hash.key(bank.seed());
    this.verified = verified;
    this.copy = copy;
    this.slots = slots;
    verified
        .streams()
        .forEach(
            (stream, floor) ->
                ends.put(stream, floor.sequence() + (long) Long.SIZE * floor.shown().length));
    verified
        .retired()
        .keySet()
        .forEach(stream -> ends.put(stream, reached(stream).max().orElseThrow() + slots));
    ends.keySet().forEach(stream -> next.put(stream, reached(stream).min().orElseThrow()));
  }

  /** The records to ask for next, by stream; none at the end. */
  public Map<Long, long[]> nextPage() {
    Map<Long, long[]> page = new HashMap<>();
    int room = PAGE;
    for (Map.Entry<Long, Long> end : ends.entrySet()) {
      long stream = end.getKey();
      long[] lacked =
          LongStream.range(next.getOrDefault(stream, 0L), end.getValue())
              .filter(one -> copy.reached(new TransferId(stream, one), slots) <= one)
              .limit(room)
              .toArray();
      if (lacked.length > 0) {
        page.put(stream, lacked);
        next.put(stream, lacked[lacked.length - 1] + 1);
        room -= lacked.length;
      }
    }
    return page;
  }

  /** Takes the log's answer to a page. */
  public void add(List<Transfer> records, Predicate<TransferId> isVerified) {
    for (Transfer one : records) {
      // Where a retired stream ends is not known, so it is followed for as long as records come.
      if (verified.retired().containsKey(one.stream())) {
        ends.merge(one.stream(), one.sequence() + slots + 4L * records.size(), Math::max);
      }
      if (one.outcome() == Outcome.COMMITTED && isVerified.test(TransferId.of(one))) {
        Receipt back = one.receipt().reversed();
        weight = Weights.move(weight, hashKey, back);
        count++;
        if (areListed()) {
          reversals.add(back);
        }
      }
    }
  }

  public long count() {
    return count;
  }

  /** What undoing them all does to the weight of the balances. */
  long weight() {
    return weight;
  }

  /** Whether {@link #reversals} has one for each. */
  boolean areListed() {
    return count <= MAX_LISTED;
  }

  Stream<Receipt> reversals() {
    return reversals.stream();
  }

  private LongStream reached(long stream) {
    return LongStream.range(0, slots)
        .map(slot -> copy.reached(new TransferId(stream, slot), slots));
  }
}
