package io.ledgerwatch.postgresql.client;

import java.util.Locale;

/** A place in the WAL, as a number and as text. */
public final class Lsn {
  private Lsn() {}

  /** As {@code pg_waldump} prints it, which SQL accepts too. */
  public static String text(long lsn) {
    return String.format(Locale.ROOT, "%X/%08X", lsn >>> 32, lsn & 0xFFFF_FFFFL);
  }

  public static long parse(String text) {
    int slash = text.indexOf('/');
    return Long.parseLong(text, 0, slash, 16) << 32
        | Long.parseLong(text, slash + 1, text.length(), 16);
  }
}
