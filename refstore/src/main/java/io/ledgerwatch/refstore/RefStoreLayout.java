package io.ledgerwatch.refstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes of a reference store, and which keys each storage node holds. Shards are numbered from
 * 1. Each holds a slice of the accounts table and a slice of the receipts table, and shard 1 also
 * holds the markers.
 *
 * @param accountSplits the first key of the accounts table in shard 2, in shard 3, and so on
 * @param receiptSplits the same for the receipts table
 * @param rowHistory whether the adapter offers row history
 * @param historyBudgetBytes how much history each storage node may keep
 */
public record RefStoreLayout(
    List<Long> accountSplits,
    List<Long> receiptSplits,
    int gateways,
    boolean rowHistory,
    long historyBudgetBytes,
    long seed,
    Mode mode,
    int commitGroups) {
  public static final String PRIMARY = "primary";
  public static final String FOLLOWER = "follower";
  public static final List<String> COPIES = List.of(PRIMARY, "replica-1", "replica-2", FOLLOWER);

  /** The first commit group, whose leader resolves conflicts for all. */
  public static final List<String> COMMIT_NODES = commitNodes(1);

  /** The receipt slots of one worker share the bits of their index from this one up. */
  private static final int WORKER_SHIFT = 36;

  /** A layout that spreads the accounts, and the workers' receipts, evenly over the shards. */
  public static RefStoreLayout of(
      int shards,
      long accounts,
      int workers,
      int gateways,
      boolean rowHistory,
      long historyBudgetBytes,
      long seed) {
    List<Long> accountSplits = new ArrayList<>();
    List<Long> receiptSplits = new ArrayList<>();
    for (long below = 1; below < shards; below++) {
      accountSplits.add(Keys.of(Keys.ACCOUNTS, Math.multiplyExact(accounts, below) / shards));
      receiptSplits.add(Keys.of(Keys.RECEIPTS, (workers * below / shards) << WORKER_SHIFT));
    }
    return new RefStoreLayout(
        accountSplits,
        receiptSplits,
        gateways,
        rowHistory,
        historyBudgetBytes,
        seed,
        Mode.PLAIN,
        1);
  }

  public RefStoreLayout in(Mode other) {
    return new RefStoreLayout(
        accountSplits,
        receiptSplits,
        gateways,
        rowHistory,
        historyBudgetBytes,
        seed,
        other,
        commitGroups);
  }

  public RefStoreLayout withCommitGroups(int groups) {
    return new RefStoreLayout(
        accountSplits, receiptSplits, gateways, rowHistory, historyBudgetBytes, seed, mode, groups);
  }

  /** The three nodes of a commit group. Groups are numbered from 1. */
  public static List<String> commitNodes(int group) {
    return numbered("commit", 3 * group).subList(3 * group - 3, 3 * group);
  }

  public static int commitGroupOf(String node) {
    return (numberOf(node) + 2) / 3;
  }

  public List<String> allCommitNodes() {
    return numbered("commit", 3 * commitGroups);
  }

  public int shards() {
    return accountSplits.size() + 1;
  }

  /** The shard that holds a key. */
  public int shardOf(long key) {
    return switch (Keys.table(key)) {
      case Keys.ACCOUNTS -> 1 + splitsUpTo(accountSplits, key);
      case Keys.RECEIPTS -> 1 + splitsUpTo(receiptSplits, key);
      default -> 1;
    };
  }

  /** The ranges of one shard in key order. A shard of a tiny store may have none. */
  public List<KeyRange> ranges(int shard) {
    List<KeyRange> ranges = new ArrayList<>();
    ranges.add(slice(Keys.ACCOUNTS, accountSplits, shard));
    ranges.add(slice(Keys.RECEIPTS, receiptSplits, shard));
    if (shard == 1) {
      ranges.add(KeyRange.table(Keys.MARKERS));
    }
    return ranges.stream().filter(range -> range.from() < range.to()).toList();
  }

  /** The ranges of all shards, in key order. */
  public List<KeyRange> partitions() {
    return IntStream.rangeClosed(1, shards())
        .boxed()
        .flatMap(shard -> ranges(shard).stream())
        .sorted((a, b) -> Long.compare(a.from(), b.from()))
        .toList();
  }

  public static String storageNode(String copy, int shard) {
    return copy + "-" + shard;
  }

  /** What a node's name says that it is: {@code commit}, {@code gateway}, or a copy's name. */
  public static String roleOf(String node) {
    return node.substring(0, node.lastIndexOf('-'));
  }

  /** The number that ends a node's name. For a storage node it is the shard. */
  public static int numberOf(String node) {
    return Integer.parseInt(node.substring(node.lastIndexOf('-') + 1));
  }

  public List<String> storageNodes() {
    return COPIES.stream().flatMap(copy -> numbered(copy, shards()).stream()).toList();
  }

  public List<String> gatewayNodes() {
    return numbered("gateway", gateways);
  }

  public List<String> nodes() {
    List<String> nodes = new ArrayList<>(allCommitNodes());
    nodes.addAll(storageNodes());
    nodes.addAll(gatewayNodes());
    return Collections.unmodifiableList(nodes);
  }

  private static List<String> numbered(String role, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> role + "-" + number).toList();
  }

  private static KeyRange slice(int table, List<Long> splits, int shard) {
    KeyRange whole = KeyRange.table(table);
    return new KeyRange(
        shard == 1 ? whole.from() : splits.get(shard - 2),
        shard > splits.size() ? whole.to() : splits.get(shard - 1));
  }

  /** Splits may repeat, which rules out the library's binary search. */
  private static int splitsUpTo(List<Long> splits, long key) {
    int low = 0;
    int high = splits.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (splits.get(middle) <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
