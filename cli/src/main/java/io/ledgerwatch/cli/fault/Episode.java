package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.harness.facts.FaultRecord;
import java.util.List;

/**
 * One application of a fault.
 *
 * @param number tells it from every other in the run
 * @param index of its fault in the plan
 * @param nodes empty for a leader, who is known only when the time has come
 * @param seed for whatever else it draws
 * @param untilMillis {@link Long#MAX_VALUE} if it is never undone
 */
record Episode(
    int number,
    int index,
    Plan.Fault fault,
    List<String> nodes,
    long seed,
    long atMillis,
    long untilMillis) {

  Effect effect() {
    return fault.effect();
  }

  Action action() {
    return fault.effect().action();
  }

  /** The record of it on one node, begun now. */
  FaultRecord deed(String node, long nowMillis) {
    return FaultRecord.begun(index, number, node, nowMillis, System.currentTimeMillis());
  }

  /** Its next application, on the same nodes and with the same end. */
  Episode again(int faultsInPlan, long fromMillis) {
    return new Episode(number + faultsInPlan, index, fault, nodes, seed, fromMillis, untilMillis);
  }

  /** It lasts as long as planned, though it begins late. */
  Episode at(long nowMillis, List<String> victims) {
    long until = untilMillis == Long.MAX_VALUE ? untilMillis : untilMillis + nowMillis - atMillis;
    return new Episode(number, index, fault, victims, seed, nowMillis, until);
  }
}
