package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.refstore.Bug;
import java.util.List;
import java.util.SplittableRandom;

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

  /** Even seeds have a bug, and take the sixteen in turn. */
  static Trial trial(long seed) {
    Draw draw = new Draw(seed);
    draw.set("seed", seed);
    draw.sizes();
    draw.faults();
    if (seed % 2 == 0) {
      List<Bug> bugs = Bug.ofKind(Bug.Kind.BUG);
      draw.bug(bugs.get(Math.floorMod(seed / 2, bugs.size())));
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

  private void bug(Bug bug) {
    set("bugs.0.name", bug.label());
    set("bugs.0.at", millis(0, SECONDS * 1000 - 2000));
    set("bugs.0.count", bug.hasCommit() && random.nextInt(4) == 0 ? random.nextInt(2, 101) : 1);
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
