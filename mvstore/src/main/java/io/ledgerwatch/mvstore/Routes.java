package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import java.util.ArrayList;
import java.util.List;

/** Which node of one copy holds which keys. */
final class Routes {
  private final List<KeyRange> partitions;
  private final List<String> nodes;
  private final Partitions finder;
  private final int[] nodeOfPartition;

  /** A part of a range that one node holds. */
  record Part(String node, KeyRange range) {}

  /**
   * Keys sorted by node, each node's in the order given.
   *
   * @param nodeOfKey for each key as it was given, an index into {@link #nodes}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Split(int[] nodeOfKey, List<Longs> keysOfNode) {}

  Routes(List<KeyRange> partitions, List<String> holders) {
    if (partitions.size() != holders.size()) {
      throw new IllegalArgumentException("each partition needs one node: " + holders);
    }
    this.partitions = partitions;
    nodes = holders.stream().distinct().toList();
    finder = new Partitions(partitions);
    nodeOfPartition = holders.stream().mapToInt(nodes::indexOf).toArray();
  }

  List<String> nodes() {
    return nodes;
  }

  /** The parts of a range, in key order. */
  List<Part> parts(KeyRange range) {
    List<Part> parts = new ArrayList<>();
    for (int i = 0; i < partitions.size(); i++) {
      String node = nodes.get(nodeOfPartition[i]);
      partitions.get(i).intersect(range).ifPresent(part -> parts.add(new Part(node, part)));
    }
    return parts;
  }

  Split split(long[] keys) {
    List<Longs> keysOfNode = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      keysOfNode.add(new Longs(keys.length * 5 / 4 / nodes.size()));
    }
    int[] nodeOfKey = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      nodeOfKey[i] = nodeOfPartition[finder.of(keys[i])];
      keysOfNode.get(nodeOfKey[i]).add(keys[i]);
    }
    return new Split(nodeOfKey, keysOfNode);
  }
}
