package io.ledgerwatch.wire;

import io.ledgerwatch.api.Values;

/**
 * The text of a column in its wire form. Its leading blocks that hold only digits and spaces take
 * four bits a character, because sending or keeping a byte costs more than packing it.
 *
 * <pre>
 * block: eight bytes, with characters 0 to 7 in their low halves and 8 to 15 in their high halves
 * </pre>
 */
public final class Digits {
  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 0x0F * ONES;
  private static final int BLOCK_CHARACTERS = 2 * Long.BYTES;

  private final byte[] bytes;
  private final int offset;
  private final int blocks;

  Digits(byte[] bytes, int offset, int blocks) {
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

  static int leadingBlocks(byte[] text, int length) {
    int at = 0;
    while (at <= length - BLOCK_CHARACTERS && (misfit(text, at) | misfit(text, at + 8)) == 0) {
      at += BLOCK_CHARACTERS;
    }
    return at / BLOCK_CHARACTERS;
  }

  /** The bytes that so many characters take. */
  static int size(int length, int blocks) {
    if (blocks < 0 || blocks > length / BLOCK_CHARACTERS) {
      throw new IndexOutOfBoundsException("a column has more blocks than text");
    }
    return length - blocks * Long.BYTES;
  }

  static void write(Out out, byte[] text, int length, int blocks) {
    int at = out.extend(blocks * Long.BYTES);
    pack(text, blocks, out.array(), at);
    out.raw(text, blocks * BLOCK_CHARACTERS, length - blocks * BLOCK_CHARACTERS);
  }

  static void read(In in, byte[] text, int start, int length, int blocks) {
    int at = in.skip(size(length, blocks));
    int packed = blocks * BLOCK_CHARACTERS;
    unpack(in.array(), at, blocks, text, start);
    System.arraycopy(in.array(), at + packed / 2, text, start + packed, length - packed);
  }

  private static void pack(byte[] text, int blocks, byte[] packed, int to) {
    for (int block = 0; block < blocks; block++) {
      int at = block * BLOCK_CHARACTERS;
      long both = narrow(word(text, at)) | narrow(word(text, at + Long.BYTES)) << 4;
      Out.LONGS.set(packed, to + block * Long.BYTES, both);
    }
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

  /** Not zero if any of eight characters is neither a digit nor a space. */
  private static long misfit(byte[] text, int at) {
    long eight = word(text, at);
    return widen(narrow(eight)) ^ eight;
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
    return (long) Out.LONGS.get(bytes, at);
  }
}
