package io.ledgerwatch.postgresql.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Puts WAL records together from the bytes of their pages, and checks each one's CRC and its link
 * to the one before. The layouts are those of {@code xlog_internal.h} and {@code xlogrecord.h}.
 *
 * <pre>
 * page    magic 2, flags 2, timeline 4, address 8, rest of a record 4, padding 4; 16 more in a
 *         segment's first page
 * record  length 4, transaction 4, previous record 8, info 1, resource manager 1, padding 2, CRC 4
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class WalRecords {
  static final int PAGE_BYTES = 8192;
  static final int HEADER_BYTES = 24;
  static final int XID_AT = 4;
  static final int INFO_AT = 16;
  static final int MANAGER_AT = 17;

  private static final int PREVIOUS_AT = 8;
  private static final int REST_AT = 16;
  private static final int CRC_AT = 20;
  private static final int PAGE_HEADER_BYTES = 24;
  private static final int SEGMENT_HEADER_BYTES = 40;
  private static final int CONTINUES_RECORD = 1;
  private static final int XLOG_SWITCH = 0x40;
  private static final int MAX_RECORD_BYTES = 64 << 20;

  /**
   * The magic numbers of releases 15 to 19, on a little-endian machine. With each is the flag of a
   * page that was written in place of the rest of a record, which a crash had cut short.
   */
  private static final Map<Integer, Integer> ABANDONS_RECORD =
      Map.of(0xD110, 8, 0xD113, 8, 0xD116, 8, 0xD118, 8, 0xD122, 4);

  /** Takes a record, which is from 0 to the buffer's limit until the call returns. */
  interface Sink {
    void accept(long lsn, ByteBuffer record) throws NotPlain;
  }

  private final long segmentBytes;
  private final ByteBuffer page = buffer(new byte[SEGMENT_HEADER_BYTES]);
  private final CRC32C crc = new CRC32C();
  private ByteBuffer record = buffer(new byte[PAGE_BYTES]);
  private long position;
  private long start;
  private long previous;
  private long next;
  private int have;

  /**
   * {@code position} is where a record or a page starts. The rest of an earlier record is skipped.
   */
  WalRecords(long position, long segmentBytes) {
    this.position = position;
    this.segmentBytes = segmentBytes;
    next = position;
  }

  /** The place of the next byte. */
  long position() {
    return position;
  }

  /** Every record that starts below this place has been passed on. */
  long next() {
    return next;
  }

  void add(byte[] bytes, int from, int to, Sink sink) throws NotPlain {
    for (int at = from; at < to; ) {
      int inPage = (int) (position % PAGE_BYTES);
      int header = position % segmentBytes < PAGE_BYTES ? SEGMENT_HEADER_BYTES : PAGE_HEADER_BYTES;
      int count;
      if (position < next) {
        count = (int) Math.min(to - at, next - position);
      } else if (inPage < header) {
        count = Math.min(to - at, header - inPage);
        System.arraycopy(bytes, at, page.array(), inPage, count);
        if (inPage + count == header) {
          checkPage(position - inPage, header);
        }
      } else {
        start = have == 0 ? position : start;
        count = Math.min(Math.min(to - at, PAGE_BYTES - inPage), length() - have);
        System.arraycopy(bytes, at, record.array(), have, count);
        have += count;
        if (have == length()) {
          pass(position + count, sink);
        }
      }
      at += count;
      position += count;
    }
  }

  /** The record's length, or as much as it takes to know that. */
  private int length() throws NotPlain {
    if (have < Integer.BYTES) {
      return Integer.BYTES;
    }
    int length = record.getInt(0);
    if (length < HEADER_BYTES || length > MAX_RECORD_BYTES) {
      throw new NotPlain("a record of " + length + " bytes");
    }
    if (length > record.capacity()) {
      record = buffer(Arrays.copyOf(record.array(), length));
    }
    return length;
  }

  private void checkPage(long address, int header) throws NotPlain {
    boolean continues = (page.getShort(2) & CONTINUES_RECORD) != 0;
    Integer abandons = ABANDONS_RECORD.get((int) page.getChar(0));
    if (abandons != null && (page.getShort(2) & abandons) != 0) {
      have = 0;
    }
    boolean skips = continues && previous == 0 && have == 0;
    if (abandons == null || page.getLong(8) != address || continues != (have > 0 || skips)) {
      throw new NotPlain("a page that is damaged, or of another release");
    }
    if (skips) {
      next =
          Math.min(
              address + PAGE_BYTES, roundUp(address + header + page.getInt(REST_AT), Long.BYTES));
    }
  }

  private void pass(long end, Sink sink) throws NotPlain {
    crc.reset();
    crc.update(record.array(), HEADER_BYTES, have - HEADER_BYTES);
    crc.update(record.array(), 0, CRC_AT);
    if ((int) crc.getValue() != record.getInt(CRC_AT)
        || (previous != 0 && record.getLong(PREVIOUS_AT) != previous)) {
      throw new NotPlain("a damaged record");
    }
    sink.accept(start, record.clear().limit(have));
    boolean switches = record.get(MANAGER_AT) == 0 && (record.get(INFO_AT) & 0xF0) == XLOG_SWITCH;
    next = roundUp(end, switches ? segmentBytes : Long.BYTES);
    previous = start;
    have = 0;
  }

  private static long roundUp(long place, long unit) {
    return (place + unit - 1) / unit * unit;
  }

  private static ByteBuffer buffer(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
