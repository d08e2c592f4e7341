package io.ledgerwatch.cli.hunt;

import static java.util.stream.Collectors.partitioningBy;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.WrittenAs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** The runs of a shrink, and whether each fails as the original did. Thread-safe. */
final class Tries implements Shrink.Trial {
  private final HeldFolder out;
  private final Map<String, IngredientDefinition> known;
  private final Violation original;
  private final List<String> kinds;
  private final Symptom symptom;
  private final AtomicInteger runs = new AtomicInteger();

  private final List<String> others = new CopyOnWriteArrayList<>();

  /** One run of each plan that has failed alike, and in no other way. */
  private final Map<Plan, RunProcess> examples = new ConcurrentHashMap<>();

  Tries(Plan whole, Report report, HeldFolder out) {
    this.out = out;
    known = whole.store().ingredients().known(whole.store().kind());
    original = report.violations().get(0);
    kinds = report.violations().stream().map(Violation::kind).toList();
    symptom = symptom(report, original);
  }

  Symptom symptom() {
    return symptom;
  }

  @Override
  public boolean failsAlike(Plan plan) throws IOException, InterruptedException {
    RunProcess run = new RunProcess(out, "try-" + runs.incrementAndGet(), plan);
    if (run.execute() == ExitStatus.BAD_USAGE) {
      throw new UsageException(
          "a run was refused, which shows nothing. %s says: %.500s"
              .formatted(run.log(), run.printed().strip()));
    }
    return judge(run);
  }

  /** Whether a try that has ended failed alike. One that has another finding keeps its folder. */
  boolean judge(RunProcess run) throws IOException {
    Optional<Report> report = run.settle().report();
    Map<Boolean, List<Violation>> alike =
        report.stream()
            .flatMap(one -> one.violations().stream())
            .collect(partitioningBy(one -> isAlike(run.plan(), report.orElseThrow(), one)));
    List<Violation> unlike = alike.getOrDefault(false, List.of());
    boolean fails = !alike.getOrDefault(true, List.of()).isEmpty();
    // The original's own further findings are no news.
    if (!unlike.isEmpty()
        && !(fails && unlike.stream().map(Violation::kind).allMatch(kinds::contains))) {
      others.add(
          "ANOTHER VIOLATION: %s found %s, and is kept in %s"
              .formatted(run.name(), unlike.get(0).kind(), run.folder()));
    } else if (fails) {
      RunProcess spent = examples.put(run.plan(), run);
      if (spent != null) {
        spent.delete();
      }
    } else {
      run.deleteIfClear();
    }
    return fails;
  }

  /** A sentence for each try that found a violation unlike the original's. */
  List<String> others() {
    return List.copyOf(others);
  }

  /** Gives a run of this plan that has failed, and removes those of other plans. */
  Optional<RunProcess> keepOnly(Plan plan) throws IOException {
    for (RunProcess run : examples.values()) {
      if (!run.plan().equals(plan)) {
        run.delete();
      }
    }
    return Optional.ofNullable(examples.get(plan));
  }

  /**
   * One lost transfer and a thousand are the same failure, though their kinds differ. The broken
   * rules of two further tables are not, and neither are the wrong legs of two spellings.
   */
  private boolean isAlike(Plan plan, Report report, Violation one) {
    Symptom its = symptom(report, one);
    boolean spelled =
        plan.store().ingredients().use().stream().anyMatch(each -> each.kind() == Kind.SPELLING);
    if (symptom.spelling().isPresent() && spelled) {
      return its.spelling().equals(symptom.spelling());
    }
    return (one.kind().equals(original.kind()) && its.tables().equals(symptom.tables()))
        || (one.lost() != null && original.lost() != null);
  }

  private Symptom symptom(Report report, Violation one) {
    return Symptom.of(known, one.id(), WrittenAs.of(report, one).map(WrittenAs::spelling));
  }
}
