package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.auditor.Roster;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The leader dies, and its successor's first beat is late, so stand-ins take over for a moment too.
 * They carry the load, and must not begin on the backlog.
 */
final class RivalLeadersSchedule extends RunSchedule {
  private static final Duration FIRST_BEAT_LOST = Duration.ofMillis(1250);
  private static final Duration LOOK = Duration.ofMillis(20);

  RivalLeadersSchedule(long seed) {
    super(seed);
  }

  @Override
  void planFaults() {
    world.run(Duration.ofNanos(world.nanosBetween(4000, 6000)));
    world.node(spec.auditors().get(0)).kill();
    String successor = spec.auditors().get(1);
    List<String> standIns = Roster.of(spec).standIns();
    standIns.forEach(node -> world.cut(successor, node));
    world.run(FIRST_BEAT_LOST);
    standIns.forEach(node -> world.heal(successor, node));
    world.run(LOOK);
    if (states().stream().map(RunState::leader).anyMatch(standIns::contains)) {
      world.mark("a rival led");
    }
  }

  @Override
  Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public Optional<RowHistory> history() {
        RowHistory real = super.history().orElseThrow();
        return Optional.of(
            (copy, range, after, through, pages) -> {
              if (!spec.auditors().contains(node.self())) {
                world.fail(
                    new Broken(Invariant.SETTLES, node.self() + " audits beside an auditor"));
              }
              return real.changes(copy, range, after, through, pages);
            });
      }
    };
  }
}
