package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.feed.Numbers;

/**
 * One transaction as a bug sees it. A leg is a write that changes one number into another.
 *
 * @param heard whether its client will get the answer
 */
record Attempt(Transactions batch, int transaction, boolean conflict, boolean heard) {

  int first() {
    return batch.firstWrite(transaction);
  }

  int end() {
    return batch.endWrite(transaction);
  }

  long key(int write) {
    return batch.keys().get(write);
  }

  long before(int write) {
    return Numbers.read(batch.expected(), write);
  }

  long after(int write) {
    return Numbers.read(batch.values(), write);
  }

  /** By how much a write changes its row; 0 if it is no leg. */
  long difference(int write) {
    return before(write) < 0 || after(write) < 0 ? 0 : after(write) - before(write);
  }

  /** The first leg that goes up (sign 1) or down (sign -1); -1 if there is none. */
  int leg(int sign) {
    for (int write = first(); write < end(); write++) {
      if (Long.signum(difference(write)) == sign) {
        return write;
      }
    }
    return -1;
  }

  /** The first write that creates a row with a number in it; -1 if there is none. */
  int insert() {
    for (int write = first(); write < end(); write++) {
      if (batch.expected().isAbsent(write) && after(write) > 0) {
        return write;
      }
    }
    return -1;
  }

  boolean writes(long key) {
    for (int write = first(); write < end(); write++) {
      if (key(write) == key) {
        return true;
      }
    }
    return false;
  }
}
