package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The running total of the commits that the store acknowledged in one stream. The difference of two
 * totals counts a loss without reading the records between them.
 *
 * @param amount the money that they moved, with their fees
 * @param highest the highest position in any reply
 * @param earliest the one with the lowest position, or the first logged if replies carry none
 * @param latest the sequence numbers of those that may have committed last. Each of the others had
 *     its outcome before one of these was drawn, so a history that has these has them all
 */
public record Acknowledged(
    long transfers,
    BigInteger amount,
    long highest,
    @Nullable Transfer earliest,
    List<Long> latest) {
  public static final Acknowledged NONE = new Acknowledged(0, BigInteger.ZERO, 0, null, List.of());

  /** Lowest position first, and those with none last. */
  public static final Comparator<Transfer> BY_POSITION =
      (one, other) -> comparePositions(one.version(), other.version());

  private static int comparePositions(long one, long other) {
    return Long.compareUnsigned(one - 1, other - 1);
  }

  public static Acknowledged read(In in) {
    long transfers = in.unsigned();
    return transfers == 0
        ? NONE
        : new Acknowledged(
            transfers,
            new BigInteger(in.bytes()),
            in.unsigned(),
            Codec.transfer(in),
            Arrays.stream(Codec.numbers(in)).boxed().toList());
  }

  public void write(Out out) {
    out.unsigned(transfers);
    if (earliest != null) {
      Codec.writeTransfer(earliest, out.bytes(amount.toByteArray()).unsigned(highest));
      Codec.writeNumbers(latest.stream().mapToLong(sequence -> sequence).toArray(), out);
    }
  }

  /** The latest, whole. The position is known only if there is just one. */
  public List<Transfer> marks(long stream, Workload workload) {
    long position = latest.size() == 1 ? highest : 0;
    return latest.stream()
        .map(sequence -> workload.draw(stream, sequence))
        .map(it -> Transfer.of(stream, it, Outcome.COMMITTED, position, false))
        .toList();
  }

  /** The highest sequence number among them, or -1. */
  public long lastSequence() {
    return latest.isEmpty() ? -1 : Collections.max(latest);
  }

  /** Adds up commits without making an object for each. */
  static final class Builder {
    /**
     * From {@link #first} to {@link #end}, two numbers for each of the latest: its own sequence
     * number, and the first that was drawn after its outcome.
     */
    private long[] latest = new long[16];

    private int first;
    private int end;

    private long transfers;
    private BigInteger carried;
    private long amount;
    private long highest;
    private @Nullable Transfer earliest;

    Builder(Acknowledged start, long nextSequence) {
      transfers = start.transfers;
      carried = start.amount;
      highest = start.highest;
      earliest = start.earliest;
      start.latest.forEach(sequence -> addLatest(sequence, nextSequence));
    }

    boolean wouldBeEarliest(long position) {
      return earliest == null || comparePositions(position, earliest.version()) < 0;
    }

    void earliest(Transfer commit) {
      earliest = commit;
    }

    /** Adds a commit whose outcome comes before the intent with {@code nextSequence}. */
    void add(long sequence, long moved, long position, long nextSequence) {
      if (amount > Long.MAX_VALUE - moved) {
        carried = carried.add(BigInteger.valueOf(amount));
        amount = 0;
      }
      transfers++;
      amount += moved;
      highest = Math.max(highest, position);
      while (first < end && latest[first + 1] <= sequence) {
        first += 2;
      }
      addLatest(sequence, nextSequence);
    }

    private void addLatest(long sequence, long drawnAfter) {
      if (end == latest.length) {
        long[] room = first >= end / 2 ? latest : new long[2 * end];
        System.arraycopy(latest, first, room, 0, end - first);
        latest = room;
        end -= first;
        first = 0;
      }
      latest[end++] = sequence;
      latest[end++] = drawnAfter;
    }

    Acknowledged build() {
      BigInteger sum = carried.add(BigInteger.valueOf(amount));
      long[] sequences = new long[(end - first) / 2];
      Arrays.setAll(sequences, i -> latest[first + 2 * i]);
      return new Acknowledged(
          transfers, sum, highest, earliest, new ListView<>(sequences.length, i -> sequences[i]));
    }
  }
}
