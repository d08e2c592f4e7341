package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.fault.Equipment;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.AuditTime;
import io.ledgerwatch.cli.plan.Footprint;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Placement;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.TypedSecrets;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.cli.store.RunStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Refuses a plan that is well formed and still cannot run. */
public final class Preflight {
  private static final int LAST_PORT = 65_535;

  private Preflight() {}

  /** Makes every check of a run that needs no node and no connection. */
  public static void check(Plan plan) {
    checkPlan(plan);
    checkLayout(plan);
  }

  /**
   * The same, less what only an adapter's program can tell, such as its throwaway cluster's nodes.
   */
  public static void checkStartingNothing(Plan plan) {
    checkPlan(plan, false);
    if (!plan.store().endpoints().isEmpty() || !Adapters.startsAProgram(plan.store())) {
      checkLayout(plan);
    }
  }

  /** Returns the nodes, with those of a throwaway cluster. */
  public static Topology checkLayout(Plan plan) {
    try (Ports ports = new Ports();
        RunStore store = RunStore.of(plan, new RunFolder(Path.of("runs", "check")), ports)) {
      return checkFaults(plan, store, plan.fleet() == null).topology();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Refuses a fault that has no node, or that this machine cannot have.
   *
   * @param here whether the nodes will run on this machine
   */
  static Equipment checkFaults(Plan plan, RunStore store, boolean here) {
    Topology topology = store.topology();
    for (int i = 0; i < plan.faults().size(); i++) {
      Optional<String> objection = topology.objection(plan.faults().get(i), plan);
      if (objection.isPresent()) {
        throw new UsageException("faults[" + i + "].target: " + objection.get());
      }
    }
    Equipment equipment = new Equipment(plan, topology);
    if (here) {
      if (plan.faults().stream()
          .anyMatch(fault -> plan.store().commands().containsKey(fault.effect().undoCommand()))) {
        OwingRuns.whyNoneIsKept()
            .ifPresent(
                why -> {
                  throw new UsageException(why);
                });
      }
      equipment.check(
          node ->
              node.role() == Node.Role.MEMBER ? store.program(node) : Optional.of(Jvm.program()));
    }
    return equipment;
  }

  static void checkPlan(Plan plan) {
    checkPlan(plan, true);
  }

  private static void checkPlan(Plan plan, boolean mayStartPrograms) {
    Secrets.learn(plan);
    TypedSecrets.refuseInCommands(plan, KnownSecrets.ofProcess());
    Adapters.validate(plan, mayStartPrograms);
    AuditTime.refusal(plan)
        .ifPresent(
            why -> {
              throw new UsageException(why);
            });
    Topology topology = Topology.of(plan).without(Node.Role.MEMBER);
    for (Node node : topology.nodes()) {
      Footprint footprint = Footprint.of(plan, node);
      if (!footprint.fits()) {
        throw new UsageException(
            "%s: %s would hold about %s, more than its heap of %s; raise %s, or make the plan smaller"
                .formatted(
                    keyOf(node),
                    node.name(),
                    Units.roughSize(footprint.liveBytes()),
                    Units.roughSize(footprint.maxHeapBytes()),
                    keyOf(node)));
      }
    }
    Plan.Fleet fleet = plan.fleet();
    if (fleet == null) {
      checkMemory(plan, "this machine", topology.nodes(), Footprint.machineMemoryBytes());
      return;
    }
    for (Map.Entry<String, List<Node>> host : Placement.of(topology, fleet).byHost().entrySet()) {
      checkMemory(plan, host.getKey() + " (fleet.memory)", host.getValue(), fleet.memoryBytes());
      if (fleet.basePort() + host.getValue().size() - 1 > LAST_PORT) {
        throw new UsageException("fleet.base_port: leaves too few ports for a host's nodes");
      }
    }
  }

  /** The estimate is rough, so only a plan that needs twice what there is is refused. */
  private static void checkMemory(Plan plan, String machine, List<Node> nodes, long memory) {
    long needed = nodes.stream().mapToLong(node -> Footprint.of(plan, node).memoryBytes()).sum();
    if (needed > 2 * memory) {
      throw new UsageException(
          ("the plan's %d nodes need about %s of memory, and %s has %s; lower bank.accounts,"
                  + " load.rate or the counts of nodes, or add hosts")
              .formatted(nodes.size(), Units.roughSize(needed), machine, Units.roughSize(memory)));
    }
  }

  private static String keyOf(Node node) {
    return switch (node.role()) {
      case WORKER -> "harness.worker_nodes";
      case LOG -> "harness.log_groups";
      case AUDITOR -> "harness.auditors";
      case COMMIT, STORAGE, GATEWAY -> "store.shards";
      case FOLLOWER, READER, MEMBER -> "fleet.memory";
    };
  }
}
