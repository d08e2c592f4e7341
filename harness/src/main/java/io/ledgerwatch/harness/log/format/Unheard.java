package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import java.util.Optional;

/**
 * The settlements of a closure that no reply has replaced. A fleet's leader asks about hundreds of
 * thousands many times a second, so they are gone through only when the closure changes.
 *
 * @param transfers by sequence number
 * @param lastAborted the sequence number of the last that was settled as aborted, or -1
 */
public record Unheard(Closure closure, List<Transfer> transfers, long lastAborted) {
  public static Unheard of(Closure closure) {
    List<Transfer> transfers = closure.unheard();
    long lastAborted =
        transfers.stream()
            .filter(one -> one.outcome() == Outcome.ABORTED)
            .mapToLong(Transfer::sequence)
            .max()
            .orElse(-1);
    return new Unheard(closure, transfers, lastAborted);
  }

  public long stint() {
    return closure.stintId();
  }

  public long stream() {
    return closure.stream();
  }

  public boolean excused() {
    return closure.excused();
  }

  public Optional<TransferId> first() {
    return transfers.stream().findFirst().map(TransferId::of);
  }

  public boolean has(long sequence) {
    return closure.settlements().containsKey(sequence) && !closure.replies().containsKey(sequence);
  }

  public boolean hasAbortedFrom(long sequence) {
    return lastAborted >= sequence;
  }
}
