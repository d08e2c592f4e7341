package io.ledgerwatch.report;

import io.ledgerwatch.audit.RunState;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gathers a run's {@link Story} in bounded space. Any thread may call it. */
public final class Chronicle {
  static final int LINES_SHOWN = 8;

  private static final int LINES_KEPT = 5000;
  private static final int LINE_LENGTH = 400;
  private static final long MARGIN_MILLIS = 5000;
  private static final Pattern NUMBERS = Pattern.compile("[0-9][0-9a-f]*");
  private static final Pattern NOTABLE =
      Pattern.compile(
          "(?i)panic|fatal|corrupt|roll ?back|elected|election (won|succ)|became|transition|step.?down|promot"
              + "|recover|redo|truncat|timeline|shifting");

  private final Positions positions = new Positions();

  /** Times are kept since 1970, because the start of load is not known at first. */
  private final Deque<Story.Lead> leaders = new ArrayDeque<>();

  private final Map<String, Deque<Line>> lines = new TreeMap<>();
  private Map<String, Story.Bounds> earlierCommits = Map.of();

  /** Lines of one shape differ only in their numbers. */
  private record Line(long epochMillis, String text, int shape, boolean notable) {}

  /** Takes the store's answer, at that time, to the question of who leads. */
  public synchronized void leader(@Nullable String node, Instant at) {
    long from = at.toEpochMilli();
    if (!leaders.isEmpty() && Objects.equals(leaders.getLast().node(), node)) {
      from = leaders.removeLast().fromMillis();
    }
    keep(leaders, new Story.Lead(node, from, at.toEpochMilli()), Reporter.MAX_EVENTS);
  }

  /** Takes a line that a member has just logged. It must hold no secret. */
  public synchronized void logged(String node, Instant at, String line) {
    String text =
        Words.printable(line.length() > LINE_LENGTH ? line.substring(0, LINE_LENGTH) + "…" : line);
    int shape = NUMBERS.matcher(text).replaceAll("").hashCode();
    keep(
        lines.computeIfAbsent(node, any -> new ArrayDeque<>()),
        new Line(at.toEpochMilli(), text, shape, NOTABLE.matcher(text).find()),
        LINES_KEPT);
  }

  synchronized void state(RunState state) {
    positions.add(state);
  }

  synchronized void resume(Report earlier) {
    Instant start = earlier.loadStartedAt();
    if (start != null) {
      Story story = earlier.story();
      story.leaders().forEach(lead -> leaders.add(shifted(lead, start.toEpochMilli())));
      story.logLines().forEach(l -> logged(l.node(), start.plusMillis(l.atMillis()), l.text()));
      earlierCommits = story.commits();
    }
  }

  synchronized Story story(@Nullable Instant loadStartedAt, List<Violation> violations) {
    if (loadStartedAt == null) {
      return Story.NONE;
    }
    long origin = loadStartedAt.toEpochMilli();
    Map<String, Story.Bounds> commits = new LinkedHashMap<>();
    for (Violation violation : violations) {
      if (earlierCommits.containsKey(violation.id())) {
        commits.put(violation.id(), earlierCommits.get(violation.id()));
      } else if (violation.firstBadCommit() != null) {
        positions
            .when(
                Long.parseLong(violation.firstBadCommit()),
                violation.reportedAt().toEpochMilli() - origin)
            .ifPresent(bounds -> commits.put(violation.id(), bounds));
      }
    }
    List<Story.LogLine> shown = new ArrayList<>();
    if (!violations.isEmpty()) {
      Violation first = violations.get(0);
      long reported = first.reportedAt().toEpochMilli() - origin;
      Story.Bounds made = commits.getOrDefault(first.id(), new Story.Bounds(reported, reported));
      long from = Math.min(made.afterMillis(), reported) - MARGIN_MILLIS;
      lines.forEach(
          (node, all) ->
              choose(all, origin + from, origin + reported + MARGIN_MILLIS)
                  .forEach(
                      l -> shown.add(new Story.LogLine(node, l.epochMillis - origin, l.text))));
      shown.sort(Comparator.comparingLong(Story.LogLine::atMillis));
    }
    return new Story(leaders.stream().map(lead -> shifted(lead, -origin)).toList(), commits, shown);
  }

  /** The first line of each shape, in order; if too many, elections and recovery have priority. */
  private static List<Line> choose(Deque<Line> all, long from, long to) {
    Set<Integer> shapes = new HashSet<>();
    List<Line> distinct =
        all.stream()
            .filter(line -> line.epochMillis >= from && line.epochMillis <= to)
            .filter(line -> shapes.add(line.shape))
            .toList();
    List<Line> chosen =
        distinct.stream()
            .sorted(Comparator.comparing(line -> !line.notable))
            .limit(LINES_SHOWN)
            .toList();
    return distinct.stream().filter(chosen::contains).toList();
  }

  private static Story.Lead shifted(Story.Lead lead, long millis) {
    return new Story.Lead(lead.node(), lead.fromMillis() + millis, lead.toMillis() + millis);
  }

  private static <T> void keep(Deque<T> latest, T item, int most) {
    latest.addLast(item);
    if (latest.size() > most) {
      latest.removeFirst();
    }
  }
}
