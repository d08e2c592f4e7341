package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Partitions of one copy that one node reads.
 *
 * @param wholeCopy whether they are all of the copy's
 */
record Area(String copy, List<KeyRange> partitions, boolean wholeCopy) {
  private static final int PARTITIONS_PER_AREA = 32;

  /** Each area asks for its copy's newest position, which may take a call to every partition. */
  private static final int MAX_AREAS_PER_COPY = 8;

  /** Every area of a store, in the same order on every node. */
  static List<Area> of(Store store) {
    List<KeyRange> all = store.partitions();
    int count = Math.min(MAX_AREAS_PER_COPY, (all.size() - 1) / PARTITIONS_PER_AREA + 1);
    List<Area> areas = new ArrayList<>();
    for (String copy : store.copies()) {
      for (int i = 0; i < count; i++) {
        List<KeyRange> part = all.subList(i * all.size() / count, (i + 1) * all.size() / count);
        areas.add(new Area(copy, part, count == 1));
      }
    }
    return areas;
  }
}
