package io.ledgerwatch.cli.hunt;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Estimates for each ingredient the chance that it fails a run, from verdicts alone. A failure's
 * blame is shared in proportion to those chances, which are then estimated again. So a passing run
 * clears its ingredients, and one ingredient that explains several failures clears the others.
 */
final class Suspects {
  /** The faults, and what every run has. No ingredient has this name. */
  private static final String ANYTHING_ELSE = "";

  private static final double FIRST_GUESS = 0.05;
  private static final int ROUNDS = 20;

  private Suspects() {}

  /**
   * An ingredient that was in no failed run is left out of the answer.
   *
   * @param passed the ingredients of each run that has passed
   * @param failed for each run that has failed, those that can have caused it
   */
  static Map<String, Double> risks(
      List<? extends Collection<String>> passed, List<? extends Collection<String>> failed) {
    Map<String, Integer> runs = new HashMap<>();
    failed.forEach(names -> names.forEach(name -> runs.merge(name, 1, Integer::sum)));
    passed.forEach(names -> names.forEach(name -> runs.computeIfPresent(name, (a, n) -> n + 1)));
    runs.put(ANYTHING_ELSE, passed.size() + failed.size());

    Map<String, Double> risks =
        runs.keySet().stream().collect(Collectors.toMap(name -> name, name -> FIRST_GUESS));
    for (int round = 0; round < ROUNDS; round++) {
      Map<String, Double> blame = new HashMap<>();
      for (Collection<String> names : failed) {
        double passes = 1 - risks.getOrDefault(ANYTHING_ELSE, 0.0);
        for (String name : names) {
          passes *= 1 - risks.getOrDefault(name, 0.0);
        }
        double fails = 1 - passes;
        blame.merge(ANYTHING_ELSE, risks.getOrDefault(ANYTHING_ELSE, 0.0) / fails, Double::sum);
        names.forEach(
            name -> blame.merge(name, risks.getOrDefault(name, 0.0) / fails, Double::sum));
      }
      // One run more than there were, so that a single failure convicts nobody.
      runs.forEach((name, count) -> risks.put(name, blame.getOrDefault(name, 0.0) / (count + 1)));
    }
    risks.remove(ANYTHING_ELSE);
    return risks;
  }
}
