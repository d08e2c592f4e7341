package io.ledgerwatch.cli.plan;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times and sizes as a plan writes them: {@code "1m30s"}, {@code "512MB"}. */
public final class Units {
  public static final long MB = 1L << 20;
  public static final long GB = 1L << 30;

  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES = Map.of("kb", 1024L, "mb", MB, "gb", GB);
  private static final Pattern TERM = Pattern.compile("\\G\\s*(\\d+(?:\\.\\d+)?) ?([a-z]+)\\s*");

  private Units() {}

  static OptionalLong millis(String text) {
    return sum(text.toLowerCase(Locale.ROOT), MILLIS);
  }

  static OptionalLong bytes(String text) {
    return sum(text.toLowerCase(Locale.ROOT), BYTES);
  }

  public static String timeText(Duration time) {
    long millis = time.toMillis();
    return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
  }

  public static String roughSize(long bytes) {
    return bytes < GB
        ? bytes / MB + " MB"
        : String.format(Locale.ROOT, "%.1f GB", (double) bytes / GB);
  }

  static String sizeText(long bytes) {
    return bytes % MB == 0 ? bytes / MB + "MB" : bytes / 1024 + "KB";
  }

  /** A sum too large for a long comes out as the largest, which every range then refuses. */
  private static OptionalLong sum(String text, Map<String, Long> units) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Matcher term = TERM.matcher(text); term.find(); ) {
      Long unit = units.get(term.group(2));
      if (unit == null) {
        break;
      }
      sum = sum.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unit)));
      if (term.end() == text.length()) {
        return OptionalLong.of(sum.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue());
      }
    }
    return OptionalLong.empty();
  }

  /** The time that a command's option gives. */
  public static Duration time(String option, String text) {
    return Duration.ofMillis(
        millis(text)
            .orElseThrow(
                () ->
                    new UsageException(
                        option + " " + text + ": expected a time such as 90s or 8h")));
  }
}
