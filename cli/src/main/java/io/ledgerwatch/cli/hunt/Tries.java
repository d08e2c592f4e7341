package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.WrittenAs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The runs of a shrink, and whether each fails as the original did. Thread-safe. */
final class Tries implements Shrink.Trial {
  private final Path out;
  private final Map<String, IngredientDefinition> known;
  private final Violation original;
  private final Symptom symptom;
  private final AtomicInteger runs = new AtomicInteger();

  /** One run of each plan that has failed. The folders of all others are removed. */
  private final Map<Plan, RunProcess> examples = new ConcurrentHashMap<>();

  Tries(Plan whole, Report report, Path out) {
    this.out = out;
    known = whole.store().ingredients().known(whole.store().kind());
    original = report.violations().get(0);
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
              .formatted(run.log(), Files.readString(run.log()).strip()));
    }
    boolean fails =
        run.report()
            .filter(
                report -> report.violations().stream().anyMatch(one -> isAlike(plan, report, one)))
            .isPresent();
    RunProcess spent = fails ? examples.put(plan, run) : run;
    if (spent != null) {
      spent.delete();
    }
    return fails;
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
