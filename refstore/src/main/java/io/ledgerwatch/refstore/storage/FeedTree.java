package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.RefStoreLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where each storage node gets the commit log. The first few pull from the commit leader, and each
 * node feeds as many more, primaries first. A node pulls only from the level above its own, so
 * there is no cycle.
 */
final class FeedTree {
  private static final int FAN_OUT = 8;
  private static final int PARENTS = 3;

  /** Whichever commit node leads. */
  static final List<Source> LEADER = commitNodes(true);

  private FeedTree() {}

  /** A node to pull from; {@code leaderOnly} is as in the feed's pull. */
  record Source(String node, boolean leaderOnly) {
    boolean isCommitNode() {
      return RefStoreLayout.COMMIT_NODES.contains(node);
    }

    /** Whether it answers only while it has the end of the log. Any commit node may be behind. */
    boolean isCurrent() {
      return leaderOnly || !isCommitNode();
    }
  }

  /**
   * One node's place.
   *
   * @param usual the sources to use if any of them answers, best first
   * @param fallbacks the sources that keep the whole log
   * @param relays whether other nodes may pull from it
   * @param urgent whether writers read from it, so that every millisecond of lag costs conflicts
   */
  record Place(List<Source> usual, List<Source> fallbacks, boolean relays, boolean urgent) {}

  static Place place(RefStoreLayout layout, String node) {
    List<String> nodes = layout.storageNodes();
    int index = nodes.indexOf(node);
    List<Source> usual =
        index < FAN_OUT
            ? LEADER
            : parents(index).mapToObj(parent -> new Source(nodes.get(parent), false)).toList();
    boolean relays =
        IntStream.range(FAN_OUT, nodes.size()).flatMap(FeedTree::parents).anyMatch(i -> i == index);
    boolean urgent = RefStoreLayout.roleOf(node).equals(RefStoreLayout.PRIMARY);
    return new Place(usual, commitNodes(false), relays, urgent);
  }

  /** A node's parent, then siblings of that parent. */
  private static IntStream parents(int index) {
    int parent = index / FAN_OUT - 1;
    int firstSibling = parent - parent % FAN_OUT;
    return IntStream.range(0, PARENTS)
        .map(step -> firstSibling + (parent + step * (1 + index % PARENTS)) % FAN_OUT);
  }

  private static List<Source> commitNodes(boolean leaderOnly) {
    return RefStoreLayout.COMMIT_NODES.stream().map(node -> new Source(node, leaderOnly)).toList();
  }
}
