package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.hosted.Switch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private static final Duration LATEST_STRIKE = Duration.ofSeconds(60);

  /** The clean run, every bug that is one in the plan's mode, and the controls. */
  List<String> rows() {
    List<String> rows = new ArrayList<>(List.of(CLEAN));
    Subject.bugs().stream()
        .filter(bug -> Subject.takes(file, bug))
        .forEach(bug -> rows.add(bug.label()));
    rows.add(FAILOVER);
    Subject.controls().forEach(control -> rows.add(control.label()));
    return rows;
  }

  /** Whether a row came out as it must. Only collected history may, and must, be inconclusive. */
  static boolean holds(Score score) {
    boolean collects =
        Subject.ADAPTER
            .switchNamed(score.name())
            .filter(row -> row.harm() == Switch.Harm.COLLECTED_HISTORY)
            .isPresent();
    return score.judgement() == (collects ? Grade.INCONCLUSIVE : Grade.RIGHT);
  }

  Trial trial(String row) {
    PlanFile clean = file.set("bugs=[]");
    Plan plan = clean.plan();
    if (!plan.store().kind().equals(Subject.ADAPTER.name()) || plan.fleet() != null) {
      throw new UsageException(
          "selftest needs the " + Subject.ADAPTER.name() + " store, on this machine");
    }
    return new Trial(
        row,
        switch (row) {
          case CLEAN -> plan;
          case FAILOVER -> failover(clean, plan);
          default -> planted(clean, plan, bug(row));
        });
  }

  private Plan planted(PlanFile clean, Plan plan, Switch bug) {
    long atMillis = Math.min(plan.duration().toMillis() / 3, LATEST_STRIKE.toMillis());
    PlanFile planted =
        Subject.with(clean, bug, atMillis)
            .set("bugs.0.count=" + (bug.control() || !bug.repeats() ? 1 : count));
    return (copy != null && bug.copies().contains(copy)
            ? planted.set("bugs.0.copy=" + copy)
            : planted)
        .plan();
  }

  /**
   * Kills each node of every commit group in turn, so one of them was the leader. The run is at
   * least 30 s long, so that each is back before the next goes, and three elections leave enough
   * load for a pass.
   */
  private static Plan failover(PlanFile clean, Plan plan) {
    PlanFile file = clean.set("duration=" + Math.max(30, plan.duration().toSeconds()) + "s");
    List<String> nodes = Topology.of(plan).names(Node.Role.COMMIT);
    for (int i = 0; i < nodes.size(); i++) {
      String fault = "faults." + (plan.faults().size() + i);
      file =
          file.set(fault + ".at=" + (2 + 10 * (i % 3)) + "s")
              .set(fault + ".action=kill")
              .set(fault + ".target=" + nodes.get(i))
              .set(fault + ".for=2s");
    }
    return file.plan();
  }

  private static Switch bug(String name) {
    List<String> valid = new ArrayList<>(List.of(CLEAN, FAILOVER));
    Subject.ADAPTER.switches().forEach(each -> valid.add(each.label()));
    return Subject.ADAPTER
        .switchNamed(name)
        .orElseThrow(
            () ->
                new UsageException(
                    "--bug " + name + ": no such bug; " + Spelling.hint(name, valid)));
  }
}
