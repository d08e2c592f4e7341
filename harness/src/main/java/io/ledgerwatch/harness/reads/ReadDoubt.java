package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads that only the audit can judge: it knows whether the copy had stored what they lacked, and
 * whether another transfer undid it.
 *
 * @param since a heartbeat that some copy showed before the transfer was sent
 * @param until one that this copy showed after the reads, in the same life
 * @param receipt that of the transfer, if the reads had it and lacked a leg
 * @param usual whether a sound store gives such reads all the time, so that a heartbeat which a
 *     failover dropped is enough to explain them
 * @param unprovable whether an unreported restart may explain them, so that they can only be
 *     cleared
 * @param shownIn the copy's state when it showed {@code until}, if it tells when it goes back
 */
public record ReadDoubt(
    WrongReads reads,
    Heartbeat since,
    Heartbeat until,
    @Nullable Slot receipt,
    boolean usual,
    boolean unprovable,
    @Nullable CopyState shownIn)
    implements Suspicion.OfARead {
  public ReadDoubt(
      WrongReads reads, Heartbeat since, Heartbeat until, @Nullable Slot receipt, boolean usual) {
    this(reads, since, until, receipt, usual, false, null);
  }

  /** A slot, and what it has {@link io.ledgerwatch.audit.Receipt#reached} with that transfer. */
  public record Slot(long key, long reached) {}

  @Override
  public Row read() {
    return reads.rows().get(0);
  }

  public ReadDoubt endingAt(Heartbeat later) {
    return new ReadDoubt(reads, since, later, receipt, usual, unprovable, shownIn);
  }

  /**
   * The same, as reads of the copy that gave them. If the store does not say which that was, the
   * first member is asked in its place, and must not be blamed for that.
   */
  ReadDoubt of(@Nullable String copy) {
    WrongReads its = new WrongReads(copy, reads.reads(), reads.millis(), reads.rows());
    return new ReadDoubt(its, since, until, receipt, usual, unprovable, shownIn);
  }

  /** The same for some of its rows. The audit judges the first, and then turns to the others. */
  public ReadDoubt ofRows(List<Row> some) {
    WrongReads its = new WrongReads(reads.copy(), reads.reads(), reads.millis(), some);
    return new ReadDoubt(its, since, until, receipt, usual, unprovable, shownIn);
  }

  public ReadDoubt in(CopyState state) {
    return Lives.goesForward(state)
        ? new ReadDoubt(reads, since, until, receipt, usual, unprovable, state)
        : this;
  }

  /**
   * What is left to ask if {@code until} is no heartbeat of the audited history. A failover may
   * have dropped it, but then the copy has to go back, and its tokens will show that.
   */
  public Optional<Question> ifOffTheChain() {
    return Optional.ofNullable(shownIn)
        .filter(any -> !usual)
        .map(state -> new Question.UnlessRestarted(state, new Question.Unanswerable(read())));
  }

  ReadDoubt withoutProof() {
    return new ReadDoubt(reads, since, until, receipt, usual, true, shownIn);
  }
}
