package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Clocks;
import io.ledgerwatch.cli.process.Disks;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.SlowDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a plan's faults need of this machine, and of each process before it starts. */
public record Equipment(Plan plan, Topology topology) {

  /**
   * Refuses a fault that this machine cannot have.
   *
   * @param programOf the program of a node, or nothing if this launcher does not start the node
   */
  public void check(Function<Node, Optional<Path>> programOf) {
    for (int i = 0; i < plan.faults().size(); i++) {
      Plan.Fault fault = plan.faults().get(i);
      List<Node> nodes = topology.candidates(fault.target());
      boolean member = nodes.stream().anyMatch(node -> node.role() == Node.Role.MEMBER);
      for (Path program :
          nodes.stream().flatMap(node -> programOf.apply(node).stream()).distinct().toList()) {
        Optional<String> lack = lack(fault.effect(), program, member);
        if (lack.isPresent()) {
          throw new UsageException(
              "faults[%d].action: \"%s\" needs %s".formatted(i, fault.effect().verb(), lack.get()));
        }
      }
    }
  }

  /** A node, with a disk and a clock of its own if a fault may need them. */
  public NodeProcess fit(
      RunFolder folder, Node node, String address, Path dataDir, NodeProcess.Program program)
      throws IOException {
    if (exposed(node, Action.POWER_LOSS)) {
      try {
        Disks.attach(folder, node.name(), dataDir);
      } catch (IOException e) {
        throw new UsageException(
            "faults: \"power-loss\" needs to mount a disk image; " + e.getMessage(), e);
      }
    }
    return new NodeProcess(
        folder,
        node,
        address,
        dataDir,
        exposed(node, Action.CLOCK)
            ? program.through(Clocks.fitting(folder, node.name()))
            : program);
  }

  /** Whether a node gets a disk or a clock of its own. */
  public boolean isNeededBy(Node node) {
    return exposed(node, Action.POWER_LOSS) || exposed(node, Action.CLOCK);
  }

  private boolean exposed(Node node, Action action) {
    return plan.faults().stream()
        .filter(fault -> fault.effect().action() == action)
        .anyMatch(fault -> topology.candidates(fault.target()).contains(node));
  }

  private Optional<String> lack(Effect effect, Path program, boolean member) {
    if (effect.onNetwork()) {
      return Optional.of("Linux, for the members of a throwaway cluster; use pause")
          .filter(
              text -> member && plan.store().endpoints().isEmpty() && !SocketOwners.available());
    }
    return switch (effect.action()) {
      case POWER_LOSS -> Disks.lack();
      case SLOW -> SlowDisk.lack();
      case CLOCK -> Clocks.lack(program);
      default -> Optional.empty();
    };
  }
}
