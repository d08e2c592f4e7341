package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.workload.Operation;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.hosted.Switch;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a campaign's run, which follows from its seed alone. docs/selftest.md lists the
 * ranges.
 */
final class Draw {
  private static final int SECONDS = 12;

  /** Each loses at most one disk of a group of three, which the promises cover. */
  private static final List<Target> WIPED =
      List.of(
          new Target("worker", "1/2"),
          new Target("log", "1/6"),
          new Target("auditor", "1/3"),
          new Target("leader", "all"),
          new Target("commit", "1/3"),
          new Target("storage", "1/8"));

  private static final List<Target> STOPPED =
      List.of(
          new Target("harness", "1/3"),
          new Target("harness", "1/3"),
          new Target("worker", "1/2"),
          new Target("log", "1/3"),
          new Target("log", "all"),
          new Target("auditor", "all"),
          new Target("leader", "all"),
          new Target("commit", "1/3"),
          new Target("storage", "1/4"),
          new Target("store", "1/3"));

  private record Target(String name, String share) {}

  private final SplittableRandom random;
  private PlanFile file = PlanFile.of("a campaign's plan", "");

  private Draw(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Even seeds have a bug, and take them all in turn. */
  static Trial trial(long seed) {
    Draw draw = new Draw(seed);
    draw.set("seed", seed);
    draw.sizes();
    draw.operations(new SplittableRandom(~seed));
    draw.faults();
    List<Switch> bugs = Subject.bugs();
    Switch planted =
        seed % 2 == 0 ? bugs.get(Math.floorMod(seed / 2, bugs.size())) : draw.control();
    draw.modes(planted);
    if (planted != null) {
      draw.plant(planted);
    }
    return new Trial("seed-" + seed, draw.file.plan());
  }

  private void sizes() {
    int accounts = pick(List.of(8, 100, 1_000, 10_000, 100_000));
    set("duration", SECONDS + "s");
    set("bank.accounts", accounts);
    set("bank.total", accounts * 100L + random.nextInt(accounts));
    set("load.workers", random.nextInt(4, 65));
    // Few accounts bound the rate: each takes one commit for each round trip.
    set("load.rate", Math.min(accounts * 10, random.nextInt(300, 3001)));
    set("load.skew", pick(List.of(0.0, 0.6, 0.9, 1.1)));
    set("harness.worker_nodes", random.nextInt(2, 4));
    set("harness.log_groups", random.nextInt(5) == 0 ? 2 : 1);
    set("store.shards", random.nextInt(3) == 0 ? 2 : 1);
    // One election takes a sixth of so short a run, and is no pause.
    set("pass.min_load", 0.5);
    set("pass.max_pause", "30s");
  }

  /**
   * One run in three has more than plain transfers, unless its bank is too small to commit them.
   */
  private void operations(SplittableRandom own) {
    if (own.nextInt(3) == 0 && file.plan().bank().accounts() >= 100) {
      boolean holds = own.nextInt(4) > 0;
      set("load.legs", own.nextInt(2, Operation.MOST_LEGS + 1));
      set("bank.currencies", own.nextInt(1, 4));
      set("load.holds", holds ? 0.3 : 0);
      set("load.shared_limits", holds && own.nextBoolean());
    }
  }

  private void faults() {
    boolean wiped = false;
    int count = random.nextInt(1, 4);
    for (int i = 0; i < count; i++) {
      Action action =
          pick(
              wiped
                  ? List.of(Action.KILL, Action.PAUSE, Action.PARTITION)
                  : List.of(Action.KILL, Action.PAUSE, Action.PARTITION, Action.WIPE));
      wiped |= action == Action.WIPE;
      Target target = pick(action == Action.WIPE ? WIPED : STOPPED);
      String fault = "faults." + i;
      set(fault + ".at", millis(0, SECONDS * 1000 - 1000));
      set(fault + ".action", action.verb());
      set(fault + ".target", target.name);
      set(fault + ".share", '"' + target.share + '"');
      if (random.nextInt(20) != 0) {
        set(fault + ".for", millis(500, 6000));
      }
    }
  }

  /** One run in four of those with no bug has a control that must pass. */
  private @Nullable Switch control() {
    List<Switch> legal =
        Subject.controls().stream().filter(control -> control.harm() == Switch.Harm.NONE).toList();
    return random.nextInt(4) == 0 ? pick(legal) : null;
  }

  /** Each mode is on in one run of four, unless it would make the bug legal. */
  private void modes(@Nullable Switch planted) {
    for (String mode : Subject.ADAPTER.modes().keySet()) {
      PlanFile changed = Subject.in(file, List.of(mode));
      if (random.nextInt(4) == 0 && (planted == null || Subject.takes(changed, planted))) {
        file = changed;
      }
    }
  }

  private void plant(Switch bug) {
    file = Subject.with(file, bug, random.nextInt(SECONDS * 1000 - 2000));
    if ((bug.harm() == Switch.Harm.WRONG_ROWS || bug.harm() == Switch.Harm.DROPPED_COMMITS)
        && random.nextInt(4) == 0) {
      set("bugs.0.count", random.nextInt(2, 101));
    }
    if (bug.harm() == Switch.Harm.WRONG_READS) {
      // Longer than any one fault, in which nobody may be there to read.
      set("bugs.0.for", "10s");
    }
    if (!bug.copies().isEmpty()) {
      set("bugs.0.copy", pick(bug.copies()));
    }
  }

  private String millis(int least, int most) {
    return random.nextInt(least, most + 1) + "ms";
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void set(String key, Object value) {
    file = file.set(key + "=" + value);
  }
}
