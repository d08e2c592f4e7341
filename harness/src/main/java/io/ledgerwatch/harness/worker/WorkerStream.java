package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.StreamWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One stream, which of its slots are taken, and what has committed in each.
 *
 * <p>A slot is free once its transfer's outcome is on two disks. Until then its next intent is not
 * even appended: an auditor that found that intent on one disk would fence it, over the receipt.
 *
 * <p>On a copy with borrowed history a receipt may be all that is left of a commit. Beside one, a
 * slot also stays as it is until its transfer is verified.
 */
final class WorkerStream {
  /** A repeat's original, and all that can be drawn while that repeat is open. */
  private final int remembered;

  private final StreamWriter writer;
  private final boolean keepsReceipts;
  private final boolean[] taken;
  private final long[] reached;
  private final long[] fenced;

  /** Transfers below this sequence number are of earlier stints. */
  private final long first;

  /** Two bits for each of the latest transfers: whether it has committed, and whether aborted. */
  private final BitSet outcomes = new BitSet();

  private Longs unsynced = new Longs(0);
  private long nextSequence;

  /** Every transfer below this sequence number has a definite outcome on two disks. */
  private long firm;

  private long lastCommit = -1;
  private int inRounds;
  private int inDoubt;
  private boolean stuck;

  WorkerStream(StreamWriter writer, int slots, boolean keepsReceipts, boolean repeats) {
    this.writer = writer;
    this.remembered = repeats ? Workload.MAX_BACK + slots : 0;
    this.keepsReceipts = keepsReceipts;
    this.taken = new boolean[slots];
    this.reached = Arrays.copyOf(writer.start().reached(), slots);
    first = writer.start().sequence();
    nextSequence = first;
    firm = first;
    this.fenced = new long[slots];
    Arrays.fill(fenced, -1);
  }

  long id() {
    return writer.stream();
  }

  boolean isOpen() {
    return writer.state() == StreamWriter.State.OPEN;
  }

  boolean isStalled() {
    return writer.state() == StreamWriter.State.STALLED;
  }

  boolean isSealed() {
    return writer.state() == StreamWriter.State.SEALED;
  }

  boolean takesIntents() {
    return isOpen() && !stuck;
  }

  long nextSequence() {
    return nextSequence;
  }

  ReplyBook.Progress progress() {
    return new ReplyBook.Progress(writer.start().stint(), firm, nextSequence);
  }

  long slotKey(long sequence) {
    return Streams.slotKey(id(), sequence, taken.length);
  }

  /** The least that a transfer's slot has {@link Receipt#reached}, by what the store has said. */
  long reached(long sequence) {
    return reached[slot(sequence)];
  }

  /** The sequence number of the last transfer that has committed in each slot. */
  long[] lastCommits() {
    return Arrays.stream(reached).filter(one -> one > 0).map(one -> one - 1).toArray();
  }

  /** An acknowledged commit that the log has had no quorum to record. */
  Optional<TransferId> unrecordedCommit() {
    return writer.isWaiting() && lastCommit >= firm && taken[slot(lastCommit)]
        ? Optional.of(new TransferId(id(), lastCommit))
        : Optional.empty();
  }

  /**
   * The last sequence number whose fence the store has acknowledged in a transfer's slot, or -1.
   */
  long fenced(long sequence) {
    return fenced[slot(sequence)];
  }

  /** What is known of the original of an open repeat. One of an earlier stint is not repeated. */
  Outcome outcome(long sequence) {
    if (sequence < first) {
      return Outcome.ABORTED;
    }
    if (outcomes.get(bit(sequence))) {
      return Outcome.COMMITTED;
    }
    return outcomes.get(bit(sequence) + 1) ? Outcome.ABORTED : Outcome.UNKNOWN;
  }

  boolean hasRoom() {
    return !taken[slot(nextSequence)] && !awaitsAudit();
  }

  /** Whether the next slot holds a receipt that must be verified before it is overwritten. */
  boolean awaitsAudit() {
    return keepsReceipts && Math.max(first, reached(nextSequence)) > writer.verified();
  }

  /** Takes the slot of the next intent. */
  void take(Receipt intent) {
    if (intent.sequence() != nextSequence || !hasRoom()) {
      throw new IllegalStateException("no slot for " + intent + " in stream " + id());
    }
    remember(nextSequence, Outcome.UNKNOWN);
    taken[slot(nextSequence++)] = true;
    inRounds++;
  }

  void intent(Receipt intent) {
    writer.intent(intent);
  }

  /** Appends what a transfer's round came to. If that is unknown, it must be settled. */
  void replied(long sequence, Outcome outcome, long position) {
    inRounds--;
    lastCommit = outcome == Outcome.COMMITTED ? Math.max(lastCommit, sequence) : lastCommit;
    inDoubt += outcome == Outcome.UNKNOWN ? 1 : 0;
    append(sequence, outcome, position);
  }

  void settled(long sequence, Outcome outcome, long position, boolean byFence) {
    inDoubt--;
    if (byFence) {
      fenced[slot(sequence)] = sequence;
    }
    stuck = false;
    append(sequence, outcome, position);
  }

  /** Falls silent until a transfer is settled, so that an auditor takes the stream over. */
  void markStuck() {
    stuck = true;
  }

  /** Completes when all that was appended is on two disks, and the slots that it ends are free. */
  CompletableFuture<Void> sync() {
    Longs ended = unsynced;
    if (ended.size() == 0) {
      return writer.sync();
    }
    unsynced = new Longs(ended.size());
    return writer.sync().thenRun(() -> free(ended));
  }

  void keepAlive() {
    if (!stuck && !isSealed()) {
      writer.keepAlive();
    }
  }

  /** Whether no reply is awaited, and nothing is left for this node to settle. */
  boolean canClose() {
    return inRounds == 0 && (inDoubt == 0 || isSealed());
  }

  /** Completes when the whole stream is on two disks, and fails if it is sealed instead. */
  CompletableFuture<Void> close() {
    if (isSealed()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(Streams.name(id()) + " is sealed"));
    }
    writer.close();
    return writer.sync();
  }

  private void remember(long sequence, Outcome outcome) {
    if (remembered > 0) {
      outcomes.set(bit(sequence), outcome == Outcome.COMMITTED);
      outcomes.set(bit(sequence) + 1, outcome == Outcome.ABORTED);
    }
  }

  private int bit(long sequence) {
    return 2 * (int) (sequence % remembered);
  }

  private void append(long sequence, Outcome outcome, long position) {
    remember(sequence, outcome);
    if (outcome == Outcome.COMMITTED) {
      reached[slot(sequence)] = sequence + 1;
    }
    // What a sealed stream leaves out of the log must never count as firm.
    if (!isSealed()) {
      writer.outcome(sequence, outcome, position);
      if (outcome != Outcome.UNKNOWN) {
        unsynced.add(sequence);
      }
    }
  }

  private void free(Longs sequences) {
    for (int i = 0; i < sequences.size(); i++) {
      taken[slot(sequences.get(i))] = false;
    }
    while (firm < nextSequence && !taken[slot(firm)]) {
      firm++;
    }
  }

  /** The size of a ring is a power of two. */
  private int slot(long sequence) {
    return (int) sequence & (taken.length - 1);
  }
}
