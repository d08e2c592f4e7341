package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.harness.log.format.LogEntry;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The mark that each stream's writer drew for it. A log that has forgotten an id may grant it
 * again, and only the marks tell the two streams apart when a disk with the first comes back.
 */
public final class Births {
  private final Map<Long, LogEntry.Birth> known = new TreeMap<>();
  private boolean clashed;

  /** Takes the marks that come with some records, unless one is another stream's. */
  public boolean admit(Collection<LogEntry.Birth> births) {
    if (births.stream().anyMatch(one -> !known.getOrDefault(one.stream(), one).equals(one))) {
      clashed = true;
      return false;
    }
    births.forEach(one -> known.put(one.stream(), one));
    return true;
  }

  /** Whether two streams with one id have been met. */
  public boolean clashed() {
    return clashed;
  }

  /** A stream that is only sealed, or that an earlier release wrote, has none. */
  public List<LogEntry.Birth> of(Stream<Long> streams) {
    return streams.distinct().flatMap(stream -> Stream.ofNullable(known.get(stream))).toList();
  }

  public Collection<LogEntry.Birth> all() {
    return known.values();
  }
}
