package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.feed.Numbers;
import org.jspecify.annotations.Nullable;

/**
 * The {@code relative} style, in which a write to an account stands for its difference. The leader
 * holds no table for that. An account that has not changed since the client read it has the balance
 * that the client expects. One that has changed was written lately, so the leader remembers what it
 * wrote there. Where it does not, as just after an election, it refuses the transaction.
 *
 * <pre>
 * a place: | key | the version that wrote it | balance |
 * </pre>
 */
final class Differences {
  private static final int PLACE_BITS = 18;
  private static final int WORDS = 3;

  private final RecentWrites recent;
  private final long[] places = new long[WORDS << PLACE_BITS];

  Differences(RecentWrites recent) {
    this.recent = recent;
  }

  /** Remembers the balances that a draft has written, from one write on. */
  void note(Draft draft, int firstNew) {
    for (int write = firstNew; write < draft.size(); write++) {
      long key = draft.key(write);
      if (Keys.table(key) == Keys.ACCOUNTS) {
        int at = place(key);
        places[at] = key;
        places[at + 1] = recent.lastWrittenBy(key);
        places[at + 2] = draft.number(write);
      }
    }
  }

  /**
   * The same transaction as if its client had just read its accounts. It is null if an account
   * would be overdrawn or is not remembered, or if any other row has changed.
   */
  @Nullable Transactions rebase(Attempt attempt, Draft draft) {
    Transactions batch = attempt.batch();
    Transactions rebased = new Transactions(attempt.end() - attempt.first());
    for (int write = attempt.first(); write < attempt.end(); write++) {
      if (draft.conflictsWith(batch, write)) {
        long difference = attempt.difference(write);
        long balance = difference == 0 ? Numbers.NONE : balance(attempt.key(write));
        if (balance == Numbers.NONE || balance + difference < 0) {
          return null;
        }
        rebased.expected().add(Numbers.text(balance));
        rebased.values().add(Numbers.text(balance + difference));
      } else {
        rebased.expected().add(batch.expected(), write);
        rebased.values().add(batch.values(), write);
      }
      rebased.keys().add(attempt.key(write));
      rebased.stamps().add(batch.stamps().get(write));
    }
    rebased.end();
    return rebased;
  }

  private long balance(long key) {
    int at = place(key);
    boolean known =
        places[at] == key && places[at + 1] > 0 && places[at + 1] == recent.lastWrittenBy(key);
    return known ? places[at + 2] : Numbers.NONE;
  }

  private static int place(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - PLACE_BITS)) * WORDS;
  }
}
