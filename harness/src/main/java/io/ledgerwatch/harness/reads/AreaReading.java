package io.ledgerwatch.harness.reads;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How much of one area has been read. A sweep is one answer from each of its partitions. It covers
 * what the copy showed when the reader last asked for new commits and then read them all back. A
 * reader counts on from the most that it knows, so after a merge each count is a lower bound.
 *
 * @param stretches the times of the sweeps, in order, with all but the longest gaps closed
 * @param closedMillis the longest unread time that the stretches do not show: that of a backlog
 *     which the copy showed at once, or a closed gap in a run folder of an early release
 * @param askedAt the last time at which a reader was asking
 * @param notJudged answers that looked wrong, where the copy then gave no way to tell
 * @param changes balances that changed between two reads, which only the audit can judge
 * @param lateSteps steps in which its reader was behind the load
 * @param loadedMillis for how long sweeps have followed each other under load
 * @param missedSteps steps in which its reader was so far behind that it passed commits over
 * @param keptUpMillis for how long some reader has asked under load, and seemed to keep up
 * @param withdrawnMillis the part of that time whose commits were then read back late or never
 * @param filled where the copy was when it last showed the bank; null if that is not known
 * @param backlogs grows by one when a reader begins to read a {@link Backlog} back, and again when
 *     it has finished. It is {@link #ABANDONED} if that can never happen
 * @param positions whose commits have been read back; null unless the copy has a past of its own
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record AreaReading(
    String copy,
    List<Stretch> stretches,
    long closedMillis,
    long askedAt,
    long sweeps,
    long checked,
    long notJudged,
    long changes,
    long lateSteps,
    long loadedMillis,
    long missedSteps,
    long keptUpMillis,
    long withdrawnMillis,
    Refills.@Nullable Place filled,
    long backlogs,
    @Nullable ReadPositions positions) {
  static final long ABANDONED = Long.MAX_VALUE;

  private static final int MAX_STRETCHES = 6;
  private static final Comparator<Stretch> OUTERMOST_FIRST =
      Comparator.comparingLong(Stretch::from)
          .thenComparingLong(one -> -one.to)
          .thenComparingLong(Stretch::gap);

  /**
   * Some sweeps in a row, in epoch milliseconds: the load's start plus the run's time. A single
   * sweep ends after the time that it covers, so its {@code from} is later than its {@code to}.
   *
   * @param from the latest time at which the first sweep can have ended
   * @param to the time up to which the last sweep covers the copy
   * @param gap the longest time from what one sweep covers to the end of the next sweep
   */
  public record Stretch(long from, long to, long gap) {
    /** With one that starts no earlier. One that lies within this has no gap that this lacks. */
    Stretch and(Stretch later) {
      return later.to <= to
          ? this
          : new Stretch(from, later.to, Math.max(later.from - to, Math.max(gap, later.gap)));
    }
  }

  /** A node of a fleet knows few areas, and sends only the copy's name for the others. */
  public AreaReading {
    stretches = Objects.requireNonNullElse(stretches, List.of());
  }

  /** One that tells of no positions. */
  public AreaReading(
      String copy,
      List<Stretch> stretches,
      long closedMillis,
      long askedAt,
      long sweeps,
      long checked,
      long notJudged,
      long changes,
      long lateSteps,
      long loadedMillis,
      long missedSteps,
      long keptUpMillis,
      long withdrawnMillis,
      Refills.@Nullable Place filled,
      long backlogs) {
    this(
        copy,
        stretches,
        closedMillis,
        askedAt,
        sweeps,
        checked,
        notJudged,
        changes,
        lateSteps,
        loadedMillis,
        missedSteps,
        keptUpMillis,
        withdrawnMillis,
        filled,
        backlogs,
        null);
  }

  static AreaReading none(String copy) {
    return unreadFor(copy, 0);
  }

  static AreaReading unreadFor(String copy, long millis) {
    return new AreaReading(copy, List.of(), millis, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0);
  }

  static AreaReading filledAt(String copy, Refills.@Nullable Place place) {
    return new AreaReading(copy, List.of(), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, place, 0);
  }

  static AreaReading readAt(String copy, ReadPositions positions) {
    return new AreaReading(copy, List.of(), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0, positions);
  }

  AreaReading merge(AreaReading other) {
    if (equals(none(copy)) || other.equals(none(copy))) {
      return equals(none(copy)) ? other : this;
    }
    List<Stretch> union = new ArrayList<>();
    Stream.concat(stretches.stream(), other.stretches.stream())
        .sorted(OUTERMOST_FIRST)
        .forEachOrdered(
            next -> {
              union.add(next);
              if (union.size() > 1 && joinsTheOneBefore(union, union.size() - 1)) {
                close(union, union.size() - 1);
              }
            });

    while (union.size() > MAX_STRETCHES) {
      int shortest =
          IntStream.range(1, union.size())
              .boxed()
              .min(Comparator.comparingLong(i -> gapBefore(union, i)))
              .orElseThrow();

      close(union, shortest);
    }
    return new AreaReading(
        copy,
        List.copyOf(union),
        Math.max(closedMillis, other.closedMillis),
        Math.max(askedAt, other.askedAt),
        Math.max(sweeps, other.sweeps),
        Math.max(checked, other.checked),
        Math.max(notJudged, other.notJudged),
        Math.max(changes, other.changes),
        Math.max(lateSteps, other.lateSteps),
        Math.max(loadedMillis, other.loadedMillis),
        Math.max(missedSteps, other.missedSteps),
        Math.max(keptUpMillis, other.keptUpMillis),
        Math.max(withdrawnMillis, other.withdrawnMillis),
        Refills.Place.later(filled, other.filled),
        Math.max(backlogs, other.backlogs),
        ReadPositions.merge(positions, other.positions));
  }

  /** The time under load whose commits were read back in time, as far as is known now. */
  long readBackMillis() {
    return keptUpMillis - withdrawnMillis;
  }

  boolean owesABacklog() {
    return backlogs % 2 == 1;
  }

  /** The longest wait for a sweep, from when reading was due until the last question. */
  long longestUnreadMillis(long dueAt) {
    long longest = closedMillis;
    long last = dueAt;
    for (Stretch stretch : stretches) {
      longest = Math.max(longest, Math.max(stretch.gap, stretch.from - last));
      last = Math.max(last, stretch.to);
    }
    return Math.max(longest, askedAt - last);
  }

  /** Whether a stretch overlaps the one before it, or covers nothing newer. */
  private static boolean joinsTheOneBefore(List<Stretch> stretches, int i) {
    return Math.min(stretches.get(i).from, stretches.get(i).to) <= stretches.get(i - 1).to;
  }

  private static long gapBefore(List<Stretch> stretches, int i) {
    return stretches.get(i).from - stretches.get(i - 1).to;
  }

  private static void close(List<Stretch> stretches, int i) {
    Stretch later = stretches.remove(i);
    stretches.set(i - 1, stretches.get(i - 1).and(later));
  }
}
