package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.Arming;

/** What an entry of the commit log says. It takes the last versions of its {@link Chunk}. */
public sealed interface CommitEntry {
  /** How many versions it takes; at least one. */
  default int versions() {
    return 1;
  }

  /**
   * Transactions, each with a version of its own. One may have no writes.
   *
   * @param ends for each transaction, the index after its last write
   * @param values for each write, the new value; absent deletes the row
   */
  record Writes(Longs ends, Longs keys, Values values) implements CommitEntry {
    @Override
    public int versions() {
      return ends.size();
    }
  }

  /** Gives a value to every key of the range that has no row. */
  @SuppressWarnings("ArrayRecordComponent")
  record Fill(KeyRange range, byte[] value) implements CommitEntry {}

  /**
   * Arms a switch, and changes no row. Each {@link Arming#id} is in the log at most once.
   *
   * @param largestAmount of any transfer before it
   */
  record Arm(Arming arming, long largestAmount) implements CommitEntry {
    public Arm(Arming arming) {
      this(arming, 0);
    }
  }

  /** Takes every row back to where it was when this order was armed, or to nothing. */
  record GoBack(Arming arming) implements CommitEntry {}
}
