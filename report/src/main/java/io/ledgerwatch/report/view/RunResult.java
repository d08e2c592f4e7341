package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Recovery;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.RunFigures;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.WrittenAs;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of a campaign's {@code results.jsonl}.
 *
 * @param failure the first violation's kind, and its spelling or on how many copies; null unless it
 *     failed
 * @param text what happened, in a sentence
 * @param faults how often each action was applied
 * @param ingredients how often each of the run's has worked
 * @param settings the values that the members gave for each setting that bears on safety
 * @param lost null unless the store lost acknowledged transfers
 * @param elections the changes of the store's leader that no failover ordered
 * @param atMillis when it ended, from the start of the campaign; 0 if that is not known
 */
public record RunResult(
    String name,
    Verdict verdict,
    long seed,
    @Nullable String failure,
    String text,
    List<String> missedObjectives,
    Map<String, Long> faults,
    Map<String, Long> ingredients,
    Map<String, List<String>> settings,
    Finding.@Nullable Lost lost,
    long elections,
    long verified,
    long atMillis,
    RunFigures figures) {
  private static final String WRITTEN_AS = ", written as ";

  /** The worst comes last. */
  public static final Comparator<RunResult> BY_GRAVITY =
      Comparator.comparingInt(
          run -> List.of(0, Report.OBJECTIVE_MISSED, 3, 1).indexOf(run.exitStatus()));

  /**
   * Unless it {@code mayElect}, the store's "leader" is only the first member that takes writes.
   */
  public static RunResult of(
      String name, long seed, Report report, boolean mayElect, long atMillis) {
    Optional<Violation> first = report.violations().stream().findFirst();
    return new RunResult(
        name,
        report.verdict(),
        seed,
        first.map(violation -> failure(report, violation)).orElse(null),
        first.map(Violation::summary).orElse(Summary.headline(report)),
        report.ended() ? report.missedObjectives() : List.of(),
        actions(report),
        report.coverage().ingredients().stream()
            .collect(
                Collectors.toMap(
                    Coverage.IngredientUse::name,
                    Coverage.IngredientUse::worked,
                    Long::sum,
                    TreeMap::new)),
        settings(report),
        report.lost().orElse(null),
        mayElect
            ? report.story().leadersBySet().stream()
                .mapToLong(leads -> Elections.in(leads, report.faults()))
                .sum()
            : 0,
        report.transfers().verified(),
        atMillis,
        RunFigures.of(report));
  }

  /** One with no figures, as of a run that left no report. */
  public static RunResult bare(
      String name,
      Verdict verdict,
      long seed,
      @Nullable String failure,
      String text,
      long atMillis) {
    return new RunResult(
        name,
        verdict,
        seed,
        failure,
        text,
        List.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        null,
        0,
        0,
        atMillis,
        RunFigures.NONE);
  }

  /** Whether this ingredient has worked in it. */
  public boolean ran(String ingredient) {
    return ingredients.getOrDefault(ingredient, 0L) > 0;
  }

  /** The spelling of the transfer that its failure names. */
  public Optional<String> spelling() {
    return Optional.ofNullable(failure)
        .filter(text -> text.contains(WRITTEN_AS))
        .map(text -> text.substring(text.indexOf(WRITTEN_AS) + WRITTEN_AS.length()));
  }

  public int exitStatus() {
    return Report.exitStatus(verdict, !missedObjectives.isEmpty());
  }

  private static Map<String, List<String>> settings(Report report) {
    return report.coverage().members().stream()
        .flatMap(member -> member.settings().entrySet().stream())
        .distinct()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }

  /** The kinds count every fault, also those that the report does not list. */
  private static Map<String, Long> actions(Report report) {
    return report.recovery().kinds().stream()
        .collect(
            Collectors.groupingBy(
                kind -> kind.kind().split(" ", 2)[0],
                TreeMap::new,
                Collectors.summingLong(Recovery.OfKind::faults)));
  }

  /** Statements have rules of their own, and which copy is asked first is chance. */
  private static String failure(Report report, Violation violation) {
    if (violation.kind().equals(Kind.WRONG_STATEMENT.label())) {
      return violation.id();
    }
    Optional<WrittenAs> written = WrittenAs.of(report, violation);
    if (written.isPresent()) {
      return violation.kind() + WRITTEN_AS + written.get().spelling();
    }
    return violation.kind()
        + switch (violation.copies().size()) {
          case 0 -> "";
          case 1 -> " on one copy";
          default -> " on several copies";
        };
  }
}
