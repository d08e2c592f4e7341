package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.Supervisor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Notices members of a throwaway cluster that die, or stop applying commits, by themselves. */
public final class StoreCrashes {
  /** A server that crashes drops its connections first, and then writes its stack trace. */
  private static final Duration TO_DIE = Duration.ofSeconds(5);

  private final Supervisor supervisor;
  private final Set<Long> told = new HashSet<>();
  private final Set<Node> brokenDown = new HashSet<>();

  public StoreCrashes(Supervisor supervisor) {
    this.supervisor = supervisor;
  }

  /** A reason for each crash since the last call, and for each member's first breakdown. */
  public List<Reason> news() {
    List<Reason> reasons = new ArrayList<>();
    for (NodeProcess process : supervisor.nodes()) {
      if (process.node().role() != Node.Role.MEMBER) {
        continue;
      }
      for (String what : process.newBreakdowns()) {
        if (brokenDown.add(process.node())) {
          String text =
              "%s broke down, and no fault had damaged its files: %.700s"
                  .formatted(process.node().name(), what);
          reasons.add(new Reason(ReasonCode.STORE_CRASHED, text));
        }
      }
      Optional<String> crash = process.crash();
      if (crash.isPresent() && told.add(process.pid())) {
        String text = "The store crashed, with no fault to kill it: " + crash.get();
        reasons.add(new Reason(ReasonCode.STORE_CRASHED, text + logEnd(process)));
      }
    }
    return reasons;
  }

  /**
   * The crashes that explain why a step before the load failed, which would else look like a
   * mistake in the plan.
   */
  public List<Reason> behind(RuntimeException failure) {
    List<Reason> crashes = new ArrayList<>();
    Throwable cause = failure instanceof StoreException ? failure : failure.getCause();
    boolean mayBeDying =
        cause instanceof StoreException store
            && store.kind() == StoreException.Kind.UNAVAILABLE
            && supervisor.nodes().stream().anyMatch(each -> each.node().role() == Node.Role.MEMBER);
    Shell.await(
        () -> crashes.addAll(news()), System.nanoTime() + (mayBeDying ? TO_DIE.toNanos() : 0));
    String step = "\n  This step before the load met it: " + failure.getMessage();
    return crashes.stream().map(one -> new Reason(one.code(), one.text() + step)).toList();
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
