package io.ledgerwatch.postgresql.client;

import java.util.Locale;

/**
 * A place in the WAL, as a number and as text. A version is such a place, plus an {@link #ERA} for
 * each time that the run has gone on in another cluster, whose places may be lower.
 */
public final class Lsn {
  /** 64 PiB of WAL. */
  public static final long ERA = 1L << 56;

  private Lsn() {}

  /** As {@code pg_waldump} prints it, which SQL accepts too. */
  public static String text(long lsn) {
    return String.format(Locale.ROOT, "%X/%08X", (lsn % ERA) >>> 32, lsn & 0xFFFF_FFFFL);
  }

  /** The version of the place 0 in the cluster that a version is of. */
  public static long era(long version) {
    return version - version % ERA;
  }

  public static long parse(String text) {
    int slash = text.indexOf('/');
    return Long.parseLong(text, 0, slash, 16) << 32
        | Long.parseLong(text, slash + 1, text.length(), 16);
  }
}
