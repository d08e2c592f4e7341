package io.ledgerwatch.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing message, read back with {@link In}. Fixed-width numbers are little-endian. */
public final class Out {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public Out() {
    this(64);
  }

  public Out(int capacity) {
    bytes = new byte[capacity];
  }

  /** Takes over an array that holds a whole message. */
  public Out(byte[] message) {
    bytes = message;
    size = message.length;
  }

  public int size() {
    return size;
  }

  /** The array whose first {@link #size} bytes are the message. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Reads the message as it stands, without a copy. */
  public In toIn() {
    return new In(bytes, 0, size);
  }

  public Out flag(boolean value) {
    return unsigned(value ? 1 : 0);
  }

  /** Seven bits to a byte: short for small numbers that are not negative. */
  public Out unsigned(long value) {
    reserve(10);
    byte[] to = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      to[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    to[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  /** Short for numbers near zero. */
  public Out signed(long value) {
    return unsigned(value << 1 ^ value >> 63);
  }

  public Out fixed(long value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Bytes with no length before them. */
  public Out raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public Out bytes(byte[] value) {
    return unsigned(value.length).raw(value, 0, value.length);
  }

  public Out text(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** A record as JSON, for messages that are small or rare. */
  public Out json(Object value) {
    return bytes(Json.MAPPER.writeValueAsBytes(value));
  }

  /**
   * Adds bytes that the caller must fill in {@link #array}, and returns the offset of the first. A
   * negative length takes back some that were not needed.
   */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  /** Empties it, and keeps its room. */
  public Out clear() {
    size = 0;
    return this;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length * 2));
    }
  }
}
