package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The current rows of 256 consecutive keys. A row is three adjacent words, so that reading or
 * writing it usually touches one cache line. Longer values lie together in the page's text, each in
 * a place that it keeps for as long as it fits.
 *
 * <pre>
 * | value | the version that wrote it | where its last change is in the log |
 *
 * value: 0                                                          no row
 *        | 7 bytes                     | length + 1: 8 bits |       a short value
 *        | offset: 30 bits | length: 26 | LONG + size: 8 bits |     one in a place of 2^size bytes
 * </pre>
 */
final class RowPage {
  static final int KEY_BITS = 8;
  static final int ROWS = 1 << KEY_BITS;
  private static final int WORDS = 3;

  /** Pages share large arrays, whose lengths stay in cache for the bounds check. */
  private static final int SLAB_WORDS = 128 * ROWS * WORDS;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LONG = 0x80;
  private static final int LENGTH_BITS = 26;
  private static final int OFFSET_SHIFT = Byte.SIZE + LENGTH_BITS;
  private static final long MOST_TEXT_BYTES = 1L << (Long.SIZE - OFFSET_SHIFT);
  private static final byte[] NO_TEXT = {};

  private final long[] words;
  private final int base;
  private final Shared shared;
  private byte[] text = NO_TEXT;
  private int textUsed;

  /** What the pages of one table have in common. */
  static final class Shared {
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

  /** Loads the row. The result means nothing. */
  long touch(long key) {
    return words[at(key)] + words[at(key) + 2];
  }

  /** Loads its value, if that lies in the text. */
  int touchText(long key) {
    long word = words[at(key)];
    return (word & LONG) == 0 ? 0 : text[offset(word)];
  }

  void stamp(long key, long version, long change) {
    words[at(key) + 1] = version;
    words[at(key) + 2] = change;
  }

  void set(long key, Values values, int i) {
    int offset = values.offset(i);
    int length = values.ends()[i] - offset;
    if (length >>> 3 == 0) {
      // A column has a word to spare after its last entry.
      long value = (long) WORD.get(values.array(), offset) & ((1L << (length * Byte.SIZE)) - 1);
      words[at(key)] = value << Byte.SIZE | (length + 1);
    } else if (values.isAbsent(i)) {
      words[at(key)] = 0;
    } else {
      setLong(at(key), values.array(), offset, length);
    }
  }

  void addTo(Values column, long key) {
    long word = words[at(key)];
    if ((word & LONG) == 0) {
      column.addShort(word >>> Byte.SIZE, ((int) word & 0xFF) - 1);
    } else {
      column.add(text, offset(word), length(word));
    }
  }

  static int slot(long key) {
    return (int) key & (ROWS - 1);
  }

  private void setLong(int at, byte[] source, int offset, int length) {
    long place = words[at];
    if ((place & LONG) == 0 || room(place) < length) {
      if (length >>> LENGTH_BITS != 0) {
        throw new IllegalArgumentException("a value of " + length + " bytes is too long");
      }
      words[at] = 0;
      int size = Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
      if (text.length - textUsed < 1 << size) {
        rearrange(1 << size);
      }
      place = (long) textUsed << OFFSET_SHIFT | LONG | size;
      textUsed += 1 << size;
    }
    words[at] = (long) offset(place) << OFFSET_SHIFT | (long) length << Byte.SIZE | (place & 0xFF);
    System.arraycopy(source, offset, text, offset(place), length);
  }

  /** Moves the values that are in use to a new text, in key order, and leaves room for more. */
  private void rearrange(int moreBytes) {
    long needed = moreBytes;
    for (int at = base; at < base + ROWS * WORDS; at += WORDS) {
      needed += (words[at] & LONG) == 0 ? 0 : room(words[at]);
    }
    if (needed + needed / 4 > MOST_TEXT_BYTES) {
      throw new IllegalArgumentException("256 adjacent rows hold too much: " + needed + " bytes");
    }
    byte[] old = text;
    text = new byte[(int) (needed + needed / 4)];
    textUsed = 0;
    shared.bytes += text.length - old.length;
    for (int at = base; at < base + ROWS * WORDS; at += WORDS) {
      long word = words[at];
      if ((word & LONG) != 0) {
        System.arraycopy(old, offset(word), text, textUsed, length(word));
        words[at] = (long) textUsed << OFFSET_SHIFT | (word & ((1L << OFFSET_SHIFT) - 1));
        textUsed += room(word);
      }
    }
  }

  private static int offset(long word) {
    return (int) (word >>> OFFSET_SHIFT);
  }

  private static int length(long word) {
    return (int) (word >>> Byte.SIZE) & ((1 << LENGTH_BITS) - 1);
  }

  private static int room(long word) {
    return 1 << ((int) word & (LONG - 1));
  }

  private int at(long key) {
    return base + slot(key) * WORDS;
  }
}
