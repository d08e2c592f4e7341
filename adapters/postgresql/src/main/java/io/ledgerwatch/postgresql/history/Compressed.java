package io.ledgerwatch.postgresql.history;

import java.nio.ByteBuffer;

/**
 * Expands a value that the server has compressed, with pglz ({@code pg_lzcompress.c}) or as one LZ4
 * block. Both are literal bytes, mixed with copies of what is already expanded.
 */
final class Compressed {
  private static final int SIZE_BITS = 30;
  private static final int PGLZ = 0;
  private static final int LZ4 = 1;
  private static final int MAX_BYTES = 64 << 20;

  private Compressed() {}

  /** Takes four bytes with the size and the method, and then the data, to the buffer's limit. */
  static byte[] expand(ByteBuffer data) throws NotPlain {
    int header = data.getInt();
    int size = header & ((1 << SIZE_BITS) - 1);
    if (size > MAX_BYTES) {
      throw new NotPlain("a value of " + size + " bytes");
    }
    ByteBuffer out = ByteBuffer.allocate(size);
    switch (header >>> SIZE_BITS) {
      case PGLZ -> pglz(data, out);
      case LZ4 -> lz4(data, out);
      default -> throw new NotPlain("a value that is compressed in an unknown way");
    }
    return out.array();
  }

  private static void pglz(ByteBuffer data, ByteBuffer out) {
    while (out.hasRemaining()) {
      int control = unsigned(data);
      for (int bit = 0; bit < Byte.SIZE && out.hasRemaining(); bit++) {
        if ((control >> bit & 1) == 0) {
          out.put(data.get());
        } else {
          int first = unsigned(data);
          int back = (first & 0xF0) << 4 | unsigned(data);
          int length = (first & 0x0F) + 3;
          repeat(out, back, length == 18 ? length + unsigned(data) : length);
        }
      }
    }
  }

  private static void lz4(ByteBuffer data, ByteBuffer out) {
    while (data.hasRemaining()) {
      int token = unsigned(data);
      for (int left = lz4Length(token >> 4, data); left > 0; left--) {
        out.put(data.get());
      }
      if (data.hasRemaining()) {
        int back = data.getChar();
        repeat(out, back, lz4Length(token & 0x0F, data) + 4);
      }
    }
  }

  private static int lz4Length(int inToken, ByteBuffer data) {
    int length = inToken;
    for (int more = inToken == 15 ? 255 : 0; more == 255; length += more) {
      more = unsigned(data);
    }
    return length;
  }

  /** Byte by byte, as a copy may overlap itself. */
  private static void repeat(ByteBuffer out, int back, int length) {
    for (int i = 0; i < length; i++) {
      out.put(out.get(out.position() - back));
    }
  }

  private static int unsigned(ByteBuffer data) {
    return Byte.toUnsignedInt(data.get());
  }
}
