package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leader dies, and its successor's first beat is late, so stand-ins take over for a moment too.
 * They carry the load, and must not begin on the backlog.
 */
public final class RivalLeadersSchedule extends RunSchedule {
  private static final long FIRST_BEAT_LOST = 1250 * World.MILLISECOND;

  public RivalLeadersSchedule(long seed) {
    super(seed, false);
    troubled = false;
    reading = false;
    // Without history, workers ask for positions to check their reads.
    modes.remove(Mode.NO_HISTORY);
  }

  @Override
  public void plan() {
    underLoad(2000, 4000, this::killLeader);
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Long> newest(String copy) {
        if (!spec.auditors().contains(node.self())) {
          world.fail(new Broken(Invariant.SETTLES, node.self() + " audits beside an auditor"));
        }
        return super.newest(copy);
      }
    };
  }

  private void killLeader() {
    world.node(spec.auditors().get(0)).kill();
    String successor = spec.auditors().get(1);
    List<String> standIns = Roster.of(spec).standIns();
    standIns.forEach(node -> world.cut(successor, node));
    world.after(FIRST_BEAT_LOST, () -> standIns.forEach(node -> world.heal(successor, node)));
    world.after(
        FIRST_BEAT_LOST + 20 * World.MILLISECOND,
        () -> {
          if (states().stream().map(RunState::leader).anyMatch(standIns::contains)) {
            world.mark("a rival led");
          }
        });
  }
}
