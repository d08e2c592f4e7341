package io.ledgerwatch.harness.facts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Cuts a long list into {@link Part#slices}, so that a change to one item changes one slice. */
public final class Buckets {
  private static final int LEAST_ITEMS = 8;
  private static final int MOST = 32;

  private Buckets() {}

  /** Items with one key share a slice, and keep their order in it. No items make no slice. */
  public static <T, P> Stream<P> of(
      Collection<T> items, ToLongFunction<T> key, Function<List<T>, P> slice) {
    int count = Integer.highestOneBit(Math.max(1, Math.min(MOST, items.size() / LEAST_ITEMS)));
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> new SplittableRandom(key.applyAsLong(item)).nextInt(count),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(slice);
  }

  /** Cuts a list wherever its key changes. For a list that grows at one end, in the key's order. */
  public static <T, P> Stream<P> inRuns(
      List<T> items, ToLongFunction<T> key, Function<List<T>, P> slice) {
    List<P> runs = new ArrayList<>();
    for (int from = 0, to = 1; from < items.size(); from = to++) {
      long same = key.applyAsLong(items.get(from));
      while (to < items.size() && key.applyAsLong(items.get(to)) == same) {
        to++;
      }
      runs.add(slice.apply(List.copyOf(items.subList(from, to))));
    }
    return runs.stream();
  }
}
