package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import java.util.ArrayList;
import java.util.Arrays;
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
    int[] nodeOfKey = new int[keys.length];
    int[] counts = new int[nodes.size()];
    for (int i = 0; i < keys.length; i++) {
      nodeOfKey[i] = nodeOfPartition[finder.of(keys[i])];
      counts[nodeOfKey[i]]++;
    }
    Longs[] keysOfNode = Arrays.stream(counts).mapToObj(Longs::new).toArray(Longs[]::new);
    deal(keys, nodeOfKey, keysOfNode);
    return new Split(nodeOfKey, List.of(keysOfNode));
  }

  private static void deal(long[] keys, int[] nodeOfKey, Longs[] keysOfNode) {
    for (int i = 0; i < keys.length; i++) {
      keysOfNode[nodeOfKey[i]].add(keys[i]);
    }
  }
}
