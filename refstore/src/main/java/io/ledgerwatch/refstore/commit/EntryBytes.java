package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.wire.In;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Raft entry in the array that holds it. Ratis and the feed both keep each entry for a
 * while, so a copy would double what every collection of the heap has to move.
 */
final class EntryBytes extends ByteOutput {
  private @Nullable In lent;

  private EntryBytes() {}

  static In of(ByteString entry) {
    EntryBytes bytes = new EntryBytes();
    try {
      UnsafeByteOperations.unsafeWriteTo(entry, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    In lent = bytes.lent;
    return lent != null && lent.remaining() == entry.size() ? lent : new In(entry.toByteArray());
  }

  /** Only this method is given an array that never changes. */
  @Override
  public void writeLazy(byte[] array, int offset, int length) {
    lent = new In(array, offset, length);
  }

  @Override
  public void writeLazy(ByteBuffer ignored) {}

  @Override
  public void write(byte ignored) {}

  @Override
  public void write(byte[] ignored, int offset, int length) {}

  @Override
  public void write(ByteBuffer ignored) {}
}
