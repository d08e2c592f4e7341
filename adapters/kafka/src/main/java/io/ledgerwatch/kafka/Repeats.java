package io.ledgerwatch.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The records of one partition that are given with no commit, until the rows before them have been
 * given. Only the last of each row is kept, so a replay of any length fits.
 */
final class Repeats {
  private final NavigableMap<Long, RowEvent> byOffset = new TreeMap<>();
  private final Map<Long, Long> offsets = new HashMap<>();

  void add(RowEvent event, long offset) {
    overwritten(event.key(), offset);
    if (offsets.putIfAbsent(event.key(), offset) == null) {
      byOffset.put(offset, event);
    }
  }

  /** Says that a row has a record at this offset. */
  void overwritten(long key, long offset) {
    Long kept = offsets.get(key);
    if (kept != null && kept < offset) {
      byOffset.remove(offsets.remove(key));
    }
  }

  void takeBefore(long offset, Consumer<RowEvent> each) {
    while (first() < offset) {
      RowEvent event = byOffset.pollFirstEntry().getValue();
      offsets.remove(event.key());
      each.accept(event);
    }
  }

  /** The lowest offset, or the highest number if it is empty. */
  long first() {
    return byOffset.isEmpty() ? Long.MAX_VALUE : byOffset.firstKey();
  }
}
