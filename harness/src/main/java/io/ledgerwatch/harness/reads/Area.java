package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Partitions of one copy that one node reads.
 *
 * @param part its number among the areas of its copy, of which there are {@code parts}
 * @param readers the nodes that read it, each with the beats of silence for which it waits
 */
record Area(
    String copy, List<KeyRange> partitions, int part, int parts, Map<String, Integer> readers) {
  /** Only the reader of a whole copy can tell that a list of changes has half a transfer. */
  private static final int MOST_SHARDS_READ_WHOLE = 4;

  /** With a third of the nodes away, all of so many are away for one area in 6,561. */
  static final int READERS_IN_A_FLEET = 8;

  /** A fleet's candidates have other work, so a few read an area only once all others are gone. */
  private static final int CANDIDATES_PATIENCE = 50;

  /**
   * Every area of a store, in the same order on every node. The areas go by their keys and the
   * auditors by their cells, so a crew reads its own cell, and the next crew backs it.
   */
  static List<Area> of(RunSpec spec, Store store) {
    Roster roster = Roster.of(spec);
    List<String> pool = roster.isLarge() ? roster.relayed() : roster.auditors();
    // A copy that applies rows one at a time may show anything, unless its history says what.
    List<CopyCalls> copies =
        store.copies().stream()
            .map(copy -> new CopyCalls(store, copy))
            .filter(copy -> store.kind(copy.copy()).atomic() || copy.hasOwnPast())
            .toList();
    List<List<KeyRange>> slices = slices(store, (pool.size() - 1) / Math.max(1, copies.size()));
    List<Area> areas = new ArrayList<>();
    for (int i = 0; i < slices.size(); i++) {
      for (CopyCalls copy : copies) {
        // Any other copy is read in one snapshot of all its partitions.
        if (copy.hasOwnPast()) {
          areas.add(new Area(copy.copy(), slices.get(i), i, slices.size(), new TreeMap<>()));
        } else if (i == 0) {
          areas.add(new Area(copy.copy(), store.partitions(), 0, 1, new TreeMap<>()));
        }
      }
    }
    List<String> ring = new ArrayList<>(new Cells(spec).helpers(0).filter(pool::contains).toList());
    // The likely leader is spared if the others are enough.
    List<String> spared = ring.size() > areas.size() ? spec.auditors().subList(0, 1) : List.of();
    ring.removeAll(spared);
    for (int i = 0; i < areas.size(); i++) {
      List<String> turned = new ArrayList<>(ring);
      Collections.rotate(turned, -(i * ring.size() / areas.size()));
      Area area = areas.get(i);
      if (roster.isLarge()) {
        area.enlist(turned.stream().limit(READERS_IN_A_FLEET).toList(), 0);
        area.enlist(Roster.spaced(roster.relays(turned.get(0)), 1, 0), CANDIDATES_PATIENCE);
        area.enlist(Roster.spaced(roster.standIns(), 2, i), CANDIDATES_PATIENCE);
      } else {
        List.of(turned, spared, roster.standIns()).forEach(nodes -> area.enlist(nodes, 0));
      }
    }
    return areas;
  }

  /** Each has the same share of every table's partitions, which is how shards hold them. */
  private static List<List<KeyRange>> slices(Store store, int wanted) {
    Collection<List<KeyRange>> tables =
        store.partitions().stream()
            .collect(
                Collectors.groupingBy(
                    range -> Keys.table(range.from()), TreeMap::new, Collectors.toList()))
            .values();
    int shards = tables.stream().mapToInt(List::size).max().orElseThrow();
    int count = shards <= MOST_SHARDS_READ_WHOLE ? 1 : Math.max(1, Math.min(shards, wanted));
    List<List<KeyRange>> slices =
        Stream.<List<KeyRange>>generate(ArrayList::new).limit(count).toList();
    for (List<KeyRange> table : tables) {
      for (int i = 0; i < table.size(); i++) {
        slices.get(i * count / table.size()).add(table.get(i));
      }
    }
    return slices;
  }

  /** Whether this node reads the area only once all of its usual readers are gone. */
  boolean isLastResort(String node) {
    return readers.getOrDefault(node, 0) >= CANDIDATES_PATIENCE;
  }

  boolean wholeCopy() {
    return parts == 1;
  }

  private void enlist(List<String> nodes, int patience) {
    nodes.forEach(node -> readers.put(node, patience + readers.size()));
  }
}
