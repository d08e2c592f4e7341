package io.ledgerwatch.report;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Names what makes faults comparable: the action, and the parts that its nodes played. */
final class FaultKind {
  private static final Set<String> HARNESS = Set.of("worker", "log", "auditor");
  private static final String LEADER = "-leader";

  private FaultKind() {}

  /** Such as {@code kill store-leader}, {@code pause 2 member nodes} or {@code kill harness}. */
  static String of(AppliedFault fault, Map<String, String> leadersBySet) {
    Map<String, Long> roles =
        fault.nodes().stream()
            .map(node -> part(node, leadersBySet))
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

  static boolean strikesALeader(AppliedFault fault) {
    return fault.kind().substring(fault.action().length()).contains(LEADER);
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

  /** A store that is not sharded is one set, with no name. */
  private static String part(String node, Map<String, String> leadersBySet) {
    if (node.equals(leadersBySet.get(""))) {
      return "store" + LEADER;
    }
    return role(node) + (leadersBySet.containsValue(node) ? LEADER : "");
  }

  private static String role(String node) {
    return node.replaceFirst("-\\d+$", "");
  }
}
