package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A large run loses a whole tier of its auditors for good. A launcher must still see it pass. */
public final class LostAuditorsSchedule extends RunSchedule {
  private final Roster roster = Roster.of(spec);
  private final Map.Entry<String, List<String>> tier;
  private RunState seen;

  public LostAuditorsSchedule(long seed) {
    super(seed, false, Specs::large);
    troubled = false;
    tier =
        List.of(
                Map.entry("every auditor", roster.auditors()),
                Map.entry("the relayed", roster.relayed()),
                Map.entry(
                    "the leading",
                    roster.auditors().stream().filter(roster.candidates()::contains).toList()))
            .get((int) (seed % 3));
  }

  @Override
  public void plan() {
    world.mark("lost " + tier.getKey());
    underLoad(500, 3000, () -> tier.getValue().forEach(node -> world.node(node).kill()));
    SimNode launcher = world.start("another-launcher");
    RunObserver observer = new RunObserver(spec, launcher, false, launcher::nanoTime);
    launcher.every(
        Duration.ofSeconds(1),
        () -> launcher.when(observer.poll(), (known, never) -> known.ifPresent(this::see)));
  }

  private void see(RunObserver.Known known) {
    seen = known.state();
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    boolean told = world.runUntil(() -> seen.ending() != null, Duration.ofSeconds(4));
    require(told, Invariant.SETTLES, "the launcher was not told", report);
    requirePass(seen);
  }
}
