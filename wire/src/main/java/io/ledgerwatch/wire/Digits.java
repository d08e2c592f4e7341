package io.ledgerwatch.wire;

import io.ledgerwatch.api.Values;

/**
 * The text of a column in its wire form. Its leading blocks that hold only digits and spaces take
 * four bits a character, because sending or keeping a byte costs more than packing it.
 *
 * <pre>
 * text:  | how many blocks: 4 | block | block | ... | the other bytes as they are |
 * block: eight bytes, with characters 0 to 7 in their low halves and 8 to 15 in their high halves
 * </pre>
 */
public final class Digits {
  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 0x0F * ONES;
  private static final long EACH_NIBBLE = 0x11 * ONES;
  private static final long ZEROS = '0' * ONES;
  private static final int BLOCK_CHARACTERS = 2 * Long.BYTES;

  public static final Digits NONE = new Digits(new byte[0], 0, 0);

  private final byte[] bytes;
  private final int offset;
  private final int blocks;

  private Digits(byte[] bytes, int offset, int blocks) {
    this.bytes = bytes;
    this.offset = offset;
    this.blocks = blocks;
  }

  /** Loads the byte that holds a character, to draw it into the cache. */
  public int touch(int character) {
    return character < blocks * BLOCK_CHARACTERS ? bytes[offset + (character >>> 4 << 3)] : 0;
  }

  /** Adds some of the text to a column, as one entry. */
  public void addTo(Values column, int from, int length) {
    if (length < Long.BYTES && from + BLOCK_CHARACTERS <= blocks * BLOCK_CHARACTERS) {
      column.addShort(eightFrom(from), length);
      return;
    }
    int start = column.byteCount();
    int entry = column.extend(1, length);
    column.ends()[entry] = start + length;
    int done = 0;
    for (;
        done < length && from + done + BLOCK_CHARACTERS <= blocks * BLOCK_CHARACTERS;
        done += 8) {
      Out.LONGS.set(column.array(), start + done, eightFrom(from + done));
    }
    for (; done < length; done++) {
      column.array()[start + done] = character(from + done);
    }
  }

  static void write(Out out, byte[] text, int length) {
    int most = length / BLOCK_CHARACTERS;
    int at = out.extend(Integer.BYTES + most * Long.BYTES);
    int blocks = pack(text, most, out.array(), at + Integer.BYTES);
    Out.INTS.set(out.array(), at, blocks);
    out.extend((blocks - most) * Long.BYTES);
    out.raw(text, blocks * BLOCK_CHARACTERS, length - blocks * BLOCK_CHARACTERS);
  }

  /** Passes over a text of so many characters. */
  static Digits in(In in, int length) {
    int blocks = (int) Out.INTS.get(in.array(), in.skip(Integer.BYTES));
    if (blocks < 0 || blocks > length / BLOCK_CHARACTERS) {
      throw new IndexOutOfBoundsException("a column has more blocks than text");
    }
    return new Digits(in.array(), in.skip(length - blocks * Long.BYTES), blocks);
  }

  /** Unpacks all of a text of so many characters. */
  void copyTo(byte[] text, int start, int length) {
    int packed = blocks * BLOCK_CHARACTERS;
    unpack(bytes, offset, blocks, text, start);
    System.arraycopy(bytes, offset + packed / 2, text, start + packed, length - packed);
  }

  /** Returns how many of the blocks hold only digits and spaces. */
  private static int pack(byte[] text, int blocks, byte[] packed, int to) {
    for (int block = 0; block < blocks; block++) {
      long first = word(text, block * BLOCK_CHARACTERS) ^ ZEROS;
      long second = word(text, block * BLOCK_CHARACTERS + Long.BYTES) ^ ZEROS;
      // A digit is now its value, and a space is 16.
      long values = (first & NIBBLES) | (second & NIBBLES) << 4;
      long spaces = (first >>> 4 & ONES) | (second & (ONES << 4));
      long filled = (spaces << 4) - spaces;
      long aboveNine = values >>> 3 & (values >>> 2 | values >>> 1) & EACH_NIBBLE;
      if ((((first | second) & ~(0x1F * ONES)) | aboveNine | (values & filled)) != 0) {
        return block;
      }
      Out.LONGS.set(packed, to + block * Long.BYTES, values | filled);
    }
    return blocks;
  }

  private static void unpack(byte[] packed, int from, int blocks, byte[] text, int to) {
    for (int block = 0; block < blocks; block++) {
      long both = word(packed, from + block * Long.BYTES);
      int at = to + block * BLOCK_CHARACTERS;
      Out.LONGS.set(text, at, widen(both & NIBBLES));
      Out.LONGS.set(text, at + Long.BYTES, widen(both >>> 4 & NIBBLES));
    }
  }

  /** Eight characters from any place that has sixteen packed ones from it on. */
  private long eightFrom(int character) {
    int shift = (character & 7) * Byte.SIZE;
    return widen(
        half(character >>> 3) >>> shift | half((character >>> 3) + 1) << 1 << (63 - shift));
  }

  private long half(int number) {
    return word(bytes, offset + (number >>> 1) * Long.BYTES) >>> ((number & 1) * 4) & NIBBLES;
  }

  private byte character(int at) {
    return at < blocks * BLOCK_CHARACTERS
        ? (byte) (widen(half(at >>> 3)) >>> ((at & 7) * Byte.SIZE))
        : bytes[offset + at - blocks * Long.BYTES];
  }

  /** In each of eight bytes, 15 becomes a space and any other number its digit. */
  private static long widen(long nibbles) {
    long spaces = (nibbles + ONES) >>> 4 & ONES;
    return (nibbles | ZEROS) ^ spaces * ('?' ^ ' ');
  }

  private static long word(byte[] bytes, int at) {
    return (long) Out.LONGS.get(bytes, at);
  }
}
