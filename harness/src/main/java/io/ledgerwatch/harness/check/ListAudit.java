package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.Suspicions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Holds the history that the audit has found sound against what readers were first given of it. */
final class ListAudit {
  private ListAudit() {}

  /** A suspicion for each copy whose past has changed, in the unverified windows through one. */
  static List<Suspicions> changedPasts(Windows windows, Window end, FirstLists first) {
    Map<String, Suspicions> found = new TreeMap<>();
    Map<String, Long> starts = new HashMap<>(windows.verified().positions);
    for (Window window : windows.unverified()) {
      for (String copy : window.ordinal() <= end.ordinal() ? window.readOn() : Set.<String>of()) {
        long through = window.own(copy);
        Long after = starts.put(copy, through);
        TalliedRead read = window.history(copy);
        if (after != null
            && !read.isGap()
            && first.contradict(copy, after, through, window.heartbeat, read.total())) {
          found.putIfAbsent(copy, suspicion(copy, after, through));
        }
      }
    }
    return List.copyOf(found.values());
  }

  private static Suspicions suspicion(String copy, long after, long through) {
    return Suspicions.lasting(
        "the past of " + copy,
        "%s first listed other changes between its positions %d and %d than it did later, with no restart or failover in between. The later ones are right."
            .formatted(copy, after, through));
  }
}
