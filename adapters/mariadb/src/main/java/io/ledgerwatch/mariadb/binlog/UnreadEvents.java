package io.ledgerwatch.mariadb.binlog;

/** Tells from the sizes and times of a stream's reads whether its reader has caught up. */
final class UnreadEvents {
  /** A read that takes this long has waited for the server, or has decrypted a record of TLS. */
  private static final long SLOW_NANOS = 100_000;

  /** A server that has more to send fills its records, which hold 16 KiB. This is well below. */
  private static final int BEHIND_BYTES = 1 << 12;

  private long bytesSinceSlowRead;

  /** Takes a read, and says whether the server had nothing more to send before it. */
  boolean isEmptyAfter(int bytes, long nanos) {
    bytesSinceSlowRead += bytes;
    if (nanos <= SLOW_NANOS) {
      return false;
    }
    boolean empty = bytesSinceSlowRead < BEHIND_BYTES;
    bytesSinceSlowRead = 0;
    return empty;
  }
}
