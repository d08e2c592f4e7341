package io.ledgerwatch.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who may audit.
 *
 * @param auditors the nodes that do nothing else
 * @param standIns worker and log nodes that audit when no auditor is up
 * @param candidates those that keep facts on disk and may lead, best rank first
 */
public record Roster(List<String> auditors, List<String> standIns, List<String> candidates) {
  private static final int LEADING_AUDITORS = 9;
  private static final int STAND_INS = 6;

  public static Roster of(RunSpec spec) {
    List<String> others = new ArrayList<>(spec.workerNodes());
    spec.logGroups().forEach(others::addAll);
    int count = Math.min(STAND_INS, others.size());
    List<String> standIns =
        IntStream.range(0, count).mapToObj(i -> others.get(i * others.size() / count)).toList();
    List<String> candidates =
        new ArrayList<>(spec.auditors().stream().limit(LEADING_AUDITORS).toList());
    candidates.addAll(standIns);
    return new Roster(spec.auditors(), standIns, List.copyOf(candidates));
  }

  /** Every node that hears the leader's beats. */
  public List<String> all() {
    List<String> all = new ArrayList<>(auditors);
    all.addAll(standIns);
    return all;
  }

  /**
   * The few auditors that a node asks for the leader's orders, in order. Nodes spread over them.
   */
  public List<String> contacts(int spread) {
    return IntStream.range(0, 2 + candidates.size())
        .mapToObj(
            i ->
                i < 2
                    ? auditors.get(Math.floorMod((long) spread + i, auditors.size()))
                    : candidates.get(candidates.size() - 1 - (i - 2)))
        .distinct()
        .toList();
  }
}
