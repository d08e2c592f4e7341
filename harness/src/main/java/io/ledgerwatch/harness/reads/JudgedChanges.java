package io.ledgerwatch.harness.reads;

import io.ledgerwatch.harness.facts.Buckets;
import io.ledgerwatch.harness.facts.Part;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which {@link BalanceChange}s the audit has dealt with. Their nodes may forget them, and a leader
 * that no longer has their history can tell them from those that nobody has judged.
 *
 * @param numbers for each origin, in order, with no two spans that touch
 */
public record JudgedChanges(Map<String, List<Numbers>> numbers) implements Part<JudgedChanges> {
  public static final JudgedChanges NONE = new JudgedChanges(Map.of());

  /** All from the first through the last. */
  public record Numbers(long first, long last) {}

  public static JudgedChanges of(Collection<BalanceChange.Serial> serials) {
    Map<String, List<Numbers>> single = new TreeMap<>();
    serials.forEach(
        one ->
            single
                .computeIfAbsent(one.origin(), first -> new ArrayList<>())
                .add(new Numbers(one.number(), one.number())));
    single.replaceAll((origin, its) -> union(its, List.of()));
    return new JudgedChanges(single);
  }

  public boolean has(BalanceChange.Serial serial) {
    return numbers.getOrDefault(serial.origin(), List.of()).stream()
        .anyMatch(span -> span.first <= serial.number() && serial.number() <= span.last);
  }

  @Override
  public JudgedChanges merge(JudgedChanges other) {
    Map<String, List<Numbers>> both = new TreeMap<>(numbers);
    other.numbers.forEach((origin, its) -> both.merge(origin, its, JudgedChanges::union));
    return new JudgedChanges(both);
  }

  /** Most origins of a long night are processes that have ended, and those need not travel. */
  @Override
  public List<JudgedChanges> slices() {
    return numbers.isEmpty()
        ? List.of(this)
        : Buckets.of(numbers.keySet(), String::hashCode, this::only).toList();
  }

  private JudgedChanges only(List<String> origins) {
    Map<String, List<Numbers>> some = new TreeMap<>();
    origins.forEach(origin -> some.put(origin, numbers.get(origin)));
    return new JudgedChanges(some);
  }

  private static List<Numbers> union(List<Numbers> some, List<Numbers> others) {
    Deque<Numbers> union = new ArrayDeque<>();
    Stream.concat(some.stream(), others.stream())
        .sorted(Comparator.comparingLong(Numbers::first))
        .forEachOrdered(
            next -> {
              boolean touches = !union.isEmpty() && next.first <= union.getLast().last + 1;
              Numbers before = touches ? union.removeLast() : next;
              union.add(new Numbers(before.first, Math.max(before.last, next.last)));
            });
    return List.copyOf(union);
  }
}
