package io.ledgerwatch.postgresql.history;

import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;

/** Which transactions a reader of the raw WAL has seen from their first record on. */
final class Horizon {
  private final boolean ofASlot;
  private final Set<Integer> prepared = new HashSet<>();
  private OptionalInt firstXid = OptionalInt.empty();
  private boolean restarted;

  private Horizon(boolean ofASlot) {
    this.ofASlot = ofASlot;
  }

  /** From a slot's restart point, a reader sees all of each transaction that the slot has. */
  static Horizon ofASlot() {
    return new Horizon(true);
  }

  static Horizon fromAnywhere() {
    return new Horizon(false);
  }

  /** Takes a note of the running transactions, and the id that the next one will get. */
  void running(int nextXid) {
    if (firstXid.isEmpty()) {
      firstXid = OptionalInt.of(nextXid);
    }
  }

  /** Only prepared transactions outlive a shutdown or a recovery. */
  void restarted() {
    restarted = true;
  }

  void prepared(int xid) {
    if (ends(xid, false)) {
      prepared.add(xid);
    }
  }

  /** Says whether a transaction that ends here was seen whole. Ids wrap around. */
  boolean ends(int xid, boolean twoPhase) {
    boolean whole =
        twoPhase
            ? prepared.remove(xid)
            : restarted || (firstXid.isPresent() && xid - firstXid.getAsInt() >= 0);
    return whole || ofASlot;
  }
}
