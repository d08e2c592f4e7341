package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.LastPlaces;
import java.util.Arrays;

/**
 * Finds the rows of a worker's read that need judging. A conditional write that commits proves the
 * value on which it was built, because the audit checks what that write replaced.
 *
 * @param writesDifferences whether an account's write commits whatever balance it meets
 */
record UnprovenRows(boolean writesDifferences) {
  /** Takes a read, and what became of the transfers that were built on it. */
  int[] of(long[] keys, LatestRows read, Transactions built, Commits answers) {
    LastPlaces firstWrites = firstWrites(built, answers);
    int[] rows = new int[keys.length];
    int count = 0;
    for (int row = 0; row < keys.length; row++) {
      int write = firstWrites.of(keys[row]);
      if (write == LastPlaces.NONE || !read.values().same(row, built.expected(), write)) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }

  /** The writes that prove a value. They are put last first, so each key keeps its first. */
  private LastPlaces firstWrites(Transactions built, Commits answers) {
    long[] keys = built.keys().toArray();
    LastPlaces places = new LastPlaces(keys, keys.length);
    for (int t = built.size() - 1; t >= 0; t--) {
      if (answers.status(t).isCommitted()) {
        for (int write = built.endWrite(t) - 1; write >= built.firstWrite(t); write--) {
          if (!built.isRead(write) && (!writesDifferences || Text.isSlot(keys[write]))) {
            places.put(write);
          }
        }
      }
    }
    return places;
  }
}
