package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Stint;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one disk knows of the store's replies to one stint of a stream.
 *
 * @param stint a {@link Stint#id}
 * @param told the replies that the log may lack, and the last commits that were acknowledged. Those
 *     are the disk's mark: a log that ends before them has lost records
 * @param wholeBelow {@code told} lacks no reply that the log lacks below this sequence number; 0 if
 *     the disk cannot vouch for any
 * @param closed how the stream's closure settled its transfers, if the disk is a log node's
 */
public record Testimony(long stint, List<Transfer> told, long wholeBelow, Settlements closed) {
  public Testimony(long stint, List<Transfer> told, long wholeBelow) {
    this(stint, told, wholeBelow, Settlements.NONE);
  }

  public long stream() {
    return Stint.streamOf(stint);
  }

  /** Whether it has nothing that the log could lack. */
  public boolean isOnlyAClosure() {
    return told.isEmpty() && !closed.equals(Settlements.NONE);
  }

  /** The commit that is the first to go when the store goes back, as far as can be told. */
  public Stream<Transfer> mark() {
    return told.stream()
        .filter(one -> one.outcome() == Outcome.COMMITTED)
        .max(Comparator.comparingLong(Transfer::version).thenComparingLong(Transfer::sequence))
        .stream();
  }
}
