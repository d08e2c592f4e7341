package io.ledgerwatch.cli.store;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.process.LastWords;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Notices members of a throwaway cluster that die though nothing killed them. */
public final class StoreCrashes {
  private static final int LINES_QUOTED = 5;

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
        reasons.add(
            new Reason(ReasonCode.STORE_CRASHED, text + logEnd(supervisor.folder(), process)));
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
                        .formatted(process.node().name(), logEnd(supervisor.folder(), process))))
        .toList();
  }

  /** The lines from the first alarm on, or else the last few. */
  static String logEnd(RunFolder folder, NodeProcess process) {
    List<String> lines =
        Shell.lastLines(folder.log(process.node().name()), LastWords.LINES_SEARCHED);
    List<String> fromAlarm =
        lines.stream().dropWhile(line -> !LastWords.ALARM.matcher(line).find()).toList();
    List<String> quoted =
        fromAlarm.isEmpty()
            ? lines.subList(Math.max(0, lines.size() - LINES_QUOTED), lines.size())
            : fromAlarm.subList(0, Math.min(fromAlarm.size(), LINES_QUOTED));
    return quoted.isEmpty()
        ? ""
        : quoted.stream()
            .map("\n    %.400s"::formatted)
            .collect(
                Collectors.joining("", "\n  The log of " + process.node().name() + " says:", ""));
  }
}
