package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The current rows of a table, by the numbers that {@link RowPages} gives them. A row is three
 * adjacent words, so that reading or writing it usually touches one cache line. Longer values lie
 * together in their page's text, each in a place that it keeps for as long as it fits.
 *
 * <pre>
 * | value | the version that wrote it | where its last change is in the log |
 *
 * value: 0                                                          no row
 *        | 7 bytes                      | length + 1: 8 bits  |     a short value
 *        | offset: 30 bits | length: 26 | LONG + size: 8 bits |     one in a place of 2^size bytes
 * </pre>
 */
final class CurrentRows {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int WORDS = 3;
  private static final int SLAB_BITS = 15;
  private static final int SLAB_ROWS = 1 << SLAB_BITS;
  private static final int LONG = 0x80;
  private static final int LENGTH_BITS = 26;
  private static final int OFFSET_SHIFT = Byte.SIZE + LENGTH_BITS;
  private static final long MOST_TEXT_BYTES = 1L << (Long.SIZE - OFFSET_SHIFT);
  private static final byte[] NO_TEXT = {};

  private long[][] slabs = {};

  /** By page. */
  private byte[][] texts = {};

  private int[] textUsed = {};
  private int count;
  private long bytes;

  /** Keeps the compiler from dropping the loads of {@link #touch}. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /** About what they take of the heap. */
  long bytes() {
    return bytes;
  }

  /** Returns the number of its first row. */
  int addPage() {
    if (count >>> SLAB_BITS == slabs.length) {
      slabs = Arrays.copyOf(slabs, slabs.length + 1);
      slabs[slabs.length - 1] = new long[SLAB_ROWS * WORDS];
      bytes += (long) SLAB_ROWS * WORDS * Long.BYTES;
    }
    if (page(count) == texts.length) {
      texts = Arrays.copyOf(texts, 2 * texts.length + 1);
      textUsed = Arrays.copyOf(textUsed, texts.length);
    }
    texts[page(count)] = NO_TEXT;
    count = Math.addExact(count, RowPages.ROWS);
    return count - RowPages.ROWS;
  }

  boolean has(int row) {
    return value(row) != 0;
  }

  long writtenAt(int row) {
    return slabs[row >>> SLAB_BITS][at(row) + 1];
  }

  long lastChange(int row) {
    return slabs[row >>> SLAB_BITS][at(row) + 2];
  }

  /**
   * Draws some rows into the cache. These loops are short enough for the processor to wait for many
   * rows at once, which a loop that uses the rows is not.
   */
  void touch(int[] rows, int size) {
    long words = touchWords(slabs, rows, size);
    touched = (words & LONG) == 0 ? words : touchTexts(rows, size);
  }

  void stamp(int row, long version, long change) {
    long[] slab = slabs[row >>> SLAB_BITS];
    slab[at(row) + 1] = version;
    slab[at(row) + 2] = change;
  }

  void set(int row, Values values, int i) {
    int offset = values.offset(i);
    int length = values.ends()[i] - offset;
    if (length >>> 3 == 0) {
      // A column has a word to spare after its last entry.
      long text = (long) WORD.get(values.array(), offset) & ((1L << (length * Byte.SIZE)) - 1);
      setValue(row, text << Byte.SIZE | (length + 1));
    } else if (values.isAbsent(i)) {
      setValue(row, 0);
    } else {
      setLong(row, values.array(), offset, length);
    }
  }

  void addTo(Values column, int row) {
    long value = value(row);
    if ((value & LONG) == 0) {
      column.addShort(value >>> Byte.SIZE, length(value));
    } else {
      column.add(texts[page(row)], offset(value), length(value));
    }
  }

  /**
   * The same for several rows, and much quicker for each. It stops once the column is so long, and
   * returns the index that it stopped at.
   */
  int addTo(Values column, int[] rows, int from, int to, int mostBytes) {
    int used = column.byteCount();
    int end = from;
    int total = used;
    for (; end < to && total < mostBytes; end++) {
      int length = length(value(rows[end]));
      total += length & ~(length >> 31);
    }
    int first = column.extend(end - from, total - used);
    copy(rows, from, end, column.array(), used, column.ends(), first - from);
    return end;
  }

