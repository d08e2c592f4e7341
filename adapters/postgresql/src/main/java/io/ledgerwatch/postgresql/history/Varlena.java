package io.ledgerwatch.postgresql.history;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Values of varying length in a row, as in {@code varatt.h}. The lowest bits of the first byte say
 * which form one has.
 *
 * <pre>
 * short       length and 1 in one byte; data
 * long        length and 00 in four bytes; data
 * compressed  length and 10 in four bytes; what {@link Compressed} takes
 * outside     the byte 1, a tag, whole size 4, stored size and method 4, id 4, TOAST table 4
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class Varlena {
  private static final int OUTSIDE_BYTES = 18;
  private static final int WHOLE_SIZE_AT = 2;
  private static final int ID_AT = 10;
  private static final BigInteger DIGIT = BigInteger.valueOf(10_000);

  private Varlena() {}

  static int size(ByteBuffer row, int at) {
    int first = Byte.toUnsignedInt(row.get(at));
    return first == 1 ? OUTSIDE_BYTES : first % 2 == 1 ? first >> 1 : row.getInt(at) >>> 2;
  }

  static boolean isOutside(ByteBuffer row, int at) {
    return row.get(at) == 1;
  }

  /** The id that the pieces of a value have in the TOAST table. */
  static int outsideId(ByteBuffer row, int at) {
    return row.getInt(at + ID_AT);
  }

  /** The data of a value that is outside its row, given its pieces back to back. */
  static byte[] outside(ByteBuffer row, int at, byte[] stored) throws NotPlain {
    return stored.length < row.getInt(at + WHOLE_SIZE_AT) - Integer.BYTES
        ? Compressed.expand(wrap(stored))
        : stored;
  }

  /** The data of a value that is in its row. */
  static byte[] inside(ByteBuffer row, int at) throws NotPlain {
    int form = row.get(at) & 0b11;
    int header = form % 2 == 1 ? 1 : Integer.BYTES;
    byte[] data = Arrays.copyOfRange(row.array(), at + header, at + size(row, at));
    return form == 0b10 ? Compressed.expand(wrap(data)) : data;
  }

  /** The data of a {@code numeric} as text. Its digits count to 10,000, as in {@code numeric.c}. */
  static String numeric(byte[] data) {
    ByteBuffer number = wrap(data);
    int header = number.getChar();
    if (header >= 0xC000) {
      return header == 0xC000 ? "NaN" : header == 0xD000 ? "Infinity" : "-Infinity";
    }
    boolean brief = header >= 0x8000;
    int weight = brief ? (header & 0x3F) - (header & 0x40) : number.getShort();
    int scale = 4 * (number.remaining() / Short.BYTES - 1 - weight);
    BigInteger digits = BigInteger.ZERO;
    while (number.hasRemaining()) {
      digits = digits.multiply(DIGIT).add(BigInteger.valueOf(number.getShort()));
    }
    boolean negative = (header & (brief ? 0x2000 : 0x4000)) != 0;
    return new BigDecimal(negative ? digits.negate() : digits, scale).toPlainString();
  }

  private static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
