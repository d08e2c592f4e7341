package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Values;
import java.util.Arrays;

/**
 * The current rows of 256 consecutive keys. A row is three adjacent words, so that reading or
 * writing it usually touches one cache line.
 *
 * <pre>
 * | value | the version that wrote it | where its last change is in the log |
 *
 * value: 0                                  no row
 *        | 7 bytes | length + 1: 1 byte |   a short value
 *        | length  | LONG: 1 byte       |   the value starts an array of its own
 * </pre>
 */
final class RowPage {
  static final int KEY_BITS = 8;
  static final int ROWS = 1 << KEY_BITS;
  private static final int WORDS = 3;

  /** Pages share large arrays, whose lengths stay in cache for the bounds check. */
  private static final int SLAB_WORDS = 128 * ROWS * WORDS;

  private static final int ARRAY_OVERHEAD_BYTES = 20;

  private static final int LONG = 0xFF;
  private static final int SHORT_BYTES = 7;
  private static final byte[][] NO_ARRAYS = {};

  private final long[] words;
  private final int base;
  private final Shared shared;
  private byte[][] arrays = NO_ARRAYS;

  /** What the pages of one table have in common. */
  static final class Shared {
    private final byte[] scratch = new byte[Long.BYTES];
    private long[] slab = {};
    private int slabUsed;

    /** About what they take of the heap. */
    long bytes;
  }

  RowPage(Shared shared) {
    this.shared = shared;
    if (shared.slabUsed == shared.slab.length) {
      shared.slab = new long[SLAB_WORDS];
      shared.slabUsed = 0;
      shared.bytes += (long) SLAB_WORDS * Long.BYTES;
    }
    words = shared.slab;
    base = shared.slabUsed;
    shared.slabUsed += ROWS * WORDS;
  }

  boolean has(long key) {
    return words[at(key)] != 0;
  }

  long writtenAt(long key) {
    return words[at(key) + 1];
  }

  long lastChange(long key) {
    return words[at(key) + 2];
  }

  /** Loads all that a write to the row will. The result means nothing. */
  long touch(long key) {
    long word = words[at(key)] + words[at(key) + 2];
    byte[] array = arrays.length == 0 ? null : arrays[slot(key)];
    return array == null ? word : word + array.length;
  }

  void stamp(long key, long version, long change) {
    words[at(key) + 1] = version;
    words[at(key) + 2] = change;
  }

  void set(long key, Values values, int i) {
    byte[] source = values.array();
    int offset = values.offset(i);
    int length = values.length(i);
    if (values.isAbsent(i)) {
      words[at(key)] = 0;
    } else if (length <= SHORT_BYTES) {
      words[at(key)] = LittleEndian.pack(source, offset, length) << 8 | (length + 1);
    } else {
      System.arraycopy(source, offset, room(key, length), 0, length);
      words[at(key)] = (long) length << 8 | LONG;
    }
  }

  void addTo(Values column, long key) {
    long word = words[at(key)];
    if (word == 0) {
      column.addAbsent();
    } else {
      column.add(bytes(key, word), 0, length(word));
    }
  }

  /** Copies a value and returns its length, 0 for no row. It may overwrite a word beyond that. */
  int copyTo(byte[] to, int offset, long key) {
    long word = words[at(key)];
    if ((word & 0xFF) == LONG) {
      System.arraycopy(arrays[slot(key)], 0, to, offset, length(word));
    } else {
      LittleEndian.set(to, offset, word >>> 8);
    }
    return Math.max(length(word), 0);
  }

  /** The length of a value, or -1 if there is no row. */
  int valueLength(long key) {
    return length(words[at(key)]);
  }

  private static int length(long word) {
    return (word & 0xFF) == LONG ? (int) (word >>> 8) : (int) (word & 0xFF) - 1;
  }

  private byte[] bytes(long key, long word) {
    if ((word & 0xFF) == LONG) {
      return arrays[slot(key)];
    }
    LittleEndian.set(shared.scratch, 0, word >>> 8);
    return shared.scratch;
  }

  /** Arrays are rounded up and reused, so that rewriting a row makes no garbage. */
  private byte[] room(long key, int length) {
    if (arrays.length == 0) {
      arrays = Arrays.copyOf(arrays, ROWS);
    }
    int slot = slot(key);
    if (arrays[slot] == null || arrays[slot].length < length) {
      shared.bytes += arrays[slot] == null ? ARRAY_OVERHEAD_BYTES : -arrays[slot].length;
      arrays[slot] = new byte[(length + 15) & ~15];
      shared.bytes += arrays[slot].length;
    }
    return arrays[slot];
  }

  static int slot(long key) {
    return (int) key & (ROWS - 1);
  }

  private int at(long key) {
    return base + slot(key) * WORDS;
  }
}
