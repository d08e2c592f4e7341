package io.ledgerwatch.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Numbers, times and names as people read them, the same in every view and locale. */
public final class Words {
  private static final int MOST_NAMES = 8;
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\x{FFFE}\\x{FFFF}&&[^\\n\\t]]");
  private static final Pattern PLAIN_ARGUMENT = Pattern.compile("[A-Za-z0-9_./:=,@+-]+");

  private Words() {}

  /** Such as {@code 1,234,567}. */
  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Such as {@code 0.4 s}, {@code 12 min 5 s} or {@code 8 h 0 min}. */
  public static String span(long millis) {
    long seconds = millis / 1000;
    if (seconds < 60) {
      return String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
    }
    return seconds < 3600
        ? seconds / 60 + " min " + seconds % 60 + " s"
        : seconds / 3600 + " h " + seconds / 60 % 60 + " min";
  }

  /** Such as {@code 0.85 ms}, {@code 12 ms} or {@code 5.0 s}. */
  public static String micros(long micros) {
    return micros >= 1_000_000
        ? span(micros / 1000)
        : BigDecimal.valueOf(micros, 3)
                .round(new MathContext(3))
                .stripTrailingZeros()
                .toPlainString()
            + " ms";
  }

  /** A time into the run, such as {@code 0:07} or {@code 8:00:00}. */
  public static String clock(long millis) {
    long seconds = millis / 1000;
    return seconds < 3600
        ? String.format(Locale.ROOT, "%d:%02d", seconds / 60, seconds % 60)
        : String.format(
            Locale.ROOT, "%d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
  }

  public static String time(Instant instant) {
    return ReportJson.TIME.format(instant);
  }

  public static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** The first few names, and how many more there are. */
  public static String names(List<String> names) {
    String first = String.join(", ", names.subList(0, Math.min(names.size(), MOST_NAMES)));
    return names.size() <= MOST_NAMES
        ? first
        : first + " and " + (names.size() - MOST_NAMES) + " more";
  }

  /** Outside text less the characters that would steer a terminal or that XML forbids. */
  public static String printable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll("?");
  }

  /** One argument of a command that is shown for pasting into a shell. */
  public static String argument(String text) {
    return PLAIN_ARGUMENT.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
