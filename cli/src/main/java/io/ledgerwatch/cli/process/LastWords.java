package io.ledgerwatch.cli.process;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a program logs as it dies. */
public final class LastWords {
  public static final int LINES_SEARCHED = 4000;

  /** Lines that a program prints only as it dies, ahead of its stacks or its usage. */
  public static final Pattern ALARM =
      Pattern.compile(
          "^(panic|fatal error|SIG[A-Z]+): |^flag provided|\"(s\":\"F|level\":\"(panic|fatal))\""
              + "|PANIC: |got signal \\d");

  private static final Pattern DAMAGE = Pattern.compile("(?i)corrupt|checksum|crc|damaged");

  /** The cause may come just ahead of the alarm. */
  private static final int LINES_BEFORE = 8;

  private LastWords() {}

  /** Whether a crash's note, or the alarm in a log after an offset, tells of damaged files. */
  static boolean blameFiles(String note, Path log, long offset) {
    // A log that has grown too long starts again.
    long from = offset > log.toFile().length() ? 0 : offset;
    List<String> lines = Shell.lastLines(log, from, LINES_SEARCHED);
    return DAMAGE.matcher(note.replace(log.toString(), "")).find()
        || IntStream.range(0, lines.size())
            .filter(index -> ALARM.matcher(lines.get(index)).find())
            .limit(1)
            .mapToObj(alarm -> lines.subList(Math.max(0, alarm - LINES_BEFORE), alarm + 1))
            .flatMap(List::stream)
            .anyMatch(DAMAGE.asPredicate());
  }
}
