package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Transactions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Splits a batch into lists of transactions that may run side by side, each in its order. */
final class BatchSplitter {
  private BatchSplitter() {}

  /**
   * A chained write stays behind every earlier write to its row. Groups are filled to {@code size}
   * transactions, and a long chain makes a longer one.
   */
  static List<List<Integer>> of(Transactions batch, int size) {
    int[] first = firstOfChain(batch);
    List<List<Integer>> groups = new ArrayList<>();
    int[] groupOf = new int[batch.size()];
    int[] length = new int[batch.size()];
    IntStream.range(0, batch.size()).forEach(t -> length[root(first, t)]++);
    int promised = size;
    for (int t = 0; t < batch.size(); t++) {
      int root = root(first, t);
      if (root == t) {
        if (promised >= size) {
          groups.add(new ArrayList<>());
          promised = 0;
        }
        promised += length[t];
        groupOf[t] = groups.size() - 1;
      }
      groups.get(groupOf[root]).add(t);
    }
    return groups;
  }

  /** A forest in which each transaction leads to the first one that it must follow. */
  private static int[] firstOfChain(Transactions batch) {
    int[] first = IntStream.range(0, batch.size()).toArray();
    Map<Long, Integer> lastWriter = new HashMap<>();
    for (int w = 0; w < batch.keys().size(); w++) {
      if (batch.stamps().get(w) == Transactions.CHAINED) {
        lastWriter.put(batch.keys().get(w), -1);
      }
    }
    for (int t = 0; t < batch.size() && !lastWriter.isEmpty(); t++) {
      for (int w = batch.firstWrite(t); w < batch.endWrite(t); w++) {
        Integer earlier = lastWriter.replace(batch.keys().get(w), t);
        if (earlier != null && earlier >= 0) {
          int one = root(first, earlier);
          int other = root(first, t);
          first[Math.max(one, other)] = Math.min(one, other);
        }
      }
    }
    return first;
  }

  private static int root(int[] first, int transaction) {
    int at = transaction;
    while (first[at] != at) {
      first[at] = first[first[at]];
      at = first[at];
    }
    return at;
  }
}
