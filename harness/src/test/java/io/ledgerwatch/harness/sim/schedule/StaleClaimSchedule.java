package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;

/**
 * A new leader is too busy to commit a heartbeat, and then finds an update of a rival that is gone.
 * If it gave way, nobody would lead.
 */
public final class StaleClaimSchedule extends PacedSchedule {
  private static final Method UPDATE = new Method("audit.beat");
  private static final String FIRST = "auditor-1";
  private static final String SECOND = "auditor-2";

  private byte[] stale;

  public StaleClaimSchedule(long seed) {
    super(seed, 50, Duration.ofSeconds(12), Duration.ZERO, 0.01);
  }

  @Override
  public void plan() {
    underLoad(500, 600, this::overhear);
    underLoad(1500, 2000, () -> world.node(FIRST).kill());
    underLoad(5000, 6000, this::stall);
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    require(world.markers().containsKey("led on"), Invariant.SETTLES, "it gave way", report);
  }

  private void overhear() {
    SimNode node = world.node(SECOND);
    Network.Handler real = node.handler(UPDATE);
    node.serve(
        UPDATE,
        (from, body) -> {
          byte[] update = new Out().json(body.json(Object.class)).toArray();
          stale = from.equals(FIRST) ? update : stale;
          return real.handle(from, new In(update));
        });
  }

  private void stall() {
    SimNode node = world.node(SECOND);
    node.occupy(after(world.random().nextLong(2600, 3500)));
    world.after(
        world.nanosBetween(100, 2000),
        () ->
            node.when(
                node.handler(UPDATE).handle(FIRST, new In(stale)),
                (reply, failure) ->
                    world.mark(state(SECOND).leader().equals(SECOND) ? "led on" : "gave way")));
  }
}
