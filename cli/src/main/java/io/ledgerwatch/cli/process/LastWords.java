package io.ledgerwatch.cli.process;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a program logs as it dies. */
final class LastWords {
  private static final int LINES_QUOTED = 5;

  /** Lines that a program prints only as it dies, ahead of its stacks or its usage. */
  private static final Pattern ALARM =
      Pattern.compile(
          "^(panic|fatal error|SIG[A-Z]+): |^flag provided|\"(s\":\"F|level\":\"(panic|fatal))\""
              + "|PANIC: |got signal \\d");

  private static final Pattern DAMAGE = Pattern.compile("(?i)corrupt|checksum|crc|damaged");

  /** The cause may come just ahead of the alarm. */
  private static final int LINES_BEFORE = 8;

  private LastWords() {}

  /** Whether a crash's note, or the alarm in a log after an offset, tells of damaged files. */
  static boolean blameFiles(String note, Path log, long offset) {
    List<String> lines = lines(log, offset);
    return DAMAGE.matcher(note.replace(log.toString(), "")).find()
        || IntStream.range(0, lines.size())
            .filter(index -> ALARM.matcher(lines.get(index)).find())
            .limit(1)
            .mapToObj(alarm -> lines.subList(Math.max(0, alarm - LINES_BEFORE), alarm + 1))
            .flatMap(List::stream)
            .anyMatch(DAMAGE.asPredicate());
  }

  /** Of a log after an offset, the lines from the first alarm on, or else the last few. */
  static List<String> quote(Path log, long offset) {
    List<String> lines = lines(log, offset);
    List<String> fromAlarm =
        lines.stream().dropWhile(ALARM.asPredicate().negate()).limit(LINES_QUOTED).toList();
    return fromAlarm.isEmpty()
        ? lines.subList(Math.max(0, lines.size() - LINES_QUOTED), lines.size())
        : fromAlarm;
  }

  /** A log that has grown too long starts again. */
  private static List<String> lines(Path log, long offset) {
    return Shell.lastLines(
        log, offset > log.toFile().length() ? 0 : offset, Supervisor.MAX_LOG_BYTES);
  }
}
