package io.ledgerwatch.wire;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;

/**
 * The wire form of the adapter interface's columns and batches. No branch in these loops depends on
 * a row, since a branch that the processor guesses wrongly costs more than all else that is done
 * for the row.
 *
 * <pre>
 * numbers: | count | group | group | ... | padding: 8 |
 * group:   | the widths of 16 codes, 4 bits each: 8 | code: 0 to 8 | code | ... |
 * code:    the bits in which a number differs from the last one of its table, and then the table
 *
 * values:  | count | total length | length + 1, or 0 if absent | ... | {@link Digits} |
 *
 * </pre>
 *
 * <p>A transfer's keys alternate between tables, so each table has its own last number. Versions
 * all count as one table. Lengths take a byte each, or four if any of them needs that.
 */
public final class Columns {

  private static final int GROUP = 16;
  private static final int TABLE_SHIFT = 56;
  private static final int TABLE_BITS = 2;
  private static final int TABLE_MASK = (1 << TABLE_BITS) - 1;
  private static final long BELOW_TABLE = (1L << TABLE_SHIFT) - 1;
  private static final long ABOVE_TABLE = -1L << (TABLE_SHIFT + TABLE_BITS);

  /** By width. */
  private static final long[] MASKS = new long[GROUP];

  static {
    for (int width = 1; width <= Long.BYTES; width++) {
      MASKS[width] = -1L >>> (Long.SIZE - Byte.SIZE * width);
    }
  }

  private Columns() {}

  public static void write(Out out, Longs column) {
    int size = column.size();
    out.unsigned(size);
    if (size == 0) {
      return;
    }
    long[] last = new long[TABLE_MASK + 1];
    for (int from = 0; from < size; from += GROUP) {
      writeGroup(out, column.array(), from, Math.min(size, from + GROUP), last);
    }
    out.fixed(0);
  }

  public static void write(Out out, Values column) {
    out.unsigned(column.size()).unsigned(column.byteCount());
    writeLengths(out, column);
    Digits.write(out, column.array(), column.byteCount());
  }

  public static void write(Out out, Rows rows) {
    out.unsigned(rows.version());
    write(out, rows.keys());
    write(out, rows.values());
  }

  public static void write(Out out, Changes changes) {
    write(out, changes.versions());
    write(out, changes.keys());
    write(out, changes.before());
    write(out, changes.after());
  }

  /** Enough bytes for a column of numbers as text, and for a few more beside it. */
  public static int room(Values column) {
    return column.byteCount() / 2 + column.size() + 128;
  }

  public static Longs longs(In in) {
    return read(in, new Longs(0));
  }

  public static Values values(In in) {
    return read(in, new Values(0, 0));
  }

  public static Rows rows(In in) {
    return new Rows(in.unsigned(), longs(in), values(in));
  }

  public static Changes changes(In in) {
    return read(in, new Changes(0));
  }

  /** Adds the next column of a message to one that the caller has, and returns that. */
  public static Longs read(In in, Longs into) {
    int size = in.count();
    if (size == 0) {
      return into;
    }
    requireBytes(in, size / 2);
    int first = into.extend(size);
    long[] last = new long[TABLE_MASK + 1];
    for (int from = first, end = first + size; from < end; from += GROUP) {
      readGroup(in, into.array(), from, Math.min(end, from + GROUP), last);
    }
    in.skip(Long.BYTES);
    return into;
  }

  public static Values read(In in, Values into) {
    int size = in.count();
    int length = in.count();
    requireBytes(in, (long) size + length / 2);
    int start = into.byteCount();
    int first = into.extend(size, length);
    boolean wide = in.flag();
    int at = in.skip(wide ? size * Integer.BYTES : size);
    int end =
        wide
            ? readWideLengths(in.array(), at, into.ends(), first, size, start)
            : readLengths(in.array(), at, into.ends(), first, size, start);
    if (end != start + length) {
      throw new IndexOutOfBoundsException("a column's lengths do not add up");
    }
    Digits.in(in, length).copyTo(into.array(), start, length);
    return into;
  }

