package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest closure of each of one group's streams. Each change has a number, so that others can
 * ask for just what they have not seen.
 */
public final class Closures {
  /** About how many transfers and streams one page of changes holds. */
  private static final int PAGE_SIZE = 100_000;

  /**
   * Closures that changed.
   *
   * @param through the number of the last change that is included
   * @param more whether there are later ones
   */
  public record Changes(List<Closure> closures, long through, boolean more) {
    public static final Changes NONE = new Changes(List.of(), 0, false);

    public static Changes read(In in) {
      return new Changes(
          Codec.list(in, from -> (Closure) LogEntry.read(from)), in.unsigned(), in.flag());
    }

    public Out write(Out out) {
      return Codec.write(out, closures, Closure::write).unsigned(through).flag(more);
    }
  }

  private record Kept(Closure closure, long change) {}

  private final Map<Long, Kept> byStream = new HashMap<>();
  private final NavigableMap<Long, Closure> byChange = new TreeMap<>();
  private long lastChange;

  public Closure of(long stream) {
    Kept kept = byStream.get(stream);
    return kept == null ? Closure.none(stream) : kept.closure();
  }

  public boolean isRetired(long stream) {
    Kept kept = byStream.get(stream);
    return kept != null && kept.closure().retiredAt() != null;
  }

  /** Whether it says anything that is not known here. */
  public boolean isNews(Closure closure) {
    Closure known = of(closure.stream());
    return !known.merge(closure).equals(known);
  }

  /** Merges it with what is known of its stream, and returns the result. */
  public Closure add(Closure closure) {
    Closure known = of(closure.stream());
    Closure merged = known.merge(closure);
    if (!merged.equals(known)) {
      Kept kept = new Kept(merged, ++lastChange);
      Kept before = byStream.put(closure.stream(), kept);
      if (before != null) {
        byChange.remove(before.change());
      }
      byChange.put(kept.change(), kept.closure());
    }
    return of(closure.stream());
  }

  public Collection<Closure> all() {
    return byChange.values();
  }

  long lastChange() {
    return lastChange;
  }

  public Changes after(long change) {
    List<Closure> page = new ArrayList<>();
    long through = change;
    int size = 0;
    for (Map.Entry<Long, Closure> next : byChange.tailMap(change, false).entrySet()) {
      if (size >= PAGE_SIZE) {
        break;
      }
      page.add(next.getValue());
      through = next.getKey();
      size +=
          2 + 2 * next.getValue().settlements().size() + next.getValue().stint().inherited().size();
    }
    return new Changes(page, through, through < lastChange);
  }
}
