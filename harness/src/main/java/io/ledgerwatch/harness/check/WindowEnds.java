package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ends of the unverified windows, on disk. A leader that did not know them would audit all that
 * time as one window, and miss what went wrong and healed in it. Load pauses when the audit lags,
 * which bounds their number.
 *
 * @param verified no end up to this heartbeat is needed any more
 * @param ends in order, and with no ages
 */
public record WindowEnds(long verified, List<WindowEnd> ends) implements Part<WindowEnds> {
  public static final WindowEnds NONE = new WindowEnds(0, List.of());

  private static final int PER_SLICE = 16;
  private static final Comparator<WindowEnd> ORDER =
      Comparator.comparingLong(WindowEnds::ordinal)
          .thenComparingLong(end -> end.heartbeat().nonce())
          .thenComparing(WindowEnd::snapshot);

  /** Those that a leader has handed on, and the others, each as old as the next of those. */
  public List<WindowEnd> among(List<WindowEnd> handedOn) {
    NavigableMap<Long, WindowEnd> all = new TreeMap<>();
    handedOn.forEach(end -> all.put(ordinal(end), end));
    for (WindowEnd end : ends) {
      Map.Entry<Long, WindowEnd> next = all.higherEntry(ordinal(end));
      all.putIfAbsent(ordinal(end), end.olderBy(next == null ? 0 : next.getValue().ageMillis()));
    }
    return List.copyOf(all.values());
  }

  @Override
  public WindowEnds merge(WindowEnds other) {
    long through = Math.max(verified, other.verified);
    return new WindowEnds(
        through,
        Stream.concat(ends.stream(), other.ends.stream())
            .filter(end -> ordinal(end) > through)
            .distinct()
            .sorted(ORDER)
            .toList());
  }

  @Override
  public List<WindowEnds> slices() {
    Map<Long, List<WindowEnd>> runs =
        ends.stream()
            .collect(
                Collectors.groupingBy(
                    end -> ordinal(end) / PER_SLICE, TreeMap::new, Collectors.toList()));
    return Stream.concat(
            Stream.of(new WindowEnds(verified, List.of())),
            runs.values().stream().map(run -> new WindowEnds(0, run)))
        .toList();
  }

  private static long ordinal(WindowEnd end) {
    return end.heartbeat().ordinal();
  }
}
