package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.ShardRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where each storage node gets its rows of the commit log. With one or two shards, all pull from
 * the commit leader. More form blocks, as many as each has shards, so that no node answers many
 * pulls or carries much of the log. A block's first primary pulls for all of it.
 *
 * <pre>
 * leader - primary-1 (shards 1 to 3) - primary-2 - replica-1-2, replica-2-2, follower-2
 *                                    - primary-3 - the other copies of shard 3
 *                                    - the other copies of shard 1
 *        - primary-4 (shards 4 to 6) - the same
 * </pre>
 */
final class FeedTree {
  private static final int MOST_SHARDS_WITHOUT_RELAYS = 2;
  private static final int MOST_SHARDS_WITHOUT_BLOCKS = 4;

  /** With several commit groups it heads the blocks, as that would fill a busy primary's core. */
  private static final String MERGING_COPY = RefStoreLayout.COPIES.get(1);

  /** Whichever commit node leads. */
  static final List<Source> LEADER = commitNodes(true);

  /** Stands for the leaders of several commit groups together. */
  static final Source ALL_GROUPS = new Source("commit groups", true);

  private FeedTree() {}

  /** A node to pull from; {@code leaderOnly} is as in the feed's pull. */
  record Source(String node, boolean leaderOnly) {
    boolean isCommitNode() {
      return equals(ALL_GROUPS) || RefStoreLayout.COMMIT_NODES.contains(node);
    }

    /** Whether it answers only while it has the end of the log. Any commit node may be behind. */
    boolean isCurrent() {
      return leaderOnly || !isCommitNode();
    }
  }

  /**
   * One node's place.
   *
   * @param shards those whose rows it pulls
   * @param usual the sources to use if any of them answers, best first
   * @param fallbacks the sources that keep the whole log
   * @param relays whether other nodes may pull from it
   * @param urgent whether writers read from it, so that every millisecond of lag costs conflicts
   */
  record Place(
      ShardRange shards,
      List<Source> usual,
      List<Source> fallbacks,
      boolean relays,
      boolean urgent) {
    /**
     * The least time between two searches for a commit leader, until the first has been heard. The
     * whole tree's calls would take half of the core of a commit node that is still starting.
     */
    Duration firstSearchGap() {
      return usual.get(0).isCommitNode() ? Duration.ZERO : Duration.ofSeconds(2);
    }
  }

  static Place place(RefStoreLayout layout, String node) {
    int count = layout.shards();
    int shard = RefStoreLayout.numberOf(node);
    boolean primary = RefStoreLayout.roleOf(node).equals(RefStoreLayout.PRIMARY);
    boolean relayed = count > MOST_SHARDS_WITHOUT_RELAYS;
    int block = count <= MOST_SHARDS_WITHOUT_BLOCKS ? 1 : (int) Math.ceil(Math.sqrt(count));
    boolean grouped = layout.commitGroups() > 1;
    String head =
        RefStoreLayout.storageNode(
            grouped && block > 1 ? MERGING_COPY : RefStoreLayout.PRIMARY,
            shard - (shard - 1) % block);
    boolean first = node.equals(head);
    Source above =
        new Source(
            primary ? head : RefStoreLayout.storageNode(RefStoreLayout.PRIMARY, shard), false);
    List<Source> leader = grouped ? List.of(ALL_GROUPS) : LEADER;
    return new Place(
        new ShardRange(shard, first ? shard + block - 1 : shard),
        first || !relayed ? leader : Stream.concat(Stream.of(above), leader.stream()).toList(),
        grouped ? List.of() : commitNodes(false),
        (primary || first) && relayed,
        primary || first);
  }

  private static List<Source> commitNodes(boolean leaderOnly) {
    return RefStoreLayout.COMMIT_NODES.stream().map(node -> new Source(node, leaderOnly)).toList();
  }
}
