package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.RefStoreLayout;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Where each storage node gets the commit log. Up to eight all pull from the commit leader. More
 * form two trees, since sending the log is what fills a machine's core. The primaries' tree hangs
 * from the leader, and that of the other copies from the last two primaries, which have the fewest
 * to feed. A node pulls only from the level above its own, so there is no cycle.
 *
 * <pre>
 * leader - primary-1 - primary-3, primary-4, primary-5
 *        - primary-2 - primary-6 - replica-1-1 - three more, which each feed three, and so on
 *                    - primary-7 - replica-1-2 - the same
 * </pre>
 */
final class FeedTree {
  private static final int MOST_WITHOUT_RELAYS = 8;
  private static final int ROOTS = 2;
  private static final int FAN_OUT = 3;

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
    IntFunction<List<Integer>> parents =
        i -> nodes.size() <= MOST_WITHOUT_RELAYS ? List.of() : parents(i, layout.shards());
    List<Source> above =
        parents.apply(index).stream().map(parent -> new Source(nodes.get(parent), false)).toList();
    boolean relays =
        IntStream.range(0, nodes.size()).anyMatch(i -> parents.apply(i).contains(index));
    boolean urgent = RefStoreLayout.roleOf(node).equals(RefStoreLayout.PRIMARY);
    return new Place(above.isEmpty() ? LEADER : above, commitNodes(false), relays, urgent);
  }

  /** A node's parent, then the siblings of that parent. None for a node that the leader feeds. */
  private static List<Integer> parents(int index, int primaries) {
    int tree = index < primaries ? 0 : primaries;
    int place = index - tree;
    if (place < ROOTS) {
      return tree == 0 ? List.of() : startingAt(place, primaries - ROOTS, ROOTS);
    }
    int parent = (place - ROOTS) / FAN_OUT;
    if (parent < ROOTS) {
      return startingAt(parent, tree, ROOTS);
    }
    int amongSiblings = (parent - ROOTS) % FAN_OUT;
    return startingAt(amongSiblings, tree + parent - amongSiblings, FAN_OUT);
  }

  private static List<Integer> startingAt(int start, int first, int count) {
    return IntStream.range(0, count).mapToObj(step -> first + (start + step) % count).toList();
  }

  private static List<Source> commitNodes(boolean leaderOnly) {
    return RefStoreLayout.COMMIT_NODES.stream().map(node -> new Source(node, leaderOnly)).toList();
  }
}
