package io.ledgerwatch.harness.facts;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where a copy's own history was replaced before it was read. That can pass only because a member's
 * history showed the same commits, which {@link HistoryCoverage} requires.
 *
 * @param copies for each, the stretches that only a later snapshot of it checks, in order
 * @param followers those that borrow a member's history, and whose own writes have no positions in
 *     it
 */
public record SnapshotOnly(Map<String, List<Between>> copies, List<String> followers)
    implements Part<SnapshotOnly> {
  static final SnapshotOnly NONE = new SnapshotOnly(Map.of(), List.of());

  /** Beyond these, the oldest are told as one, with what lies between them. */
  private static final int MAX_STRETCHES = 20;

  /** Positions on the members. */
  public record Between(long after, long through) {}

  public static Facts of(String copy, long after, long through) {
    return Facts.of(
        new SnapshotOnly(Map.of(copy, List.of(new Between(after, through))), List.of()));
  }

  public static Facts ofFollower(String follower) {
    return Facts.of(new SnapshotOnly(Map.of(), List.of(follower)));
  }

  @Override
  public SnapshotOnly merge(SnapshotOnly other) {
    Map<String, List<Between>> both = new TreeMap<>(copies);
    other.copies.forEach((copy, its) -> both.merge(copy, its, SnapshotOnly::union));
    return new SnapshotOnly(
        both,
        Stream.concat(followers.stream(), other.followers.stream()).distinct().sorted().toList());
  }

  Stream<String> sentences() {
    String text =
        "%s had no history from version %d to %d, so that stretch of it was checked by snapshot only.";
    return Stream.concat(
        copies.entrySet().stream()
            .flatMap(
                its ->
                    its.getValue().stream()
                        .map(one -> text.formatted(its.getKey(), one.after, one.through))),
        followers.stream()
            .map("%s was replaced, so its last writes before that were not checked."::formatted));
  }

  private static List<Between> union(List<Between> some, List<Between> others) {
    Deque<Between> all = new ArrayDeque<>();
    for (Between next :
        Stream.concat(some.stream(), others.stream())
            .sorted(Comparator.comparingLong(Between::after))
            .toList()) {
      Between from =
          !all.isEmpty() && next.after <= all.getLast().through ? all.removeLast() : next;
      all.add(new Between(from.after, Math.max(from.through, next.through)));
    }
    while (all.size() > MAX_STRETCHES) {
      all.addFirst(new Between(all.removeFirst().after, all.removeFirst().through));
    }
    return List.copyOf(all);
  }
}
