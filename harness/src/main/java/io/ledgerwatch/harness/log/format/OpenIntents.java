package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Receipt;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The intents of one stream that wait for their outcomes. A plain one is three numbers in a ring,
 * as an object would be out of the cache by the time of its outcome, and would outlive collections.
 *
 * <pre>
 * | amount, or CLOSED, or NOT_PLAIN | from | to |
 * </pre>
 */
final class OpenIntents {
  private static final int WORDS = 3;
  private static final long CLOSED = 0;
  private static final long NOT_PLAIN = -1;

  private final Long2ObjectHashMap<Receipt> others = new Long2ObjectHashMap<>();
  private int capacity = 16;
  private long[] ring = new long[WORDS * capacity];
  private long first;
  private long next;

  OpenIntents(long first) {
    this.first = first;
    next = first;
  }

  /** Every intent with a lower sequence number is closed. */
  long first() {
    return first;
  }

  long next() {
    return next;
  }

  /** Takes the intent with the next sequence number. */
  void add(Receipt intent) {
    int at = append();
    if (intent.plain() && intent.amount() > 0) {
      ring[at] = intent.amount();
      ring[at + 1] = intent.account(0);
      ring[at + 2] = intent.account(1);
    } else {
      ring[at] = NOT_PLAIN;
      others.put(intent.sequence(), intent);
    }
  }

  /** Counts the intents below a sequence number that it has not been given as closed. */
  void passTo(long sequence) {
    while (next < sequence) {
      int at = append();
      ring[at] = CLOSED;
    }
  }

  boolean has(long sequence) {
    return sequence >= first && sequence < next && ring[at(sequence)] != CLOSED;
  }

  Receipt get(long sequence) {
    int at = at(sequence);
    return ring[at] == NOT_PLAIN ? others.get(sequence) : plain(sequence, ring, at);
  }

  /** The money that an open intent moves. */
  long moved(long sequence) {
    long amount = ring[at(sequence)];
    return amount == NOT_PLAIN ? others.get(sequence).moved() : amount;
  }

  void close(long sequence) {
    if (ring[at(sequence)] == NOT_PLAIN) {
      others.remove(sequence);
    }
    ring[at(sequence)] = CLOSED;
    while (first < next && ring[at(first)] == CLOSED) {
      first++;
    }
  }

  /** A cursor keeps this list for seconds, so it too is of numbers where it can be. */
  List<Receipt> all() {
    Longs found = new Longs((int) (next - first));
    for (long sequence = first; sequence < next; sequence++) {
      if (has(sequence)) {
        found.add(sequence);
      }
    }
    long[] sequences = found.toArray();
    if (!others.isEmpty()) {
      return Arrays.stream(sequences).mapToObj(this::get).toList();
    }
    long[] words = new long[WORDS * sequences.length];
    for (int i = 0; i < sequences.length; i++) {
      System.arraycopy(ring, at(sequences[i]), words, WORDS * i, WORDS);
    }

    return new ListView<>(sequences.length, i -> plain(sequences[i], words, WORDS * i));
  }

  private static Receipt plain(long sequence, long[] words, int at) {
    return new Receipt(sequence, words[at + 1], words[at + 2], words[at]);
  }

  private int append() {
    if (next - first >= capacity) {
      // With a copy in each half, every entry is also where the wider mask looks for it.
      ring = Arrays.copyOf(ring, 2 * WORDS * capacity);
      System.arraycopy(ring, 0, ring, WORDS * capacity, WORDS * capacity);
      capacity *= 2;
    }
    return at(next++);
  }

  private int at(long sequence) {
    return WORDS * ((int) sequence & (capacity - 1));
  }
}
