package io.ledgerwatch.cli.store;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Notices members of a throwaway cluster that die though nothing killed them. */
public final class StoreCrashes {

  private final Supervisor supervisor;
  private final Set<Long> told = new HashSet<>();

  public StoreCrashes(Supervisor supervisor) {
    this.supervisor = supervisor;
  }

  /** A reason for each crash since the last call. */
  public List<Reason> news() {
    List<Reason> reasons = new ArrayList<>();
    for (NodeProcess process : supervisor.nodes()) {
      Optional<String> crash = process.crash();
      if (process.node().role() == Node.Role.MEMBER
          && crash.isPresent()
          && told.add(process.pid())) {
        String text = "The store crashed, with no fault to kill it: " + crash.get();
        reasons.add(new Reason(ReasonCode.STORE_CRASHED, text + logEnd(process)));
      }
    }
    return reasons;
  }

  /** At the end: the nodes that refused damaged files, and that it was not safe to empty. */
  public List<Reason> leftDown() {
    return supervisor.nodes().stream()
        .filter(NodeProcess::refusedDamage)
        .map(
            process ->
                new Reason(
                    ReasonCode.STORE_CRASHED,
                    "%s refused its damaged files, and too few others were well to replace it.%s"
                        .formatted(process.node().name(), logEnd(process))))
        .toList();
  }

  /** Its last words, to follow a message. */
  static String logEnd(NodeProcess process) {
    List<String> quoted = process.lastWords();
    return quoted.isEmpty()
        ? ""
        : quoted.stream()
            .map("\n    %.400s"::formatted)
            .collect(
                Collectors.joining("", "\n  The log of " + process.node().name() + " says:", ""));
  }
}
