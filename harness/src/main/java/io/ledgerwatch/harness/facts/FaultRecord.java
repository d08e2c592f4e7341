package io.ledgerwatch.harness.facts;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One application of a fault to one node, by the word of the launcher that made it. It is written
 * down before anything is done, and later records of it only add to the first.
 *
 * @param fault its index in the plan
 * @param number of the application, which grows with each of that fault
 * @param atMillis since load first started
 * @param wallMillis the same moment by that launcher's wall clock
 * @param applied whether it was seen to take effect
 * @param detail what was done that the plan does not say; may be empty
 */
public record FaultRecord(
    int fault,
    int number,
    String node,
    long atMillis,
    long wallMillis,
    boolean applied,
    Undo undo,
    @Nullable Long untilMillis,
    String detail) {

  /** Whether a command has to end it. Any other fault ends with its launcher's nodes. */
  public enum Undo {
    NONE,
    OWED,
    DONE
  }

  public static FaultRecord begun(
      int fault, int number, String node, long atMillis, long wallMillis) {
    return new FaultRecord(fault, number, node, atMillis, wallMillis, false, Undo.NONE, null, "");
  }

  public FaultRecord with(Undo now) {
    return new FaultRecord(
        fault, number, node, atMillis, wallMillis, applied, now, untilMillis, detail);
  }

  public FaultRecord seen(String how) {
    return new FaultRecord(fault, number, node, atMillis, wallMillis, true, undo, untilMillis, how);
  }

  public FaultRecord endedAt(long millis) {
    long until = Math.max(atMillis, millis);
    return new FaultRecord(fault, number, node, atMillis, wallMillis, applied, undo, until, detail);
  }

  /** What two records of the same deed say together. */
  public FaultRecord merge(FaultRecord other) {
    return new FaultRecord(
        fault,
        number,
        node,
        Math.max(atMillis, other.atMillis),
        Math.max(wallMillis, other.wallMillis),
        applied || other.applied,
        greater(undo, other.undo),
        untilMillis == null
            ? other.untilMillis
            : greater(untilMillis, Objects.requireNonNullElse(other.untilMillis, untilMillis)),
        greater(detail, other.detail));
  }

  /** Whether it is over without having taken effect, as when its host was away at its time. */
  public boolean wasSkipped() {
    return !applied && untilMillis != null;
  }

  long latestMillis() {
    return Objects.requireNonNullElse(untilMillis, atMillis);
  }

  private static <T extends Comparable<T>> T greater(T one, T other) {
    return BinaryOperator.<T>maxBy(Comparator.naturalOrder()).apply(one, other);
  }
}
