package io.ledgerwatch.harness.facts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How many milliseconds the opening took to read all accounts of each copy. */
public record OpeningScans(Map<String, Long> millis) implements Part<OpeningScans> {
  public static final OpeningScans NONE = new OpeningScans(Map.of());

  /** With the last slice and the search, a longer reading cannot be judged within 30 s. */
  private static final long LONGEST_MILLIS = 25_000;

  @Override
  public OpeningScans merge(OpeningScans other) {
    Map<String, Long> both = new TreeMap<>(millis);
    other.millis.forEach((copy, its) -> both.merge(copy, its, Math::max));
    return new OpeningScans(both);
  }

  List<String> warnings() {
    return millis.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(slowest -> slowest.getValue() > LONGEST_MILLIS)
        .map(
            slowest ->
                "Reading all accounts of %s took %d s before the load. Damage to a stored row there can therefore take over 30 s to be reported. A smaller bank is read sooner."
                    .formatted(slowest.getKey(), slowest.getValue() / 1000))
        .stream()
        .toList();
  }
}