  private void copy(int[] rows, int from, int to, byte[] text, int start, int[] ends, int first) {
    int used = start;
    for (int i = from; i < to; i++) {
      long value = value(rows[i]);
      int length = length(value);
      if ((value & LONG) == 0) {
        WORD.set(text, used, value >>> Byte.SIZE);
      } else {
        System.arraycopy(texts[page(rows[i])], offset(value), text, used, length);
      }
      used += length & ~(length >> 31);
      ends[first + i] = used ^ (length >> 31);
    }
  }

  /** Returns every bit that any of their values has, and some of no meaning above the low byte. */
  private static long touchWords(long[][] slabs, int[] rows, int size) {
    long values = 0;
    long changes = 0;
    for (int i = 0; i < size; i++) {
      long[] slab = slabs[rows[i] >>> SLAB_BITS];
      values |= slab[at(rows[i])];
      changes |= slab[at(rows[i]) + 2];
    }
    return values | changes << Byte.SIZE;
  }

  private long touchTexts(int[] rows, int size) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      long value = value(rows[i]);
      sum += (value & LONG) == 0 ? 0 : texts[page(rows[i])][offset(value)];
    }
    return sum;
  }

  private void setLong(int row, byte[] source, int offset, int length) {
    long place = value(row);
    int page = page(row);
    if ((place & LONG) == 0 || room(place) < length) {
      if (length >>> LENGTH_BITS != 0) {
        throw new IllegalArgumentException("a value of " + length + " bytes is too long");
      }
      setValue(row, 0);
      int size = Integer.SIZE - Integer.numberOfLeadingZeros(length - 1);
      if (texts[page].length - textUsed[page] < 1 << size) {
        rearrange(page, 1 << size);
      }
      place = (long) textUsed[page] << OFFSET_SHIFT | LONG | size;
      textUsed[page] += 1 << size;
    }
    setValue(
        row, (long) offset(place) << OFFSET_SHIFT | (long) length << Byte.SIZE | (place & 0xFF));
    System.arraycopy(source, offset, texts[page], offset(place), length);
  }

  /** Moves the values that are in use to a new text, in key order, and leaves room for more. */
  private void rearrange(int page, int moreBytes) {
    int first = page * RowPages.ROWS;
    long needed = moreBytes;
    for (int row = first; row < first + RowPages.ROWS; row++) {
      needed += (value(row) & LONG) == 0 ? 0 : room(value(row));
    }
    if (needed + needed / 4 > MOST_TEXT_BYTES) {
      throw new IllegalArgumentException("256 adjacent rows hold too much: " + needed + " bytes");
    }
    byte[] text = new byte[(int) (needed + needed / 4)];
    int used = 0;
    for (int row = first; row < first + RowPages.ROWS; row++) {
      long value = value(row);
      if ((value & LONG) != 0) {
        System.arraycopy(texts[page], offset(value), text, used, length(value));
        setValue(row, (long) used << OFFSET_SHIFT | (value & ((1L << OFFSET_SHIFT) - 1)));
        used += room(value);
      }
    }
    bytes += text.length - texts[page].length;
    texts[page] = text;
    textUsed[page] = used;
  }

  private long value(int row) {
    return slabs[row >>> SLAB_BITS][at(row)];
  }

  private void setValue(int row, long value) {
    slabs[row >>> SLAB_BITS][at(row)] = value;
  }

  private static int at(int row) {
    return (row & (SLAB_ROWS - 1)) * WORDS;
  }

  private static int page(int row) {
    return row >>> RowPages.KEY_BITS;
  }

  private static int offset(long value) {
    return (int) (value >>> OFFSET_SHIFT);
  }

  /** It is -1 for no row. */
  private static int length(long value) {
    int isLong = (byte) value >> 7;
    int ofLong = (int) (value >>> Byte.SIZE) & ((1 << LENGTH_BITS) - 1);
    return (ofLong & isLong) | (((byte) value - 1) & ~isLong);
  }

  private static int room(long value) {
    return 1 << ((int) value & (LONG - 1));
  }
}
