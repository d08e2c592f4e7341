package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A commit is lost, and its search cannot reach the replica, which every check can. The replica
 * answers searches again some seconds later, or never, and the leader may die in between.
 */
final class ReturningCopySchedule extends LostCommitSchedule {
  private static final String REPLICA = "replica-1";

  private final boolean returns = world.chance(0.7);
  private final boolean leaderDies = world.chance(0.5);

  /** The searches that were made without the replica, and not again with it. */
  private final Set<Suspicion> owed = new HashSet<>();

  private boolean searched;
  private boolean back;

  ReturningCopySchedule(long seed) {
    super(seed);
  }

  @Override
  void planFaults() {
    world.after(world.nanosBetween(2000, 4000), () -> truth.setLosing(true));
  }

  @Override
  Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Long> newest(String copy) {
        return searched && !back && copy.equals(REPLICA)
            ? CompletableFuture.failedFuture(
                new StoreException(StoreException.Kind.UNAVAILABLE, "cut off"))
            : super.newest(copy);
      }
    };
  }

  @Override
  Investigator.Result investigate(Suspicion suspicion, long verified) {
    if (suspicion instanceof Suspicion.Review review && review.returned().contains(REPLICA)) {
      world.mark("examined on its return");
      return new Investigator.Result(Conclusion.VIOLATION, List.of(lost(List.of())), "");
    }
    Investigator.Result result = super.investigate(suspicion, verified);
    if (result.conclusion() != Conclusion.VIOLATION || suspicion instanceof Suspicion.Review) {
      return result;
    }
    if (back) {
      owed.remove(suspicion);
      return result;
    }
    owed.add(suspicion);
    return new Investigator.Result(result.conclusion(), result.cases(), "", Set.of(REPLICA));
  }

  @Override
  List<String> unexamined() {
    if (!searched) {
      searched = true;
      world.after(world.nanosBetween(500, 8000), () -> back = returns);
      if (leaderDies) {
        world.after(world.nanosBetween(300, 2000), world.node(spec.auditors().get(0))::kill);
      }
    }
    return List.of(REPLICA);
  }

  @Override
  void judge(RunState state) {
    super.judge(state);
    boolean stated = state.notChecked().stream().anyMatch(gap -> gap.contains(REPLICA));
    if (!state.findings().isEmpty() && stated == returns) {
      throw new Broken(Invariant.SETTLES, "returns: " + returns + ", but " + state);
    }
    // A new leader makes the checks again, and so raises suspicions of its own.
    if (returns && !leaderDies && !owed.isEmpty()) {
      throw new Broken(Invariant.SETTLES, "never searched with the replica: " + owed);
    }
    if (stated) {
      world.mark("never examined");
    }
  }
}
