package io.ledgerwatch.cli.hunt;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The ingredients of a campaign's latest seeds, and how those seeds have ended. */
final class Tried {
  /** It bounds the work for each draw, and lets a long campaign try an old suspect again. */
  private static final int SEEDS = 300;

  private static final double NAMED = 0.5;

  /** The suspects are empty unless it has failed. */
  private record Seed(
      Collection<String> names, boolean passed, List<String> suspects, Optional<String> named) {}

  private final Map<Long, Seed> seeds = new LinkedHashMap<>();

  /** A seed that is under way, or has no verdict. Its pairs count, so that the next has others. */
  void began(long seed, Collection<String> names) {
    put(seed, new Seed(names, false, List.of(), Optional.empty()));
  }

  void passed(long seed, Collection<String> names) {
    put(seed, new Seed(names, true, List.of(), Optional.empty()));
  }

  /**
   * A failure ends its run early, so only the ingredients that can have caused it were tried.
   *
   * @param named the suspect that the finding itself names
   */
  void failed(long seed, Collection<String> tried, List<String> suspects, Optional<String> named) {
    put(seed, new Seed(tried, false, suspects, named));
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

  /** One finding that names an ingredient is enough, where verdicts alone take several. */
  Map<String, Double> risks() {
    Map<String, Double> risks =
        new HashMap<>(
            Suspects.risks(
                seeds.values().stream().filter(Seed::passed).map(Seed::names).toList(),
                seeds.values().stream()
                    .map(Seed::suspects)
                    .filter(some -> !some.isEmpty())
                    .toList()));
    seeds.values().stream()
        .flatMap(seed -> seed.named.stream())
        .forEach(name -> risks.merge(name, NAMED, Math::max));
    return risks;
  }

  private void put(long number, Seed seed) {
    seeds.put(number, seed);
    if (seeds.size() > SEEDS) {
      seeds.remove(seeds.keySet().iterator().next());
    }
  }
}
