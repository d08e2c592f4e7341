package io.ledgerwatch.harness.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The {@link FaultRecord}s of one application of a fault, as other hosts hear of them. Each node's
 * own times stay in its host's folder.
 *
 * @param atMillis when the first of them began, with {@code wallMillis} of the same moment
 * @param latestMillis when the last of them began or ended
 * @param owed where a command has to end it, or had to. It takes {@code undone} to say that one
 *     did, or a host's word of its own nodes would clear another's debt
 * @param details those of the first few nodes
 */
public record Application(
    int fault,
    int number,
    long atMillis,
    long wallMillis,
    long latestMillis,
    NodeSet begun,
    NodeSet applied,
    NodeSet ended,
    NodeSet owed,
    NodeSet undone,
    SortedMap<String, String> details) {
  private static final int MAX_DETAILS = 9;
  private static final Comparator<Application> FIRST =
      Comparator.comparingLong(Application::atMillis).thenComparingLong(Application::wallMillis);

  public static Application of(FaultRecord deed) {
    NodeSet node = NodeSet.of(deed.node());
    return new Application(
        deed.fault(),
        deed.number(),
        deed.atMillis(),
        deed.wallMillis(),
        deed.latestMillis(),
        node,
        deed.applied() ? node : NodeSet.NONE,
        deed.untilMillis() != null ? node : NodeSet.NONE,
        deed.undo() != FaultRecord.Undo.NONE ? node : NodeSet.NONE,
        deed.undo() == FaultRecord.Undo.DONE ? node : NodeSet.NONE,
        new TreeMap<>(deed.detail().isEmpty() ? Map.of() : Map.of(deed.node(), deed.detail())));
  }

  /** What two records of the same application say together. */
  public Application merge(Application other) {
    Application first = BinaryOperator.minBy(FIRST).apply(this, other);
    TreeMap<String, String> told = new TreeMap<>(details);
    other.details.forEach(
        (node, text) -> told.merge(node, text, BinaryOperator.maxBy(String::compareTo)));
    while (told.size() > MAX_DETAILS) {
      told.pollLastEntry();
    }
    return new Application(
        fault,
        number,
        first.atMillis,
        first.wallMillis,
        Math.max(latestMillis, other.latestMillis),
        begun.plus(other.begun),
        applied.plus(other.applied),
        ended.plus(other.ended),
        owed.plus(other.owed),
        undone.plus(other.undone),
        told);
  }

  /** One for each node, with the times of the whole. */
  public List<FaultRecord> deeds() {
    return begun.names().stream().map(this::on).toList();
  }

  FaultRecord on(String node) {
    FaultRecord.Undo undo = owed.contains(node) ? FaultRecord.Undo.OWED : FaultRecord.Undo.NONE;
    return new FaultRecord(
        fault,
        number,
        node,
        atMillis,
        wallMillis,
        applied.contains(node),
        undone.contains(node) ? FaultRecord.Undo.DONE : undo,
        ended.contains(node) ? latestMillis : null,
        details.getOrDefault(node, ""));
  }
}
