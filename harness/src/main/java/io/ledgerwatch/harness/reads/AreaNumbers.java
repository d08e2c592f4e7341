package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.harness.RunSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells in which of its copy's areas a piece lies. Readers list each area by itself. */
public final class AreaNumbers {
  /** For each copy, the area of each partition, by the partition's first key. */
  private final Map<String, NavigableMap<Long, Integer>> byCopy = new HashMap<>();

  public AreaNumbers(RunSpec spec, Store store) {
    for (Area area : Area.of(spec, store)) {
      NavigableMap<Long, Integer> its =
          byCopy.computeIfAbsent(area.copy(), none -> new TreeMap<>());
      area.partitions().forEach(partition -> its.put(partition.from(), area.part()));
    }
  }

  /** A copy that has no readers counts as one area, with the number 0. */
  public int of(Piece piece) {
    NavigableMap<Long, Integer> its = byCopy.get(piece.copy());
    Map.Entry<Long, Integer> partition = its == null ? null : its.floorEntry(piece.range().from());
    return partition == null ? 0 : partition.getValue();
  }
}
