package io.ledgerwatch.cli.store;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Plan.PlannedBug;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.wire.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Arms the plan's bugs in its store, and sees to it that such a run never passes. */
public final class BugPlanter {
  private final List<PlannedBug> bugs;
  private final Optional<HostedStore> store;
  private final Network network;
  private final Map<Integer, CompletableFuture<Void>> orders = new HashMap<>();

  public BugPlanter(Plan plan, Network network) {
    bugs = plan.bugs();
    store = plan.store().traits().plantable(plan);
    this.network = network;
  }

  /** Arms each bug whose time has come, again and again until the store has taken the order. */
  public void arm(RunState.Phase phase, long loadMillis) {
    for (int id = 0; id < bugs.size() && phase == RunState.Phase.LOAD; id++) {
      PlannedBug bug = bugs.get(id);
      CompletableFuture<Void> order = orders.get(id);
      if (loadMillis >= bug.at().toMillis()
          && (order == null || order.isCompletedExceptionally())) {
        orders.put(id, store.orElseThrow().arm(network, bug.order(id)));
      }
    }
  }

  /** The strikes that the store's live nodes know of. */
  public List<Strike> strikes() {
    return store.orElseThrow().strikes(network).join();
  }

  /** Whether the plan has a bug, and not just controls. */
  public static boolean plants(Plan plan) {
    return plan.bugs().stream().anyMatch(BugPlanter::isBug);
  }

  /** For a run that found nothing: a reason against a pass for each planted bug. */
  public static List<Reason> unfound(Plan plan, List<Strike> strikes) {
    List<Reason> reasons = new ArrayList<>();
    for (int id = 0; id < plan.bugs().size(); id++) {
      PlannedBug bug = plan.bugs().get(id);
      int arming = id;
      String name = "The planted bug " + bug.bug().label();
      if (isBug(bug)) {
        reasons.add(
            strikes.stream().anyMatch(strike -> strike.arming() == arming)
                ? new Reason(ReasonCode.BUG_MISSED, name + " struck, and was missed.")
                : new Reason(ReasonCode.BUG_NEVER_STRUCK, name + " never struck."));
      }
    }
    return reasons;
  }

  private static boolean isBug(PlannedBug bug) {
    return !bug.bug().control();
  }
}
