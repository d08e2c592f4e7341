package io.ledgerwatch.kafka;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Stands for all commits that are too old to be remembered one by one.
 *
 * @param last all that are neither higher nor later than this are among them. A PostgreSQL server
 *     that takes over may use an LSN again, but at a later time
 * @param ranges the first and last numbers of further GTIDs, by origin. A group's primaries each
 *     have a block of numbers, so a low one may be new
 */
record OldCommits(SourceCommit last, Map<String, NavigableMap<Long, Long>> ranges) {
  private static final int MAX_RANGES = 32;

  static OldCommits before(SourceCommit mark) {
    return new OldCommits(
        new SourceCommit("", mark.origin(), mark.order() - 1, mark.millis() - 1), Map.of());
  }

  boolean covers(SourceCommit commit) {
    Map.Entry<Long, Long> range = rangesOf(commit).floorEntry(commit.order());
    return (range != null && commit.order() <= range.getValue())
        || (commit.origin().equals(last.origin())
            && commit.order() <= last.order()
            && commit.millis() <= last.millis());
  }

  OldCommits with(SourceCommit commit) {
    long number = commit.order();
    if (!commit.hasGtid()) {
      return new OldCommits(
          new SourceCommit(
              "", "", Math.max(last.order(), number), Math.max(last.millis(), commit.millis())),
          ranges);
    }
    if (covers(commit)) {
      return this;
    }
    NavigableMap<Long, Long> own = new TreeMap<>(rangesOf(commit));
    own.put(number, number);
    // Commits that Debezium leaves out make small gaps, and blocks make large ones.
    while (own.size() > 1) {
      ToLongFunction<Long> gapBefore = first -> first - own.lowerEntry(first).getValue() - 1;
      long nearest =
          Collections.min(
              own.tailMap(own.firstKey(), false).keySet(), Comparator.comparingLong(gapBefore));
      if (own.size() <= MAX_RANGES && gapBefore.applyAsLong(nearest) > 0) {
        break;
      }
      own.put(own.lowerKey(nearest), own.remove(nearest));
    }
    Map<String, NavigableMap<Long, Long>> more = new HashMap<>(ranges);
    more.put(commit.origin(), own);
    return new OldCommits(last, more);
  }

  private NavigableMap<Long, Long> rangesOf(SourceCommit commit) {
    return ranges.getOrDefault(commit.origin(), Collections.emptyNavigableMap());
  }
}
