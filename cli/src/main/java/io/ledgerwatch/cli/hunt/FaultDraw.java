package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.hunt.Moves.Move;
import io.ledgerwatch.cli.hunt.Moves.Step;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** Adds faults to a plan, as a seed decides. It draws only what this store and machine can have. */
final class FaultDraw {
  /** Faults keep a store from committing, so a pass needs no more than this share of the load. */
  private static final double MIN_LOAD = 0.1;

  private static final long FIRST_MILLIS = 1000;

  /** After a move has ended, a store gets between one and two of these to itself. */
  private static final long REST_MILLIS = 2500;

  /** No fault begins this close to the end: one that waits for a leader would miss the run. */
  private static final long TAIL_MILLIS = 5000;

  private final Plan base;
  private final List<Move> moves = new ArrayList<>();
  private final List<String> leftOut = new ArrayList<>();

  FaultDraw(Plan base, Set<String> also) {
    this.base = base;
    for (Move move : Moves.ALL) {
      if (move.steps().stream()
          .map(Step::action)
          .allMatch(action -> also.contains(action) || !Moves.ON_REQUEST.contains(action))) {
        try {
          Preflight.check(with(file(base.seed()), base.faults().size(), move, 0, 1).plan());
          moves.addAll(Collections.nCopies(move.weight(), move));
        } catch (UsageException refused) {
          leftOut.add(
              move.name()
                  + ": "
                  + String.valueOf(refused.getMessage())
                      .replaceFirst("^(--set .*?: )?faults\\S*: ", ""));
        }
      }
    }
    if (moves.isEmpty()) {
      throw new UsageException("no fault can be drawn for this plan. " + leftOut.get(0));
    }
  }

  /** The moves that cannot be drawn here, each with the reason. */
  List<String> leftOut() {
    return leftOut;
  }

  Plan plan(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PlanFile file = file(seed);
    int faults = base.faults().size();
    long whole = base.duration().toMillis();
    long end = whole - Math.min(TAIL_MILLIS, whole / 3);
    for (long at = Math.min(FIRST_MILLIS + random.nextLong(FIRST_MILLIS), end / 2); at < end; ) {
      Move move = moves.get(random.nextInt(moves.size()));
      double stretch = 0.75 + random.nextDouble() / 2;
      if (at + last(move, Step::after, stretch) < end || faults == base.faults().size()) {
        file =
            with(
                file,
                faults,
                move,
                Math.min(at, Math.max(0, end - 1 - last(move, Step::after, stretch))),
                stretch);
        faults += move.steps().size();
      }
      at +=
          last(move, step -> step.after() + step.lasts(), stretch)
              + REST_MILLIS
              + random.nextLong(REST_MILLIS);
    }
    return file.plan();
  }

  private PlanFile file(long seed) {
    return PlanFile.of("the plan", base.toToml())
        .set("seed=" + seed)
        .set("pass.min_load=" + Math.min(MIN_LOAD, base.pass().minLoad()));
  }

  private PlanFile with(PlanFile plan, int index, Move move, long at, double stretch) {
    PlanFile file = plan;
    String members = base.store().traits().writers().label();
    for (int i = 0; i < move.steps().size(); i++) {
      Step step = move.steps().get(i);
      String fault = "faults." + (index + i) + ".";
      file =
          file.set(fault + "at=" + (at + (long) (step.after() * stretch)) + "ms")
              .set(fault + "action=" + step.action())
              .set(
                  fault
                      + "target="
                      + (step.target().equals(Moves.MEMBERS) ? members : step.target()));
      file =
          step.lasts() == 0
              ? file
              : file.set(fault + "for=" + (long) (step.lasts() * stretch) + "ms");
      file = step.keys().isEmpty() ? file : file.set(fault + step.keys());
    }
    return file;
  }

  private static long last(Move move, ToLongFunction<Step> millis, double stretch) {
    return (long) (move.steps().stream().mapToLong(millis).max().orElseThrow() * stretch);
  }
}
