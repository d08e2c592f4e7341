package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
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
 * @param leftOut the faults and ingredients that could not be drawn, each with the reason
 * @param ingredients those that a run could have
 * @param lacks why it cannot pass, whatever its runs say
 * @param kept the runs that still have their folders
 */
public record CampaignPage(
    String store,
    List<RunResult> results,
    List<RunResult> earlier,
    List<String> leftOut,
    List<String> ingredients,
    List<String> lacks,
    Set<String> kept,
    String plan) {
  public String html() {
    return Page.render("campaign.jte", this);
  }

  public Verdict verdict() {
    return !with(Verdict.FAIL).isEmpty()
        ? Verdict.FAIL
        : with(Verdict.INCONCLUSIVE).isEmpty() && lacks.isEmpty()
            ? Verdict.PASS
            : Verdict.INCONCLUSIVE;
  }

  /** 1 outranks 3, and 3 outranks 4. */
  public int exitStatus() {
    return Report.exitStatus(verdict(), missing() > 0);
  }

  /** A test for each run, one for each objective that it missed, and one for what is lacking. */
  public String junit(Instant at) {
    List<Junit.Case> cases = new ArrayList<>();
    for (RunResult run : results) {
      cases.add(test(run.name(), run.verdict(), Words.name(run.verdict()), run.text()));
      for (String missed : run.missedObjectives()) {
        cases.add(
            test(
                run.name() + ", objective " + missed.split(":", 2)[0],
                Verdict.FAIL,
                "objective",
                missed));
      }
    }
    if (!lacks.isEmpty()) {
      cases.add(
          test(
              "the campaign is whole",
              Verdict.INCONCLUSIVE,
              "inconclusive",
              String.join(" ", lacks)));
    }
    return Junit.suite(at, cases);
  }

  private static Junit.Case test(String name, Verdict verdict, String type, String text) {
    return new Junit.Case(name, 0, verdict, type, text, text, text);
  }

  private long missing() {
    return results.stream().filter(run -> !run.missedObjectives().isEmpty()).count();
  }

  public String headline() {
    return "Of %s runs, %s failed, %s passed and %s had no verdict"
            .formatted(
                Words.count(results.size()),
                Words.count(with(Verdict.FAIL).size()),
                Words.count(with(Verdict.PASS).size()),
                Words.count(with(Verdict.INCONCLUSIVE).size()))
        + (missing() == 0 ? "" : "; %s missed an objective".formatted(Words.count(missing())));
  }

  public List<RunResult> with(Verdict verdict) {
    return results.stream().filter(result -> result.verdict() == verdict).toList();
  }

  /** The failed runs under their distinct failures, the first found first. */
  public Map<String, List<RunResult>> failures() {
    return failures(results);
  }

  /** The runs in which an ingredient has worked. */
  public List<RunResult> having(String ingredient) {
    return results.stream().filter(run -> run.ran(ingredient)).toList();
  }

  /** The ingredients that were never drawn, or never worked. */
  public List<String> untested() {
    return ingredients.stream().filter(name -> having(name).isEmpty()).toList();
  }

  /**
   * Runs that failed alike, each under the ingredient that goes best with their failure: it is in
   * many of them, and in few other runs. One run points at no ingredient, so those that share none
   * come under the empty name.
   */
  public Map<String, List<RunResult>> byIngredient(List<RunResult> failed) {
    Map<String, List<RunResult>> groups = new LinkedHashMap<>();
    List<RunResult> left = new ArrayList<>(failed);
    while (!left.isEmpty()) {
      String best =
          ingredients.stream()
              .filter(name -> left.stream().filter(run -> run.ran(name)).count() > 1)
              .max(
                  Comparator.comparingDouble(
                      name ->
                          Math.pow((double) left.stream().filter(run -> run.ran(name)).count(), 2)
                              / having(name).size()))
              .orElse("");
      List<RunResult> group = left.stream().filter(run -> best.isEmpty() || run.ran(best)).toList();
      groups.put(best, group);
      left.removeAll(group);
    }
    return groups;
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
