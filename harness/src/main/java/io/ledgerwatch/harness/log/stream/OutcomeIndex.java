package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Decoder;
import java.util.Arrays;
import java.util.Optional;

/**
 * The columns of {@link IntentLogReader.Outcomes} for the intents of one stream that are in memory.
 */
public final class OutcomeIndex implements Decoder.Sink {
  private static final int MIN_CAPACITY = 8;
  private static final int BYTES_EACH = Byte.BYTES + Long.BYTES + Integer.BYTES;

  private final long hashKey;
  private byte[] states = new byte[MIN_CAPACITY];
  private long[] positions = new long[MIN_CAPACITY];
  private int[] digests = new int[MIN_CAPACITY];

  /** The sequence number at the start of the arrays. */
  private long zero;

  private long first;
  private long next;

  OutcomeIndex(long hashKey, long first) {
    this.hashKey = hashKey;
    this.first = first;
    zero = first;
    next = first;
  }

  public static byte state(Transfer transfer) {
    return state(transfer.outcome(), transfer.settled());
  }

  private static byte state(Outcome outcome, boolean settled) {
    return switch (outcome) {
      case UNKNOWN -> IntentLogReader.Outcomes.OPEN;
      case ABORTED -> settled ? IntentLogReader.Outcomes.FENCED : IntentLogReader.Outcomes.ABORTED;
      case COMMITTED ->
          settled ? IntentLogReader.Outcomes.SETTLED : IntentLogReader.Outcomes.ACKNOWLEDGED;
    };
  }

  @Override
  public void intent(Receipt intent) {
    if (next - zero == states.length) {
      resize();
    }
    digests[(int) (next++ - zero)] = intent.digest(hashKey);
  }

  @Override
  public void outcome(long sequence, Outcome outcome, long position, boolean settled) {
    if (sequence >= first) {
      int at = (int) (sequence - zero);
      states[at] = state(outcome, settled);
      positions[at] = position;
    }
  }

  public long memoryBytes() {
    return (long) states.length * BYTES_EACH;
  }

  /** The definite outcome that the writer logged for an intent, if it is in memory. */
  public Optional<Transfer> logged(Transfer intent) {
    int at = (int) (intent.sequence() - zero);
    if (intent.sequence() < first
        || intent.sequence() >= next
        || states[at] == IntentLogReader.Outcomes.OPEN) {
      return Optional.empty();
    }
    return Optional.of(
        Transfer.of(
            intent.stream(),
            intent.receipt(),
            IntentLogReader.Outcomes.isAborted(states[at]) ? Outcome.ABORTED : Outcome.COMMITTED,
            positions[at],
            IntentLogReader.Outcomes.isSettled(states[at])));
  }

  /** A copy of the columns from a sequence number on, of a limited length. */
  public IntentLogReader.Outcomes read(
      long stream, long from, int maxCount, long firm, boolean closed) {
    long start = Math.max(from, first);
    int begin = (int) (Math.min(start, next) - zero);
    int end = (int) Math.min(next - zero, (long) begin + maxCount);
    return new IntentLogReader.Outcomes(
        stream,
        start,
        Math.min(firm, zero + end),
        closed && start <= next && zero + end == next,
        Arrays.copyOfRange(states, begin, end),
        Arrays.copyOfRange(positions, begin, end),
        Arrays.copyOfRange(digests, begin, end));
  }

  void dropBelow(long sequence) {
    first = sequence;
    if (states.length > 8 * (next - first) + MIN_CAPACITY) {
      resize();
    }
  }

  /** Moves what is kept to the start of arrays that have as much room again. */
  private void resize() {
    int begin = (int) (first - zero);
    int end = begin + Math.toIntExact(2 * (next - first) + MIN_CAPACITY);
    states = Arrays.copyOfRange(states, begin, end);
    positions = Arrays.copyOfRange(positions, begin, end);
    digests = Arrays.copyOfRange(digests, begin, end);
    zero = first;
  }
}
