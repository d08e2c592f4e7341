package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Words;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The page of a campaign.
 *
 * @param earlier the results of the campaign to compare with; none if there is none
 * @param leftOut the faults that could not be drawn, each with the reason
 * @param keepsPasses whether runs that passed still have their folders
 */
public record CampaignPage(
    String store,
    List<RunResult> results,
    List<RunResult> earlier,
    List<String> leftOut,
    boolean keepsPasses,
    String plan) {
  public String html() {
    return Page.render("campaign.jte", this);
  }

  public Verdict verdict() {
    return !with(Verdict.FAIL).isEmpty()
        ? Verdict.FAIL
        : with(Verdict.INCONCLUSIVE).isEmpty() ? Verdict.PASS : Verdict.INCONCLUSIVE;
  }

  public String headline() {
    return "Of %s runs, %s failed, %s passed and %s had no verdict"
        .formatted(
            Words.count(results.size()),
            Words.count(with(Verdict.FAIL).size()),
            Words.count(with(Verdict.PASS).size()),
            Words.count(with(Verdict.INCONCLUSIVE).size()));
  }

  public List<RunResult> with(Verdict verdict) {
    return results.stream().filter(result -> result.verdict() == verdict).toList();
  }

  /** The failed runs under their distinct failures, the first found first. */
  public Map<String, List<RunResult>> failures() {
    return failures(results);
  }

  /** For each action, the runs in which it was applied. */
  public Map<String, List<RunResult>> byAction() {
    Map<String, List<RunResult>> runs = new TreeMap<>();
    results.forEach(
        result ->
            result
                .faults()
                .keySet()
                .forEach(
                    action -> runs.computeIfAbsent(action, none -> new ArrayList<>()).add(result)));
    return runs;
  }

  /** Sentences on what differs from the earlier campaign. */
  public List<String> changes() {
    List<String> changes = new ArrayList<>();
    Set<String> before = failures(earlier).keySet();
    failures().keySet().stream()
        .filter(one -> !before.contains(one))
        .forEach(one -> changes.add("New: " + one + "."));
    before.stream()
        .filter(one -> !failures().containsKey(one))
        .forEach(one -> changes.add("Not seen again: " + one + "."));
    Map<Long, Verdict> verdicts = new HashMap<>();
    earlier.forEach(result -> verdicts.put(result.seed(), result.verdict()));
    for (RunResult result : results) {
      Verdict was = verdicts.getOrDefault(result.seed(), result.verdict());
      if (was != result.verdict()) {
        changes.add(
            "Seed %d was %s, and is now %s."
                .formatted(result.seed(), Words.name(was), Words.name(result.verdict())));
      }
    }
    return changes;
  }

  private static Map<String, List<RunResult>> failures(List<RunResult> some) {
    return some.stream()
        .filter(result -> result.failure() != null)
        .collect(
            Collectors.groupingBy(
                result -> String.valueOf(result.failure()),
                LinkedHashMap::new,
                Collectors.toList()));
  }
}
