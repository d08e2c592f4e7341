package io.ledgerwatch.audit.capture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Some of the slices into which one copy's versions of a window are cut.
 *
 * @param ends the last version of each slice but the last, in order. A slice may be empty
 * @param chosen a bit for each slice
 */
public record Versions(List<Long> ends, long chosen) {
  public static final int SLICES = Long.SIZE;
  public static final Versions ALL = new Versions(List.of(), -1);

  /** Cuts the versions above one and up to another into equal slices, and chooses none. */
  public static Versions cut(long after, long through) {
    return ALL.cutAgain(ALL.evenEnds(after, through, SLICES - 1));
  }

  /** A version that the store should not have listed counts with the nearest slice. */
  public int slice(long version) {
    if (ends.isEmpty()) {
      return 0;
    }
    int at = Collections.binarySearch(ends, version);
    return at >= 0 ? ends.indexOf(version) : -at - 1;
  }

  public boolean has(long version) {
    return isChosen(slice(version));
  }

  public boolean isChosen(int slice) {
    return (chosen >>> slice & 1) != 0;
  }

  /** The version above which a slice begins. */
  public long after(int slice) {
    return slice == 0 ? Long.MIN_VALUE : through(slice - 1);
  }

  public long through(int slice) {
    return slice < ends.size() ? ends.get(slice) : Long.MAX_VALUE;
  }

  /** The ends that lie between a slice that is chosen and one that is not. */
  public List<Long> borders() {
    return IntStream.range(0, ends.size())
        .filter(slice -> isChosen(slice) != isChosen(slice + 1))
        .mapToObj(ends::get)
        .toList();
  }

  /** Joins the neighbours that are not chosen, cuts at some further ends, and chooses none. */
  public Versions cutAgain(List<Long> further) {
    return new Versions(Stream.concat(borders().stream(), further.stream()).sorted().toList(), 0);
  }

  /** Up to so many versions that cut the chosen ones of a window into equal parts. */
  public List<Long> evenEnds(long after, long through, int most) {
    long[] widths = new long[ends.size() + 1];
    Arrays.setAll(
        widths, i -> isChosen(i) ? Math.min(through, through(i)) - Math.max(after, after(i)) : 0);
    long step =
        1 + Math.max(0, LongStream.of(widths).map(it -> Math.max(0, it)).sum() - 1) / (most + 1);
    List<Long> even = new ArrayList<>();
    long next = step;
    for (int slice = 0; slice < widths.length; slice++) {
      for (; next <= widths[slice] && even.size() < most; next += step) {
        even.add(Math.max(after, after(slice)) + next);
      }
      next -= Math.max(0, widths[slice]);
    }
    even.removeAll(borders());
    return even;
  }
}
