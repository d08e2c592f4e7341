package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Heartbeat;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The close's list of work, and how far any leader has got with each item. Only an item that gets
 * further than it ever was is progress, so no change of the lead and no repeated work can keep a
 * close going. The items are a few for each copy, side check and area of reading.
 *
 * @param last null until a last heartbeat has been named
 * @param done by the name of each item that has been begun
 */
public record CloseWork(@Nullable Last last, Map<String, Done> done) implements Part<CloseWork> {
  public static final CloseWork NONE = new CloseWork(null, Map.of());

  /**
   * The heartbeat through which the close checks the store.
   *
   * @param recorded how many transfers the closed log had when it was sent; negative if the log was
   *     still open
   * @param pulse the {@link FaultRecords#pulse} then
   * @param horizon the ordinal of the first heartbeat that was named after those transfers and
   *     faults. The list ends there, even if a later heartbeat has to stand in for that one
   * @param verified whether an audit that owed all the checks of the close has verified it
   */
  public record Last(
      Heartbeat heartbeat, long recorded, long pulse, long horizon, boolean verified) {
    private static final Comparator<Last> LATER =
        Comparator.comparingLong((Last one) -> one.heartbeat.ordinal())
            .thenComparing(Last::verified)
            .thenComparing(Last::toString);

    public Last asVerified() {
      return new Last(heartbeat, recorded, pulse, horizon, true);
    }
  }

  /** The furthest that an item has got, and the {@link RunClock#waitedMillis} when it got there. */
  public record Done(long amount, long atMillis) {
    private static final Comparator<Done> FURTHER =
        Comparator.comparingLong(Done::amount).thenComparingLong(one -> -one.atMillis);
  }

  public CloseWork {
    done = new TreeMap<>(done);
  }

  /** The ordinal of the heartbeat at which the list ends; 0 until one has been named. */
  public long horizon() {
    return last == null ? 0 : last.horizon;
  }

  /** The news of a last heartbeat. Only further transfers or faults begin a new list. */
  public CloseWork naming(Heartbeat heartbeat, long recorded, long pulse) {
    boolean more = last == null || recorded > last.recorded || pulse > last.pulse;
    long horizon = more ? heartbeat.ordinal() : horizon();
    return new CloseWork(new Last(heartbeat, recorded, pulse, horizon, false), Map.of());
  }

  /** The same list, with what an audit has done by some time. */
  public CloseWork with(WorkDone more, long atMillis) {
    Map<String, Done> items = new TreeMap<>();
    more.items().forEach((item, amount) -> items.put(item, new Done(amount, atMillis)));
    return merge(new CloseWork(last, items));
  }

  /** How far an item has got; 0 if it has not been begun. */
  public long amount(String item) {
    Done one = done.get(item);
    return one == null ? 0 : one.amount;
  }

  /** For how long an item has stood where it is; no time if it has not been begun. */
  public static Duration since(String item, Facts facts) {
    Done one = facts.part(NONE).done.get(item);
    return Duration.ofMillis(one == null ? 0 : facts.clock().waitedMillis() - one.atMillis);
  }

  /** When any item last got further. */
  public OptionalLong movedAt() {
    return done.values().stream().mapToLong(Done::atMillis).max();
  }

  @Override
  public CloseWork merge(CloseWork other) {
    if (horizon() != other.horizon()) {
      return horizon() > other.horizon() ? this : other;
    }
    Map<String, Done> both = new TreeMap<>(done);
    other.done.forEach((item, its) -> both.merge(item, its, BinaryOperator.maxBy(Done.FURTHER)));
    return new CloseWork(
        last == null || other.last == null
            ? last
            : BinaryOperator.maxBy(Last.LATER).apply(last, other.last),
        both);
  }
}
