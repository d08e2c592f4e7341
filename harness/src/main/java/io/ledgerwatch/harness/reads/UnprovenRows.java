package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.judge.Text;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Finds the rows of a worker's read that need judging. A conditional write that commits proves the
 * value on which it was built, because the audit checks what that write replaced.
 *
 * @param writesDifferences whether an account's write commits whatever balance it meets
 */
record UnprovenRows(boolean writesDifferences) {
  private static final int NONE = -1;

  /** Takes a read, and what became of the transfers that were built on it. */
  int[] of(long[] keys, LatestRows read, Transactions built, Commits answers) {
    Long2LongHashMap firstWrites = new Long2LongHashMap(2 * keys.length, 0.6f, NONE);
    for (int t = 0; t < built.size(); t++) {
      if (answers.status(t).isCommitted()) {
        for (int write = built.firstWrite(t); write < built.endWrite(t); write++) {
          long key = built.keys().get(write);
          if (!built.isRead(write) && (!writesDifferences || Text.isSlot(key))) {
            firstWrites.putIfAbsent(key, write);
          }
        }
      }
    }
    return IntStream.range(0, keys.length)
        .filter(
            row -> {
              int write = (int) firstWrites.get(keys[row]);
              return write == NONE || !read.values().same(row, built.expected(), write);
            })
        .toArray();
  }
}
