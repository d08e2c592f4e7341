package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes that this process has read from one shard. A shard that is restored as
 * MongoDB's manual says begins a new oplog, and nothing on it tells how old its rows are. Held
 * against these changes, the rows themselves do. Thread-safe.
 */
final class SeenChanges {
  private static final int MAX_STRETCHES = 16;

  private static final Comparator<Stretch> BY_LENGTH =
      Comparator.comparingInt(one -> one.changes.size());

  /** What a change takes in memory, beside its values. */
  private static final int CHANGE_BYTES = 80;

  @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
  record Change(long version, long key, byte @Nullable [] before, byte @Nullable [] after) {
    int bytes() {
      return CHANGE_BYTES
          + (before == null ? 0 : before.length)
          + (after == null ? 0 : after.length);
    }
  }

  /** All changes above a version that a restored shard has kept. It lacks every later one. */
  record Kept(long after, List<Change> changes) {
    long through() {
      return changes.get(changes.size() - 1).version;
    }
  }

  /** Every change above one version, and up to another. */
  private static final class Stretch {
    final Deque<Change> changes = new ArrayDeque<>();
    long after;
    long through;

    Stretch(long start) {
      after = start;
      through = start;
    }
  }

  private final List<Stretch> stretches = new ArrayList<>();
  private long freeBytes;

  SeenChanges(long maxBytes) {
    freeBytes = maxBytes;
  }

  /** Takes all changes of these versions. Several feeds may give the same ones. */
  synchronized void add(long after, long through, Changes changes) {
    Stretch stretch =
        stretches.stream()
            .filter(one -> one.after <= after && after <= one.through)
            .findFirst()
            .orElseGet(() -> begin(after));
    for (int i = 0; i < changes.size(); i++) {
      long version = changes.versions().get(i);
      long key = changes.keys().get(i);
      if (version > stretch.through) {
        stretch.changes.add(
            new Change(version, key, changes.before().get(i), changes.after().get(i)));
        freeBytes -= stretch.changes.getLast().bytes();
      }
    }
    stretch.through = Math.max(stretch.through, through);
    for (Stretch oldest : stretches) {
      while (!oldest.changes.isEmpty()
          && (freeBytes < 0 || oldest.changes.getFirst().version == oldest.after)) {
        Change dropped = oldest.changes.remove();
        oldest.after = dropped.version;
        freeBytes += dropped.bytes();
      }
    }
  }

  private Stretch begin(long after) {
    if (stretches.size() == MAX_STRETCHES) {
      Stretch shortest = stretches.stream().min(BY_LENGTH).orElseThrow();
      stretches.remove(shortest);
      freeBytes += shortest.changes.stream().mapToLong(Change::bytes).sum();
    }
    Stretch begun = new Stretch(after);
    stretches.add(begun);
    return begun;
  }

  /**
   * Finds the commit after which a shard's rows were as they are at the start of its new oplog.
   * Nothing unless exactly one fits, and a later commit is known to be gone.
   *
   * @param rows gives the values that the named rows have at that start
   */
  Optional<Kept> keptAt(long start, Function<List<String>, Map<String, byte[]>> rows) {
    return longestBelow(start).flatMap(seen -> fit(seen, rows));
  }

  private synchronized Optional<Kept> longestBelow(long start) {
    return stretches.stream()
        .filter(one -> one.through < start)
        .max(BY_LENGTH)
        .map(one -> new Kept(one.after, List.copyOf(one.changes)));
  }

  /** Replays the changes, and notes after which commits no row differs from the shard's. */
  private static Optional<Kept> fit(Kept seen, Function<List<String>, Map<String, byte[]>> rows) {
    List<Change> all = seen.changes;
    Map<String, byte @Nullable []> first = new HashMap<>();
    for (int i = all.size() - 1; i >= 0; i--) {
      first.put(Keys.name(all.get(i).key), all.get(i).before);
    }
    Map<String, byte[]> held = rows.apply(List.copyOf(first.keySet()));
    Set<String> differing = new HashSet<>();
    BiConsumer<String, byte @Nullable []> write =
        (name, value) -> {
          if (Arrays.equals(value, held.get(name))) {
            differing.remove(name);
          } else {
            differing.add(name);
          }
        };
    first.forEach(write);
    List<Integer> fits = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      Change change = all.get(i);
      if (differing.isEmpty() && (i == 0 || all.get(i - 1).version < change.version)) {
        fits.add(i);
      }
      write.accept(Keys.name(change.key), change.after);
    }
    // Rows that fit either end of the stretch may be from any time beyond that end.
    return fits.size() == 1 && fits.get(0) > 0 && !differing.isEmpty()
        ? Optional.of(new Kept(seen.after, all.subList(0, fits.get(0))))
        : Optional.empty();
  }
}
