package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Columns in about half the bytes that {@link Columns} takes, for the calls that carry every
 * commit. Between machines, sending a byte costs more than packing it.
 */
public final class Packed {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 0x0F * ONES;
  private static final int BLOCK_BYTES = 2 * Long.BYTES;
  private static final int TABLE_BITS = 2;
  private static final int NO_TABLE = 3;

  private Packed() {}

  /**
   * A count, then each key as its table and its distance from the last key of that table. A
   * transfer's keys alternate between tables, so plain differences would take nine bytes.
   */
  public static void writeKeys(Out out, Longs keys) {
    out.unsigned(keys.size());
    long[] last = firstKeys();
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.get(i);
      int table = Keys.table(key);
      if (table < NO_TABLE) {
        out.signed((key - last[table]) << TABLE_BITS | table);
        last[table] = key;
      } else {
        out.signed(NO_TABLE).fixed(key);
      }
    }
  }

  public static Longs keys(In in) {
    int size = in.count();
    Longs keys = new Longs(Math.min(size, in.remaining()));
    long[] last = firstKeys();
    for (int i = 0; i < size; i++) {
      long code = in.signed();
      int table = (int) code & NO_TABLE;
      if (table < NO_TABLE) {
        last[table] += code >> TABLE_BITS;
        keys.add(last[table]);
      } else {
        keys.add(in.fixed());
      }
    }
    return keys;
  }

  /**
   * The leading blocks that hold only digits and spaces, at four bits a character; then the other
   * bytes as they are; then a count, and each length plus one, where 0 stands for absent.
   */
  public static void write(Out out, Values column) {
    byte[] text = column.array();
    int packed = packable(text, column.byteCount());
    out.unsigned(packed / BLOCK_BYTES).unsigned(column.byteCount() - packed);
    pack(text, packed, out);
    out.raw(text, packed, column.byteCount() - packed);
    Columns.writeLengths(out, column);
  }

  /** Enough bytes for a column of numbers, and for a few more beside it. */
  static int room(Values column) {
    return column.byteCount() / 2 + column.size() + 128;
  }

  public static Values values(In in) {
    int blocks = in.count();
    int plain = in.count();
    int blocksAt = in.skip(Math.multiplyExact(blocks, Long.BYTES));
    int plainAt = in.skip(plain);
    byte[] text = new byte[blocks * BLOCK_BYTES + plain + Long.BYTES];
    unpack(in.array(), blocksAt, blocks, text);
    System.arraycopy(in.array(), plainAt, text, blocks * BLOCK_BYTES, plain);
    return new Values(text, Columns.lengths(in));
  }

  /** Rows in key order, whose keys go as runs: each a first key and a count. */
  static void write(Out out, Rows rows) {
    Longs keys = rows.keys();
    write(out.unsigned(rows.version()), rows.values());
    for (int from = 0, to = 1; from < keys.size(); to++) {
      if (to == keys.size() || keys.get(to) != keys.get(to - 1) + 1) {
        out.signed(keys.get(from) - (from == 0 ? 0 : keys.get(from - 1))).unsigned(to - from);
        from = to;
      }
    }
  }

  static Rows rows(In in) {
    long version = in.unsigned();
    Values values = values(in);
    Longs keys = new Longs(values.size());
    for (long key = 0; keys.size() < values.size(); ) {
      key += in.signed() - 1;
      for (int left = Math.min(in.count(), values.size() - keys.size()); left > 0; left--) {
        keys.add(++key);
      }
    }
    return new Rows(version, keys, values);
  }

  static void write(Out out, Changes changes) {
    Columns.write(out, changes.versions());
    Columns.write(out, changes.keys());
    write(out, changes.before());
    write(out, changes.after());
  }

  static Changes changes(In in) {
    return new Changes(Columns.longs(in), Columns.longs(in), values(in), values(in));
  }

  private static long[] firstKeys() {
    return new long[] {0, Keys.INDEX_LIMIT, 2 * Keys.INDEX_LIMIT};
  }

  // Each loop has a method to itself, or the optimising compiler would do all of them for each.
  private static int packable(byte[] text, int length) {
    int packed = 0;
    while (packed <= length - BLOCK_BYTES && fits(text, packed)) {
      packed += BLOCK_BYTES;
    }
    return packed;
  }

  private static void pack(byte[] text, int length, Out out) {
    for (int at = 0; at < length; at += BLOCK_BYTES) {
      out.fixed(narrow(word(text, at)) | narrow(word(text, at + Long.BYTES)) << 4);
    }
  }

  private static void unpack(byte[] packed, int from, int blocks, byte[] text) {
    for (int block = 0; block < blocks; block++) {
      long both = word(packed, from + block * Long.BYTES);
      WORD.set(text, block * BLOCK_BYTES, widen(both & NIBBLES));
      WORD.set(text, block * BLOCK_BYTES + Long.BYTES, widen(both >>> 4 & NIBBLES));
    }
  }

  private static boolean fits(byte[] text, int at) {
    long first = word(text, at);
    long second = word(text, at + Long.BYTES);
    return widen(narrow(first)) == first && widen(narrow(second)) == second;
  }

  /** In each of eight bytes, a digit becomes its value and a space becomes 15. */
  private static long narrow(long text) {
    return (text & NIBBLES) | (~text >>> 4 & ONES) * 0x0F;
  }

  private static long widen(long nibbles) {
    long spaces = (nibbles + ONES) >>> 4 & ONES;
    return (nibbles | '0' * ONES) ^ spaces * ('?' ^ ' ');
  }

  private static long word(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }
}
