package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Rows;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Makes lists of changes that no store gave. */
public final class Differences {
  private Differences() {}

  /** The same changes by position. Those of one position keep their order. */
  public static Changes inOrder(Changes all) {
    Changes sorted = new Changes(all.size());
    IntStream.range(0, all.size())
        .boxed()
        .sorted(Comparator.comparingLong(all.versions()::get))
        .forEach(i -> sorted.add(all, i));
    return sorted;
  }

  /**
   * The rows that differ, as changes at the position of the second read.
   *
   * @param scans whether the reads are scans, which leave out missing rows, or have the same keys
   */
  public static Changes between(Rows was, Rows is, boolean scans) {
    Changes changes = new Changes(16);
    int i = 0;
    int j = 0;
    while (i < was.size() || j < is.size()) {
      long left = i < was.size() ? was.keys().get(i) : Long.MAX_VALUE;
      long right = j < is.size() ? is.keys().get(j) : Long.MAX_VALUE;
      if (scans && left < right) {
        changes.add(is.version(), left, was.values().get(i++), null);
      } else if (scans && right < left) {
        changes.add(is.version(), right, null, is.values().get(j++));
      } else if (!was.values().same(i++, is.values(), j++)) {
        changes.add(is.version(), left, was.values().get(i - 1), is.values().get(j - 1));
      }
    }
    return changes;
  }
}
