package io.ledgerwatch.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import javax.crypto.Mac;

/**
 * Makes the tags of the frames that go one way on one connection, in their order. It is the UMAC of
 * Black, Halevi, Krawczyk, Krovetz and Rogaway (1999): the keyed hash NH shortens each block of a
 * frame to two sums, and HMAC signs those. Two different blocks have the same sums under one key in
 * 2^64, and a forger has one try for each key. See journal/cheaper-signatures.md.
 *
 * <pre>
 * HMAC of: | place: 8 | length: 4 | for each block, the last filled up with zeros, its sums: 16 |
 * </pre>
 */
final class Signer {
  static final int BLOCK_BYTES = 1024;

  private static final int BLOCK_WORDS = BLOCK_BYTES / Integer.BYTES;
  private static final int SUMS_BYTES = 2 * Long.BYTES;
  private static final long UNSIGNED = 0xFFFF_FFFFL;

  private final Mac mac;
  private final int[] blockKey = new int[BLOCK_WORDS + 2];
  private long place;

  Signer(Mac mac) {
    this.mac = mac;
    // What a tag signs is longer than these counters, so no tag reveals a part of the key.
    ByteBuffer bytes = ByteBuffer.allocate(BLOCK_BYTES + mac.getMacLength());
    for (byte counter = 0; bytes.hasRemaining(); counter++) {
      bytes.put(mac.doFinal(new byte[] {counter}));
    }
    bytes.flip().asIntBuffer().get(blockKey);
  }

  /** The tag of the next frame. */
  byte[] tag(ByteBuffer frame) {
    int whole = frame.remaining() / BLOCK_BYTES;
    ByteBuffer signed = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + (whole + 1) * SUMS_BYTES);
    signed.putLong(place++).putInt(frame.remaining());
    int[] block = new int[BLOCK_WORDS];
    IntBuffer words = words(frame);
    for (int i = 0; i < whole; i++) {
      words.get(block);
      putSums(block, signed);
    }
    byte[] last = new byte[BLOCK_BYTES];
    frame.get(frame.position() + whole * BLOCK_BYTES, last, 0, frame.remaining() % BLOCK_BYTES);
    words(ByteBuffer.wrap(last)).get(block);
    putSums(block, signed);
    return mac.doFinal(signed.array());
  }

  private static IntBuffer words(ByteBuffer bytes) {
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  /** NH twice, the second time with the key shifted by one pair of words. */
  private void putSums(int[] block, ByteBuffer to) {
    int[] key = blockKey;
    long first = 0;
    long second = 0;
    for (int i = 0; i < BLOCK_WORDS; i += 2) {
      int one = block[i];
      int other = block[i + 1];
      first += ((one + key[i]) & UNSIGNED) * ((other + key[i + 1]) & UNSIGNED);
      second += ((one + key[i + 2]) & UNSIGNED) * ((other + key[i + 3]) & UNSIGNED);
    }
    to.putLong(first).putLong(second);
  }
}
