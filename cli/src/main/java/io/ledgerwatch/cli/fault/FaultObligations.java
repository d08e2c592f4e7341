package io.ledgerwatch.cli.fault;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.report.Words;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a pass needs of the launchers, on every host and in `collect` alike.
 *
 * @param dir the folder that this launcher or `collect` was given
 */
public record FaultObligations(Plan plan, Path dir, FaultRecords deeds) {
  /** What one host says of planted bugs. The strikes of all the hosts say it better. */
  private static final Set<ReasonCode> OF_BUGS =
      Set.of(ReasonCode.BUG_PLANTED, ReasonCode.BUG_MISSED, ReasonCode.BUG_NEVER_STRUCK);

  /** Whether one launcher's reason bars every other's pass. */
  public static boolean stands(Reason reason) {
    return !reason.code().yieldsToProof() && !OF_BUGS.contains(reason.code());
  }

  static String sentence(int index, Plan.Fault fault, String stage, String cause) {
    return "%s was not %s: %s.".formatted(name(index, fault), stage, cause);
  }

  /** What is still in force on some nodes, and how to end it. */
  public List<Reason> inForce(Predicate<String> nodes) {
    return deeds.inForce().stream()
        .filter(deed -> nodes.test(deed.node()))
        .map(FaultRecord::fault)
        .distinct()
        .sorted()
        .map(index -> inForce(index, nodes))
        .toList();
  }

  /** What the auditors' pass lacks besides: each fault applied, and no application unheard of. */
  public List<Reason> unproven(RunClock clock) {
    Map<Integer, String> shares = HostShares.missing(plan, deeds, clock);
    List<Reason> reasons = new ArrayList<>();
    boolean explained =
        deeds.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.FAULT_FAILED);
    for (int index = 0; index < plan.faults().size(); index++) {
      Plan.Fault fault = plan.faults().get(index);
      if (!deeds.applied().contains(index) && !explained) {
        reasons.add(failed(sentence(index, fault, "applied", "no host has said that it did so")));
      } else if (!deeds.steps().contains(FaultRecords.Step.RECURRENCES_OVER)
          && outlivesItsHost(fault)) {
        reasons.add(leftBehind(index, fault));
      } else if (shares.containsKey(index) && !explained) {
        reasons.add(failed(shares.get(index)));
      }
    }
    return reasons;
  }

  private Reason inForce(int index, Predicate<String> nodes) {
    List<String> held =
        deeds.inForce().stream()
            .filter(deed -> deed.fault() == index)
            .map(FaultRecord::node)
            .filter(nodes)
            .sorted()
            .toList();
    Plan.Fault fault = plan.faults().get(index);
    return failed(
        "%s may still be in force on %s. %s"
            .formatted(name(index, fault), String.join(", ", held), remedy(fault)));
  }

  /** The host may have applied it once more just before it went, and told nobody. */
  private Reason leftBehind(int index, Plan.Fault fault) {
    return failed(
        "%s recurs, and the first host left before it was over%s"
            .formatted(
                name(index, fault),
                plan.store().commands().containsKey(fault.effect().undoCommand())
                    ? ", so it may still be in force. " + remedy(fault)
                    : "."));
  }

  /** No other host takes over the faults of the user's own cluster. */
  private boolean outlivesItsHost(Plan.Fault fault) {
    return plan.fleet() != null
        && fault.every() != null
        && Topology.of(plan).candidates(fault.target()).stream()
            .anyMatch(node -> node.role() == Node.Role.MEMBER);
  }

  private String remedy(Plan.Fault fault) {
    return "To end it, run `ledgerwatch clean PLAN --out %s`%s, or run store.commands.%s yourself."
        .formatted(
            plan.fleet() == null ? Words.argument(dir.toString()) : "DIR",
            plan.fleet() == null ? "" : " on the host that applied it",
            fault.effect().undoCommand());
  }

  static String name(int index, Plan.Fault fault) {
    return "The fault \"%s %s at %s\" (faults[%d])"
        .formatted(fault.effect().verb(), fault.target(), Units.timeText(fault.at()), index);
  }

  private static Reason failed(String text) {
    return new Reason(ReasonCode.FAULT_FAILED, text);
  }
}
