package io.ledgerwatch.testing;

/**
 * Puts what was broken at the start of a failure's message. AssertJ begins with the description,
 * which in a test of a whole run is all that the run has printed.
 */
final class FailureText {
  private static final String DESCRIPTIONS_END = "] \n";
  private static final int LAST_LINES = 8;

  private FailureText() {}

  /** The unmet expectation, then the end of a long description, then all of it. */
  static String brokenFirst(String message) {
    int end = message.lastIndexOf(DESCRIPTIONS_END);
    if (!message.startsWith("[") || end < 0) {
      return message.strip();
    }
    String description = message.substring(1, end).strip();
    String expectation = message.substring(end + DESCRIPTIONS_END.length()).strip();
    long earlier = description.lines().count() - LAST_LINES;
    if (earlier <= 0) {
      return expectation + "\n" + description;
    }
    String last = String.join("\n", description.lines().skip(earlier).toList());
    return "%s\nThe output ends:\n%s\n\nAll of it:\n%s".formatted(expectation, last, description);
  }
}
