package io.ledgerwatch.cli.hunt;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The ingredients of a campaign's latest seeds, and how those seeds have ended. */
final class Tried {
  /** It bounds the work for each draw, and lets a long campaign try an old suspect again. */
  private static final int SEEDS = 300;

  /** The suspects are empty unless it has failed. */
  private record Seed(Collection<String> names, boolean passed, List<String> suspects) {}

  private final Map<Long, Seed> seeds = new LinkedHashMap<>();

  /** A seed that is under way, or has no verdict. Its pairs count, so that the next has others. */
  void began(long seed, Collection<String> names) {
    put(seed, new Seed(names, false, List.of()));
  }

  void passed(long seed, Collection<String> names) {
    put(seed, new Seed(names, true, List.of()));
  }

  /** A failure ends its run early, so only the ingredients that can have caused it were tried. */
  void failed(long seed, Collection<String> tried, List<String> suspects) {
    put(seed, new Seed(tried, false, suspects));
  }

  /** For each ingredient, a bit for each seed that had it. */
  Map<String, BitSet> seedsWithEach() {
    Map<String, BitSet> with = new HashMap<>();
    int index = 0;
    for (Seed seed : seeds.values()) {
      for (String name : seed.names) {
        with.computeIfAbsent(name, none -> new BitSet()).set(index);
      }
      index++;
    }
    return with;
  }

  Map<String, Double> risks() {
    return Suspects.risks(
        seeds.values().stream().filter(Seed::passed).map(Seed::names).toList(),
        seeds.values().stream().map(Seed::suspects).filter(some -> !some.isEmpty()).toList());
  }

  private void put(long number, Seed seed) {
    seeds.put(number, seed);
    if (seeds.size() > SEEDS) {
      seeds.remove(seeds.keySet().iterator().next());
    }
  }
}
