package io.ledgerwatch.report;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The latest lines of one member's log, from which a few are chosen for the page. */
final class MemberLog {
  static final int LINES_SHOWN = 8;

  private static final int LINES_KEPT = 3000;
  private static final int LINE_LENGTH = 400;
  private static final Pattern NUMBERS = Pattern.compile("[0-9][0-9a-f]*");

  /** In a line of JSON, the fields before the message would take up most of the room. */
  private static final Pattern JSON_HEAD = Pattern.compile("^\\{.{0,300}?\"msg\":");

  /** From the most telling: what was lost or who took over; other steps of a recovery; the rest. */
  private static final List<Pattern> RANKS =
      Stream.of(
              "panic|corrupt|detected unclean|not properly shut|redo done|starting rollback|common point"
                  + "|truncating|diverged|became leader|election (won|succ)|stepping down"
                  + "|promote request|new timeline|recovered position|state transfer required",
              "\\b(fatal|roll ?back|elected|became|transition|step.?down|promot|recover|redo|timeline"
                  + "|shifting|restarting)",
              "")
          .map(words -> Pattern.compile(words, Pattern.CASE_INSENSITIVE))
          .toList();

  /** One queue for each rank, so that chatter does not push an election out. */
  private final List<Deque<Line>> kept =
      RANKS.stream().<Deque<Line>>map(rank -> new ArrayDeque<>()).toList();

  private long count;

  /** Lines of one shape differ only in their numbers. */
  record Line(long number, long epochMillis, String text, int shape) {}

  void add(long epochMillis, String line) {
    if (line.isEmpty() || Character.isWhitespace(line.charAt(0))) {
      return; // It continues the line before, and says nothing alone.
    }
    String whole = JSON_HEAD.matcher(line).replaceFirst("");
    String text =
        Words.printable(
            whole.length() > LINE_LENGTH ? whole.substring(0, LINE_LENGTH) + "…" : whole);
    int rank = 0;
    while (!RANKS.get(rank).matcher(text).find()) {
      rank++;
    }
    Deque<Line> latest = kept.get(rank);
    latest.addLast(
        new Line(count++, epochMillis, text, NUMBERS.matcher(text).replaceAll("").hashCode()));
    if (latest.size() > LINES_KEPT) {
      latest.removeFirst();
    }
  }

  /** The first line of each shape in that time, in order; if too many, the most telling. */
  List<Line> choose(long fromMillis, long toMillis) {
    Set<Integer> shapes = new HashSet<>();
    return kept.stream()
        .flatMap(Deque::stream)
        .filter(line -> line.epochMillis >= fromMillis && line.epochMillis <= toMillis)
        .filter(line -> shapes.add(line.shape))
        .limit(LINES_SHOWN)
        .sorted(Comparator.comparingLong(Line::number))
        .toList();
  }
}
