package io.ledgerwatch.harness.time;

import io.ledgerwatch.audit.Tenth;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * What a worker node sent in each tenth of a second, and what became of it, as lines of text:
 *
 * <pre>
 * MILLIS SENT COMMITTED [MICROS:ANSWERS]... ;
 * </pre>
 *
 * A commit counts when it is heard of. A late answer adds another line for the tenth in which its
 * transfer was sent. Each line is written once, so the lines of all nodes and all their lives add
 * up.
 */
public final class Tenths {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** A crash or a fault of the disk may have torn a line, or changed it. */
  private static final Pattern WHOLE =
      Pattern.compile("\\d{1,12} \\d{1,9} \\d{1,9}(?: \\d{1,12}:\\d{1,9})*+ ;");

  private static final class Counted {
    long sent;
    long committed;
    final Map<Long, Long> answers = new TreeMap<>();
  }

  private final Histogram buckets = new Histogram(SIGNIFICANT_DIGITS);
  private final Map<Long, Counted> unwritten = new TreeMap<>();

  public void sent(long sentMillis, int transfers) {
    at(sentMillis).sent += transfers;
  }

  /** Takes transfers that were answered, or given up, after so long. */
  public void answered(long sentMillis, int transfers, long micros) {
    at(sentMillis)
        .answers
        .merge(buckets.highestEquivalentValue(micros), (long) transfers, Long::sum);
  }

  public void committed(long heardMillis, int committed) {
    at(heardMillis).committed += committed;
  }

  /** The lines for all that was taken since the last call. */
  public String take() {
    StringBuilder lines = new StringBuilder();
    unwritten.remove(RunTime.UNKNOWN);
    unwritten.forEach(
        (millis, tenth) -> {
          lines.append(millis).append(' ').append(tenth.sent).append(' ').append(tenth.committed);
          tenth.answers.forEach(
              (micros, count) -> lines.append(' ').append(micros).append(':').append(count));
          lines.append(" ;\n");
        });
    unwritten.clear();
    return lines.toString();
  }

  /** The lines that are whole. */
  public static Stream<Tenth> read(Stream<String> lines) {
    return lines.filter(WHOLE.asMatchPredicate()).map(Tenths::parse);
  }

  private static Tenth parse(String line) {
    String[] words = line.replace(':', ' ').split(" ", -1);
    long[] numbers = Arrays.stream(words, 0, words.length - 1).mapToLong(Long::parseLong).toArray();
    Map<Long, Long> answers = new HashMap<>();
    for (int i = 3; i < numbers.length; i += 2) {
      answers.put(numbers[i], numbers[i + 1]);
    }
    return new Tenth(numbers[0], numbers[1], numbers[2], answers);
  }

  private Counted at(long millis) {
    long start = millis == RunTime.UNKNOWN ? millis : Spans.tenth(millis);
    return unwritten.computeIfAbsent(start, none -> new Counted());
  }
}
