package io.ledgerwatch.mvstore;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Collected blocks that wait to be used again, since blocks that are made anew lengthen the heap's
 * collections. Those that only a stalled audit needed are let go.
 */
final class SpareBlocks {
  /** What a node collects at once at top speed. */
  private static final int MOST_BYTES = 128 << 20;

  /** A table is collected five times a second. */
  static final int COLLECTIONS_KEPT = 150;

  /** The one that has waited longest is last. */
  private final Deque<ChangeBlock> blocks = new ArrayDeque<>();

  private long bytes;
  private int collections;

  /** How many have lain untouched since the count of collections began. */
  private int untouched;

  long bytes() {
    return bytes;
  }

  void add(ChangeBlock block) {
    if (bytes < MOST_BYTES) {
      blocks.push(block);
      bytes += block.heapBytes();
    }
  }

  ChangeBlock take() {
    if (blocks.isEmpty()) {
      return new ChangeBlock(ChangeBlock.ROWS);
    }
    bytes -= blocks.element().heapBytes();
    untouched = Math.min(untouched, blocks.size() - 1);
    return blocks.pop();
  }

  void countACollection() {
    if (++collections == COLLECTIONS_KEPT) {
      for (; untouched > 0; untouched--) {
        bytes -= blocks.removeLast().heapBytes();
      }
      collections = 0;
      untouched = blocks.size();
    }
  }
}
