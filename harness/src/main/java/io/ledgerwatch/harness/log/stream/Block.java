package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;

/** A run of one stream's records in memory. */
final class Block {
  private static final long MOST_ROOM = 4;

  private final Cursor start;
  private byte[] bytes = new byte[64];
  private int size;

  Block(Cursor start) {
    this.start = start;
  }

  Cursor start() {
    return start;
  }

  int size() {
    return size;
  }

  /** Writes the records from this offset of the stream on. */
  void writeFrom(long offset, Out out) {
    int skipped = (int) Math.max(0, offset - start.offset());
    out.raw(bytes, skipped, size - skipped);
  }

  void add(byte[] source, int offset, int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, bytes.length * 2));
    }
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  int roomBytes() {
    return bytes.length;
  }

  /** Gives up its spare room, if that is far more than it has used. */
  void fit() {
    if (bytes.length > MOST_ROOM * size) {
      bytes = Arrays.copyOf(bytes, size);
    }
  }

  /** Ends the block, and returns an empty one that takes over its spare room. */
  Block cut(Cursor end) {
    Block next = new Block(end);
    next.bytes = bytes;
    bytes = Arrays.copyOf(bytes, size);
    return next;
  }
}
