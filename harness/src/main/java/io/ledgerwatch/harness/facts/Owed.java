package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.judge.Setting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Answers "can this run pass?". It can only when {@link #undone} finds nothing in three lists:
 *
 * <ul>
 *   <li>The duties: each check on each copy. They follow from the plan and from what the store
 *       declares, and every leader lists them before it orders load. A duty is undone until facts
 *       show otherwise, so a check that never started, or gave up, bars a pass.
 *   <li>The debts: single tasks that came up during the run, until some node has done them.
 *   <li>What any other {@link Part} has seen and not yet explained.
 * </ul>
 *
 * <p>Nothing can excuse an item once it is listed. The close waits while it makes headway, and then
 * the run is inconclusive.
 *
 * @param duties the copies on which each check is owed
 * @param debts by id, the open ones, each with the reason to give if it stays open
 * @param paid the ids of the debts that are done
 * @param maxPauseMillis the load is owed too, with no longer pause than this
 */
public record Owed(
    Map<Duty, List<String>> duties,
    Map<String, Reason> debts,
    List<String> paid,
    long maxPauseMillis)
    implements Part<Owed> {
  public static final Owed NONE = new Owed(Map.of(), Map.of(), List.of(), Long.MAX_VALUE);

  /** What stands between a closing proof and a pass. */
  public static List<Reason> undone(Setting setting, Facts facts) {
    return facts.parts().stream()
        .flatMap(part -> part.doubts(setting, facts).stream())
        .distinct()
        .toList();
  }

  public static Owed duty(Duty duty, List<String> copies) {
    return new Owed(Map.of(duty, union(copies, List.of())), Map.of(), List.of(), Long.MAX_VALUE);
  }

  public static Owed noPauseOver(Duration limit) {
    return new Owed(Map.of(), Map.of(), List.of(), limit.toMillis());
  }

  static Owed debt(String id, Reason reason) {
    return new Owed(Map.of(), Map.of(id, reason), List.of(), Long.MAX_VALUE);
  }

  static Owed payment(String id) {
    return new Owed(Map.of(), Map.of(), List.of(id), Long.MAX_VALUE);
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    List<Reason> undone = new ArrayList<>(debts.values());
    duties.forEach(
        (duty, copies) -> copies.forEach(copy -> undone.addAll(duty.undone(copy, setting, facts))));
    Stoppages.tooLong(facts, maxPauseMillis).ifPresent(undone::add);
    return undone;
  }

  @Override
  public boolean objects() {
    return true;
  }

  @Override
  public Owed merge(Owed other) {
    Map<Duty, List<String>> planned = new TreeMap<>(duties);
    other.duties.forEach((duty, copies) -> planned.merge(duty, copies, Owed::union));
    List<String> done = union(paid, other.paid);
    Map<String, Reason> open = new TreeMap<>(debts);
    other.debts.forEach(
        (id, reason) ->
            open.merge(id, reason, BinaryOperator.minBy(Comparator.comparing(Reason::toString))));
    done.forEach(open::remove);
    return new Owed(planned, open, done, Math.min(maxPauseMillis, other.maxPauseMillis));
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }
}
