package io.ledgerwatch.harness.facts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What is known of one copy's history.
 *
 * @param covered in order, and none touches another. In each, every check has passed on the
 *     history; or the history was replaced, and the snapshot after it was held against the others
 * @param served for the latest history tokens, the lowest of the copy's positions from which the
 *     history was seen to be served
 * @param replaced how much of what is covered rests on snapshots alone
 * @param refusals for the first windows that are not covered, why the store did not serve them
 */
public record CopyCoverage(
    List<Stretch> covered,
    Map<String, Long> served,
    Replaced replaced,
    Map<Long, String> refusals) {
  public static final CopyCoverage NONE = new CopyCoverage(List.of(), Map.of(), Replaced.NEVER);

  /** In place of a refusal, where the history was replaced and no member had those commits. */
  public static final String UNSHOWN = "(replaced)";

  static final int MAX_TOKENS = 32;
  private static final int MAX_REFUSALS = 4;

  private CopyCoverage(List<Stretch> covered, Map<String, Long> served, Replaced replaced) {
    this(covered, served, replaced, Map.of());
  }

  /** A heartbeat's ordinal, and its position on the members. */
  public record Point(long window, long version) {
    static final Comparator<Point> ORDER =
        Comparator.comparingLong(Point::window).thenComparingLong(Point::version);

    public static final Point START = new Point(0, 0);
  }

  /** The windows above one heartbeat and up to another. */
  public record Stretch(Point after, Point through) {}

  /**
   * How many transfers replacements have hidden up to a heartbeat.
   *
   * @param names a few of those that left a hole. Leaders may meet one more than once
   */
  public record Replaced(long through, long unread, List<String> names) {
    /** A member that is wiped once or twice may miss most of a short run, and nothing is amiss. */
    static final int MANY = 3;

    static final Replaced NEVER = new Replaced(0, 0, List.of());

    Replaced merge(Replaced other) {
      Replaced latest =
          Collections.max(
              List.of(this, other),
              Comparator.comparingLong(Replaced::through).thenComparingLong(Replaced::unread));
      return new Replaced(
          latest.through,
          latest.unread,
          Stream.concat(names.stream(), other.names.stream())
              .distinct()
              .sorted()
              .limit(MANY)
              .toList());
    }
  }

  public static CopyCoverage of(Replaced replaced) {
    return new CopyCoverage(List.of(), Map.of(), replaced);
  }

  public static CopyCoverage covering(Point after, Point through) {
    return new CopyCoverage(List.of(new Stretch(after, through)), Map.of(), Replaced.NEVER);
  }

  public static CopyCoverage refused(long window, String why) {
    return new CopyCoverage(List.of(), Map.of(), Replaced.NEVER, Map.of(window, why));
  }

  /** The store's words for the first window of a gap that it refused; empty if none are known. */
  String refusal(Stretch gap) {
    return new TreeMap<>(refusals)
        .subMap(gap.after.window, false, gap.through.window, true).values().stream()
            .findFirst()
            .orElse("");
  }

  public static CopyCoverage serving(String history, long position) {
    return history.isEmpty()
        ? NONE
        : new CopyCoverage(List.of(), Map.of(history, position), Replaced.NEVER);
  }

  /**
   * Whether a history that is served only from this position was replaced, and not lost: it has a
   * new token, under which nothing lower was ever served.
   */
  public boolean isReplacement(String history, long position) {
    return !history.isEmpty()
        && served.getOrDefault(history, position) >= position
        && served.keySet().stream().anyMatch(other -> !other.equals(history));
  }

  public CopyCoverage merge(CopyCoverage other) {
    Map<String, Long> lowest = new TreeMap<>(served);
    other.served.forEach((history, position) -> lowest.merge(history, position, Math::min));
    Map<String, Long> latest = new TreeMap<>();
    lowest.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_TOKENS)
        .forEach(token -> latest.put(token.getKey(), token.getValue()));
    List<Stretch> both = union(other.covered);
    TreeMap<Long, String> open = new TreeMap<>(refusals);
    other.refusals.forEach(
        (window, why) -> open.merge(window, why, BinaryOperator.maxBy(Comparator.naturalOrder())));
    both.forEach(one -> open.subMap(one.after.window, false, one.through.window, true).clear());
    open.keySet().stream().skip(MAX_REFUSALS).toList().forEach(open::remove);
    return new CopyCoverage(both, latest, replaced.merge(other.replaced), open);
  }

  /** What no stretch covers, up to a heartbeat. */
  List<Stretch> gaps(Point end) {
    List<Stretch> all =
        union(List.of(new Stretch(Point.START, Point.START), new Stretch(end, end)));
    List<Stretch> gaps = new ArrayList<>();
    for (int i = 1; i < all.size() && all.get(i).after.window <= end.window; i++) {
      Point reached = all.get(i - 1).through;
      Point resumed = all.get(i).after;
      gaps.add(new Stretch(reached, resumed));
    }
    return gaps;
  }

  private List<Stretch> union(List<Stretch> more) {
    List<Stretch> union = new ArrayList<>();
    for (Stretch next :
        Stream.concat(covered.stream(), more.stream())
            .sorted(Comparator.comparing(Stretch::after, Point.ORDER))
            .toList()) {
      Stretch last = union.isEmpty() ? null : union.get(union.size() - 1);
      if (last == null || last.through.window < next.after.window) {
        union.add(next);
      } else if (Point.ORDER.compare(last.through, next.through) < 0) {
        union.set(union.size() - 1, new Stretch(last.after, next.through));
      }
    }
    return List.copyOf(union);
  }
}
