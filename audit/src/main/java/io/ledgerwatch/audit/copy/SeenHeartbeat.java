package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import java.nio.charset.StandardCharsets;

/** A heartbeat in a copy's history. */
public record SeenHeartbeat(long position, String text) {
  /** The text of a heartbeat's row; empty if there is no row. */
  public static String text(Values values, int i) {
    return new String(
        values.array(), values.offset(i), values.length(i), StandardCharsets.ISO_8859_1);
  }

  /** The number with which a heartbeat's text starts, or -1. */
  public static long ordinal(String text) {
    int end = 0;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return Decimal.read(text.getBytes(StandardCharsets.ISO_8859_1), 0, end);
  }

  /** Whether a copy that shows this text has yet to reach this heartbeat. */
  public boolean isAheadOf(String shown) {
    return ordinal(shown) < ordinal(text);
  }
}