  public static Changes read(In in, Changes into) {
    read(in, into.versions());
    read(in, into.keys());
    read(in, into.before());
    read(in, into.after());
    return into;
  }

  /** Passes over a column of values, and gives the means to read any part of its text in place. */
  public static Digits text(In in) {
    int size = in.count();
    int length = in.count();
    in.skip(in.flag() ? size * Integer.BYTES : size);
    return Digits.in(in, length);
  }

  private static void requireBytes(In in, long least) {
    if (least < 0 || least > in.remaining()) {
      throw new IndexOutOfBoundsException("the message is shorter than it says");
    }
  }

  // Each loop has a method to itself, or the optimising compiler would do all of them for each.

  private static void writeGroup(Out out, long[] numbers, int from, int to, long[] last) {
    int room = (to - from + 1) * Long.BYTES;
    int start = out.extend(room);
    byte[] bytes = out.array();
    int at = start + Long.BYTES;
    long widths = 0;
    for (int i = from; i < to; i++) {
      long number = numbers[i];
      int table = (int) (number >>> TABLE_SHIFT) & TABLE_MASK;
      long bits = number ^ last[table];
      last[table] = number;
      long code = (bits & ABOVE_TABLE) | (bits & BELOW_TABLE) << TABLE_BITS | table;
      int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(code)) >>> 3;
      Out.LONGS.set(bytes, at, code);
      at += width;
      widths = widths << 4 | width;
    }
    Out.LONGS.set(bytes, start, widths << (4 * (GROUP - (to - from))));
    out.extend(at - start - room);
  }

  private static void readGroup(In in, long[] numbers, int from, int to, long[] last) {
    long widths = in.fixed();
    byte[] bytes = in.array();
    int start = in.skip(0);
    int at = start;
    for (int i = from; i < to; i++) {
      int width = (int) (widths >>> (Long.SIZE - 4));
      widths <<= 4;
      long code = (long) Out.LONGS.get(bytes, at) & MASKS[width];
      at += width;
      int table = (int) code & TABLE_MASK;
      long number = last[table] ^ ((code & ABOVE_TABLE) | (code >>> TABLE_BITS & BELOW_TABLE));
      last[table] = number;
      numbers[i] = number | (long) table << TABLE_SHIFT;
    }
    in.skip(at - start);
  }

  private static void writeLengths(Out out, Values column) {
    int size = column.size();
    int at = out.flag(false).extend(size);
    if (writeLengths(column.ends(), size, out.array(), at) >>> Byte.SIZE != 0) {
      out.extend(-size - 1);
      at = out.flag(true).extend(size * Integer.BYTES);
      for (int i = 0; i < size; i++) {
        Out.INTS.set(
            out.array(), at + i * Integer.BYTES, column.isAbsent(i) ? 0 : column.length(i) + 1);
      }
    }
  }

  /** Returns every bit that any of them needs. */
  private static int writeLengths(int[] ends, int size, byte[] bytes, int at) {
    int start = 0;
    int bits = 0;
    for (int i = 0; i < size; i++) {
      int absent = ends[i] >> 31;
      int end = ends[i] ^ absent;
      int code = end - start + 1 + absent;
      bytes[at + i] = (byte) code;
      bits |= code;
      start = end;
    }
    return bits;
  }

  private static int readLengths(byte[] bytes, int at, int[] ends, int first, int size, int start) {
    int end = start;
    for (int i = 0; i < size; i++) {
      int length = (bytes[at + i] & 0xFF) - 1;
      int absent = length >> 31;
      end += length - absent;
      ends[first + i] = end ^ absent;
    }
    return end;
  }

  private static int readWideLengths(
      byte[] bytes, int at, int[] ends, int first, int size, int start) {
    int end = start;
    for (int i = 0; i < size; i++) {
      int length = (int) Out.INTS.get(bytes, at + i * Integer.BYTES) - 1;
      end = Math.addExact(end, Math.max(0, length));
      ends[first + i] = length < 0 ? ~end : end;
    }
    return end;
  }
}
