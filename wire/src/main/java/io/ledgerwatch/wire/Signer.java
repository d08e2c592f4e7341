package io.ledgerwatch.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Makes the tags of the frames that go one way on one connection, in their order. It is the UMAC of
 * Black, Halevi, Krawczyk, Krovetz and Rogaway (1999): the keyed hash NH shortens each whole block,
 * and HMAC signs what is left. Two different blocks have the same sums under one key in 2^64, and a
 * forger has one try for each key. See journal/cheaper-signatures.md.
 *
 * <pre>
 * HMAC of: | place: 8 | length: 4 | for each whole block, two sums: 16 | the bytes after those |
 * </pre>
 */
final class Signer {
  static final int BLOCK_BYTES = 1024;

  private static final int BLOCK_WORDS = BLOCK_BYTES / Integer.BYTES;
  private static final int SUMS_BYTES = 2 * Long.BYTES;
  private static final long UNSIGNED = 0xFFFF_FFFFL;

  private final Mac mac;

  /** Made for the first whole block, which most of a fleet's connections never carry. */
  private int @Nullable [] blockKey;

  private long place;

  Signer(Mac mac) {
    this.mac = mac;
  }

  /** The tag of the next frame. It uses up the buffer. */
  byte[] tag(ByteBuffer frame) {
    int blocks = frame.remaining() / BLOCK_BYTES;
    ByteBuffer signed = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + blocks * SUMS_BYTES);
    signed.putLong(place++).putInt(frame.remaining());
    if (blocks > 0) {
      int[] key = blockKey();
      int[] block = new int[BLOCK_WORDS];
      IntBuffer words = frame.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
      for (int i = 0; i < blocks; i++) {
        words.get(block);
        putSums(block, key, signed);
      }
    }
    mac.update(signed.array());
    mac.update(frame.position(frame.position() + blocks * BLOCK_BYTES));
    return mac.doFinal();
  }

  /** NH twice, the second time with the key shifted by one pair of words. */
  private static void putSums(int[] block, int[] key, ByteBuffer to) {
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

  /** The HMACs of counters. What a tag signs is longer than a counter, so no tag reveals one. */
  private int[] blockKey() {
    if (blockKey == null) {
      ByteBuffer bytes = ByteBuffer.allocate(BLOCK_BYTES + mac.getMacLength());
      for (byte counter = 0; bytes.hasRemaining(); counter++) {
        bytes.put(mac.doFinal(new byte[] {counter}));
      }
      blockKey = new int[BLOCK_WORDS + 2];
      bytes.flip().asIntBuffer().get(blockKey);
    }
    return blockKey;
  }
}
