package io.ledgerwatch.report;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names what makes faults comparable: the action, and the parts that its nodes played. */
final class FaultKind {
  private static final Set<String> HARNESS = Set.of("worker", "log", "auditor");

  private FaultKind() {}

  /** Such as {@code kill store-leader}, {@code pause 2 member nodes} or {@code kill harness}. */
  static String of(AppliedFault fault, @Nullable String storeLeader) {
    Map<String, Long> roles =
        fault.nodes().stream()
            .map(node -> node.equals(storeLeader) ? "store-leader" : role(node))
            .map(role -> HARNESS.contains(role) ? "harness" : role)
            .collect(Collectors.groupingBy(role -> role, TreeMap::new, Collectors.counting()));
    return fault.action()
        + " "
        + roles.entrySet().stream()
            .map(
                role ->
                    role.getValue() == 1 || role.getKey().equals("harness")
                        ? role.getKey()
                        : role.getValue() + " " + role.getKey() + " nodes")
            .collect(Collectors.joining(" + "));
  }

  static boolean sparesTheStore(AppliedFault fault) {
    return fault.nodes().stream().allMatch(FaultKind::isHarness);
  }

  static boolean isHarness(String node) {
    return HARNESS.contains(role(node));
  }

  static boolean isWorker(String node) {
    return role(node).equals("worker");
  }

  private static String role(String node) {
    return node.replaceFirst("-\\d+$", "");
  }
}
