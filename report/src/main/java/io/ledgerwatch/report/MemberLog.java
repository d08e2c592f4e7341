package io.ledgerwatch.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The latest lines of one member's log, from which a few are chosen for the page. */
final class MemberLog {
  private static final int LINES_SHOWN = 8;

  /** A member with little to tell is given this many lines of any rank. */
  private static final int LINES_AT_LEAST = 2;

  private static final int LINES_KEPT = 3000;
  private static final int LINE_LENGTH = 300;
  private static final Pattern NUMBERS = Pattern.compile("[0-9][0-9a-f]*");

  /** In a line of JSON, the fields before the message would take up most of the room. */
  private static final Pattern JSON_HEAD = Pattern.compile("^\\{.{0,600}\"msg\":");

  /** From the most telling: what was lost or who took over; other steps of a recovery; the rest. */
  private static final List<Pattern> RANKS =
      Stream.of(
              "panic|corrupt|detected unclean|not properly shut|redo done|starting rollback\\b|common point"
                  + "|truncating|diverged|became leader|election (won|succ)|stepping down"
                  + "|promote request|new timeline|recovered position|state transfer required"
                  + "|promoted self|demoted self|running pg_rewind",
              "\\b(fatal|roll ?back\\b|elected|became follower|transition|step.?down|promot|recover|redo|timeline"
                  + "|shifting|restarting|demot|synchronous standby)",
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
    List<Line> chosen = new ArrayList<>();
    for (int rank = 0; rank < kept.size(); rank++) {
      int room = (rank == kept.size() - 1 ? LINES_AT_LEAST : LINES_SHOWN) - chosen.size();
      chosen.addAll(
          kept.get(rank).stream()
              .filter(line -> line.epochMillis >= fromMillis && line.epochMillis <= toMillis)
              .filter(line -> shapes.add(line.shape))
              .limit(Math.max(0, room))
              .toList());
    }
    chosen.sort(Comparator.comparingLong(Line::number));
    return chosen;
  }
}
