package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.RunSpec;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What the leader's machine, and the busiest of each other role, carried in a second. */
public record FleetLoad(Map<String, Node> byRole) {
  /** {@code kinds} has a line for each kind of call. */
  public record Node(String name, long calls, long bytes, long merged, double busy, String kinds) {}

  public static FleetLoad of(World world, RunSpec spec, String leader, long nanos) {
    Map<String, List<String>> roles = new LinkedHashMap<>();
    roles.put("lead", List.of(leader));
    roles.put("auditor", spec.auditors().stream().filter(node -> !node.equals(leader)).toList());
    roles.put("log", spec.logGroups().stream().flatMap(List::stream).toList());
    roles.put("worker", spec.workerNodes());
    Map<String, Node> byRole = new LinkedHashMap<>();
    roles.forEach(
        (role, nodes) ->
            nodes.stream()
                .max(Comparator.comparingLong(node -> world.machine(node).busyNanos()))
                .ifPresent(node -> byRole.put(role, node(node, world.machine(node), nanos / 1e9))));
    return new FleetLoad(byRole);
  }

  private static Node node(String name, Machine machine, double seconds) {
    String kinds =
        machine.traffic().entrySet().stream()
            .map(
                kind ->
                    "    %-22s %7.0f calls %9.0f bytes%n"
                        .formatted(
                            kind.getKey(),
                            kind.getValue().calls() / seconds,
                            kind.getValue().bytes() / seconds))
            .collect(Collectors.joining());
    return new Node(
        name,
        Math.round(machine.total().calls() / seconds),
        Math.round(machine.total().bytes() / seconds),
        Math.round(machine.mergedBytes() / seconds),
        machine.busyNanos() / 1e9 / seconds,
        kinds);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    byRole.forEach(
        (role, node) ->
            text.append(
                "%s (%s): %d calls and %d bytes a second, %d merged, %.0f%% busy%n%s"
                    .formatted(
                        role,
                        node.name,
                        node.calls,
                        node.bytes,
                        node.merged,
                        100 * node.busy,
                        node.kinds)));
    return text.toString();
  }
}
