package io.ledgerwatch.audit;

import java.util.Map;
import java.util.TreeMap;

/**
 * How much was read beside the snapshots, to catch reads that are wrong only for a moment.
 *
 * @param checked rows that were read and judged
 * @param notJudged answers that looked wrong or had changed, and that could not be judged
 * @param longestUnreadMillis the longest time for which a partition of a copy, or a commit that it
 *     showed, may have gone unread
 * @param longestUnreadCopy that copy; empty if nothing was read
 * @param unreadMillisByCopy the longest such time of each copy; empty in a run before 0.6.0
 * @param balancesLeftOut those that workers were given
 */
public record ReadCounts(
    long checked,
    long notJudged,
    long longestUnreadMillis,
    String longestUnreadCopy,
    Map<String, Long> unreadMillisByCopy,
    LeftOut balancesLeftOut) {
  /** Balances that no commit proved, and that the store could no longer be asked about. */
  public record LeftOut(long count) {
    public static final LeftOut NONE = new LeftOut(0);

    public LeftOut plus(LeftOut other) {
      return new LeftOut(count + other.count);
    }

    LeftOut max(LeftOut other) {
      return new LeftOut(Math.max(count, other.count));
    }
  }

  public static final ReadCounts ZERO = notJudged(0);

  /** The counts of some reads of one copy. */
  public static ReadCounts of(String copy, long checked, long notJudged, long unreadMillis) {
    return new ReadCounts(
        checked, notJudged, unreadMillis, copy, Map.of(copy, unreadMillis), LeftOut.NONE);
  }

  /** Only so many answers that could not be judged. */
  public static ReadCounts notJudged(long answers) {
    return ofWorkers(answers, LeftOut.NONE);
  }

  /** What the workers' own reads left open. */
  public static ReadCounts ofWorkers(long notJudged, LeftOut balances) {
    return new ReadCounts(0, notJudged, 0, "", Map.of(), balances);
  }

  /** Adds the counts of other reads. */
  public ReadCounts plus(ReadCounts other) {
    return withLongest(
        checked + other.checked,
        notJudged + other.notJudged,
        balancesLeftOut.plus(other.balancesLeftOut),
        other);
  }

  /** The later of two counts of the same reads. */
  public ReadCounts max(ReadCounts other) {
    return withLongest(
        Math.max(checked, other.checked),
        Math.max(notJudged, other.notJudged),
        balancesLeftOut.max(other.balancesLeftOut),
        other);
  }

  private ReadCounts withLongest(
      long allChecked, long allNotJudged, LeftOut allLeftOut, ReadCounts other) {
    ReadCounts longest = other.longestUnreadMillis > longestUnreadMillis ? other : this;
    Map<String, Long> byCopy = new TreeMap<>(unreadMillisByCopy);
    other.unreadMillisByCopy.forEach((copy, millis) -> byCopy.merge(copy, millis, Math::max));
    return new ReadCounts(
        allChecked,
        allNotJudged,
        longest.longestUnreadMillis,
        longest.longestUnreadCopy,
        byCopy,
        allLeftOut);
  }
}
