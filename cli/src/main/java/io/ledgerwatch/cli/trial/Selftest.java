package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the selftest, each a variation of one plan whose own bugs are left out.
 *
 * @param copy the copy to strike, for the bugs that can strike it; null for each bug's default
 * @param count how many times each bug strikes
 */
record Selftest(PlanFile file, @Nullable String copy, int count) {
  static final String CLEAN = "clean";
  private static final String FAILOVER = "failover";
  private static final Duration LATEST_STRIKE = Duration.ofSeconds(20);

  /** The clean run, the sixteen bugs and the five controls. */
  static List<String> rows() {
    return Stream.of(
            List.of(CLEAN), labels(Bug.Kind.BUG), List.of(FAILOVER), labels(Bug.Kind.CONTROL))
        .flatMap(List::stream)
        .filter(row -> !row.equals(Bug.UNTOLD_ROLLBACK.label()))
        .toList();
  }

  /** Whether a row came out as it must. Only lost history may, and must, be inconclusive. */
  static boolean holds(Score score) {
    boolean losesHistory = score.name().equals(Bug.HISTORY_COLLECTED.label());
    return score.judgement() == (losesHistory ? Judgement.INCONCLUSIVE : Judgement.RIGHT);
  }

  Trial trial(String row) {
    PlanFile clean = file.set("bugs=[]");
    Plan plan = clean.plan();
    if (!plan.store().reference() || plan.fleet() != null) {
      throw new UsageException("selftest needs the reference store, on this machine");
    }
    return new Trial(
        row,
        switch (row) {
          case CLEAN -> plan;
          case FAILOVER -> failover(clean, plan);
          default -> planted(clean, plan, bug(row));
        });
  }

  private Plan planted(PlanFile clean, Plan plan, Bug bug) {
    long atMillis = Math.min(plan.duration().toMillis() / 3, LATEST_STRIKE.toMillis());
    PlanFile planted =
        clean
            .set("bugs.0.name=" + bug.label())
            .set("bugs.0.at=" + atMillis + "ms")
            .set("bugs.0.count=" + (bug.kind() == Bug.Kind.CONTROL ? 1 : count));
    return (copy != null && bug.copies().contains(copy)
            ? planted.set("bugs.0.copy=" + copy)
            : planted)
        .plan();
  }

  /**
   * Kills each commit node in turn, so one of them was the leader. The run is at least 30 s long,
   * so that each is back before the next goes, and three elections leave enough load for a pass.
   */
  private static Plan failover(PlanFile clean, Plan plan) {
    PlanFile file = clean.set("duration=" + Math.max(30, plan.duration().toSeconds()) + "s");
    List<String> nodes = RefStoreLayout.COMMIT_NODES;
    for (int i = 0; i < nodes.size(); i++) {
      String fault = "faults." + (plan.faults().size() + i);
      file =
          file.set(fault + ".at=" + (2 + 10 * i) + "s")
              .set(fault + ".action=kill")
              .set(fault + ".target=" + nodes.get(i))
              .set(fault + ".for=2s");
    }
    return file.plan();
  }

  private static Bug bug(String name) {
    List<String> valid = new ArrayList<>(rows());
    valid.addAll(labels(Bug.Kind.BAD_ROW));
    return Bug.named(name)
        .orElseThrow(
            () ->
                new UsageException(
                    "--bug " + name + ": no such bug; " + Spelling.hint(name, valid)));
  }

  private static List<String> labels(Bug.Kind kind) {
    return Bug.ofKind(kind).stream().map(Bug::label).toList();
  }
}
