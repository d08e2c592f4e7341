package io.ledgerwatch.harness.time;

import io.ledgerwatch.audit.Latency;
import java.util.Map;
import java.util.Optional;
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
 * A late answer or settlement adds another line for the tenth in which its transfer was sent. Each
 * line is written once, so the lines of all nodes and all their lives add up.
 */
public final class Tenths {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** A crash or a fault of the disk may have torn a line, or changed it. */
  private static final Pattern WHOLE = Pattern.compile("\\d+ \\d+ \\d+(?: \\d{1,12}:\\d{1,9})*+ ;");

  private static final class Tenth {
    long sent;
    long committed;
    final Map<Long, Long> answers = new TreeMap<>();
  }

  private final Histogram buckets = new Histogram(SIGNIFICANT_DIGITS);
  private final Map<Long, Tenth> unwritten = new TreeMap<>();

  public void sent(long sentMillis, int transfers) {
    at(sentMillis).sent += transfers;
  }

  /** Takes transfers that were answered, or given up, after so long. */
  public void answered(long sentMillis, int transfers, long micros) {
    at(sentMillis)
        .answers
        .merge(buckets.highestEquivalentValue(micros), (long) transfers, Long::sum);
  }

  public void committed(long sentMillis, int committed) {
    at(sentMillis).committed += committed;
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

  /** Empty if the lines have no answer. */
  public static Optional<Latency> latency(Stream<String> lines) {
    Histogram all = new Histogram(SIGNIFICANT_DIGITS);
    lines
        .filter(WHOLE.asMatchPredicate())
        .flatMap(line -> Stream.of(line.split(" ")))
        .map(word -> word.split(":"))
        .filter(pair -> pair.length == 2)
        .forEach(
            pair -> all.recordValueWithCount(Long.parseLong(pair[0]), Long.parseLong(pair[1])));
    return all.getTotalCount() == 0
        ? Optional.empty()
        : Optional.of(
            new Latency(
                all.getValueAtPercentile(50),
                all.getValueAtPercentile(99),
                all.getValueAtPercentile(99.9),
                all.getMaxValue()));
  }

  private Tenth at(long millis) {
    long start = millis == RunTime.UNKNOWN ? millis : Spans.tenth(millis);
    return unwritten.computeIfAbsent(start, none -> new Tenth());
  }
}
