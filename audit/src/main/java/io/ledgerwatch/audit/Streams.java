package io.ledgerwatch.audit;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import java.util.Map;

/**
 * Stream ids, and the keys of their receipt slots. A worker's streams differ in their epoch.
 *
 * <pre>
 * index of a slot: | worker: 20 bits | epoch: 20 bits | slot: 16 bits |
 *                  |              stream              |
 * </pre>
 */
public final class Streams {
  public static final int MAX_WORKERS = (1 << 20) - 1;
  public static final int MAX_EPOCH = (1 << 20) - 1;
  public static final int MIN_SLOTS = 64;
  public static final int MAX_SLOTS = 1 << 16;

  /** A slot of no stream, as none has epoch 0. A fence there tries a pipeline before the load. */
  public static final long TRIAL_SLOT = slotKey(id(0, 0), MIN_SLOTS - 1, MIN_SLOTS);

  private Streams() {}

  public static long id(int worker, int epoch) {
    return (long) worker << 20 | epoch;
  }

  public static int worker(long stream) {
    return (int) (stream >>> 20);
  }

  public static int epoch(long stream) {
    return (int) (stream & MAX_EPOCH);
  }

  /** A stream's name, such as {@code w17-1}. */
  public static String name(long stream) {
    return "w" + worker(stream) + "-" + epoch(stream);
  }

  /** The slot of a transfer, in a ring of this many slots. */
  public static long slotKey(long stream, long sequence, int slots) {
    return Keys.of(Keys.RECEIPTS, stream << 16 | slot(sequence, slots));
  }

  /** A run's rings are powers of two, which need no division. */
  public static int slot(long sequence, int slots) {
    return (int)
        (Integer.bitCount(slots) == 1 && sequence >= 0 ? sequence & (slots - 1) : sequence % slots);
  }

  /** Whether a key is the slot of a sequence number in its own stream. */
  public static boolean isSlotOf(long key, long sequence, int slots) {
    return key == slotKey(ofSlotKey(key), sequence, slots);
  }

  /** The keys of all of a stream's slots, whatever the size of its ring. */
  public static KeyRange slotKeys(long stream) {
    long first = slotKey(stream, 0, MAX_SLOTS);
    return new KeyRange(first, first + MAX_SLOTS);
  }

  public static long ofSlotKey(long key) {
    return Keys.index(key) >>> 16;
  }

  /** Notes a number for one slot, under its stream. A row beyond the ring is no slot. */
  public static void putInRing(Map<Long, long[]> rings, long key, long number, int slots) {
    long stream = ofSlotKey(key);
    long slot = key - slotKeys(stream).from();
    if (slot < slots) {
      rings.computeIfAbsent(stream, none -> new long[slots])[(int) slot] = number;
    }
  }
}
