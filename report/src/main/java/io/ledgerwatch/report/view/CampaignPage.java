package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The page of a campaign.
 *
 * @param leftOut the faults and ingredients that could not be drawn, each with the reason
 * @param ingredients those that a run could have
 * @param mayCause whether an ingredient can bear on a run's failure
 * @param lacks why it cannot pass, whatever its runs say
 * @param kept the runs that still have their folders
 * @param reports by a run's name, those of the first run with each failure, where they are kept
 * @param progress null unless the campaign is under way
 */
public record CampaignPage(
    String store,
    List<RunResult> results,
    CampaignChanges since,
    List<String> leftOut,
    List<String> ingredients,
    BiPredicate<String, RunResult> mayCause,
    List<String> lacks,
    Set<String> kept,
    Map<String, Report> reports,
    String plan,
    @Nullable CampaignProgress progress) {

  /** That of a campaign of which only the results are known. */
  public static CampaignPage of(
      List<RunResult> results, List<String> ingredients, List<String> lacks) {
    return new CampaignPage(
        "",
        results,
        CampaignChanges.NONE,
        List.of(),
        ingredients,
        (name, run) -> true,
        lacks,
        Set.of(),
        Map.of(),
        "",
        null);
  }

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
              .filter(name -> mayCause.test(name, left.get(0)))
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
    return since.sentences(results);
  }

  /** What the store lost in all runs together, if it lost anything. */
  public Optional<String> losses() {
    List<Finding.Lost> all =
        results.stream().flatMap(run -> Stream.ofNullable(run.lost())).toList();
    long transfers = all.stream().mapToLong(Finding.Lost::transfers).sum();
    return Optional.of(
            "In %s of the runs, the store lost %s%s %s that it had acknowledged."
                .formatted(
                    Words.count(all.size()),
                    all.stream().allMatch(Finding.Lost::exact) ? "" : "at least ",
                    Words.count(transfers),
                    transfers == 1 ? "payment" : "payments"))
        .filter(any -> !all.isEmpty());
  }

  /** A run's first violation in plain words, if its report is at hand. */
  public Optional<Telling> telling(RunResult run) {
    return Optional.ofNullable(reports.get(run.name()))
        .filter(report -> !report.violations().isEmpty())
        .map(report -> new Telling(report, report.violations().get(0)));
  }

  /** The campaign in lines of plain text, as of {@code now}. */
  public List<String> status(Instant now) {
    List<String> lines = new ArrayList<>();
    if (progress == null) {
      lines.add(verdict().name() + ": " + headline());
      lacks.forEach(lack -> lines.add("  " + lack));
    } else {
      lines.addAll(progress.status(now));
    }
    List<String> undecided = with(Verdict.INCONCLUSIVE).stream().map(RunResult::name).toList();
    if (!undecided.isEmpty()) {
      lines.add(Summary.row("no verdict", Words.names(undecided)));
    }
    losses().ifPresent(text -> lines.add(Summary.row("lost", text)));
    failures()
        .forEach(
            (failure, runs) ->
                lines.add(
                    Summary.row(
                        "failed",
                        failure
                            + ": "
                            + Words.names(runs.stream().map(RunResult::name).toList()))));
    return lines;
  }

  public static Map<String, List<RunResult>> failures(List<RunResult> some) {
    return some.stream()
        .filter(result -> result.failure() != null)
        .collect(
            Collectors.groupingBy(
                result -> String.valueOf(result.failure()),
                LinkedHashMap::new,
                Collectors.toList()));
  }
}
