package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Footprint;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Placement;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.store.Adapters;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tries a plan without running it. */
@Command(
    name = "check",
    header = "Validates a plan, and prints the nodes, memory and disk that it needs.",
    description = "Starts nothing. Exits 0 for a good plan and 2 for a bad one.")
public final class CheckCommand implements Runnable {
  private static final String ROW = "%-14s %6s %10s %10s%n";

  @Mixin private PlanArguments arguments = new PlanArguments();

  @Option(names = "--effective", description = "Prints the plan with every default, instead.")
  private boolean effective;

  @Override
  public void run() {
    Plan plan = arguments.file().plan();
    Preflight.checkStartingNothing(plan);
    if (effective) {
      System.out.writeBytes(plan.toToml().getBytes(StandardCharsets.UTF_8));
      System.out.flush();
      return;
    }
    Topology topology = Topology.of(plan).without(Node.Role.MEMBER);
    System.out.println("The plan is valid. It needs about:");
    System.out.printf(ROW, "", "nodes", "memory", "disk");
    for (Node.Role role : Node.Role.values()) {
      List<Node> nodes = topology.nodes().stream().filter(node -> node.role() == role).toList();
      if (!nodes.isEmpty()) {
        print(plan, role.label(), nodes);
      }
    }
    print(plan, "in all", topology.nodes());
    Plan.Fleet fleet = plan.fleet();
    if (fleet != null) {
      Collection<List<Node>> hosts = Placement.of(topology, fleet).byHost().values();
      List<Node> fullest = List.of();
      for (List<Node> nodes : hosts) {
        if (sum(plan, nodes, Footprint::memoryBytes) > sum(plan, fullest, Footprint::memoryBytes)) {
          fullest = nodes;
        }
      }
      print(plan, "fullest host", fullest);
      if (hosts.size() < 3) {
        System.out.println("With fewer than three hosts, nodes that back each other up share one.");
      }
    }
    if (plan.store().traits().hasEndpoints()) {
      System.out.println("The members of " + plan.store().kind() + " are not counted.");
    }
    if (Adapters.startsAProgram(plan.store())) {
      System.out.println("The adapter's command was not started. `ledgerwatch doctor` tries it.");
    }
  }

  private static void print(Plan plan, String label, List<Node> nodes) {
    System.out.printf(
        ROW,
        label,
        nodes.size(),
        Units.roughSize(sum(plan, nodes, Footprint::memoryBytes)),
        Units.roughSize(sum(plan, nodes, Footprint::diskBytes)));
  }

  private static long sum(Plan plan, List<Node> nodes, ToLongFunction<Footprint> bytes) {
    return nodes.stream().map(node -> Footprint.of(plan, node)).mapToLong(bytes).sum();
  }
}
