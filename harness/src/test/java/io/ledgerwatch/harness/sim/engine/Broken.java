package io.ledgerwatch.harness.sim.engine;

/** An invariant that a schedule broke. */
public final class Broken extends AssertionError {
  private static final long serialVersionUID = 1;

  /** What must hold in every schedule. */
  public enum Invariant {
    /** No transfer leaves for the store before its intent is on two disks. */
    RECORDED_FIRST,
    /** No slot is reused before the outcome of its last transfer is on two disks. */
    SLOT_KEPT,
    /** Every definite outcome on any disk is what the store did, now and ever after. */
    OUTCOMES_TRUE,
    /** What the ledger calls whole, firm, closed or exact is so. */
    ANSWERS_TRUE,
    /** An honest store is never accused. */
    NO_FALSE_ALARM,
    /** A pass covers every commit, and is never given to a store that lost one. */
    PASS_EARNED,
    /** A bug that struck is one entry, with its kind, its first commit and its copies. */
    RIGHT_FINDING,
    /** A finding's evidence gives the same finding again. */
    REPLAYS,
    /** Once the faults have ended, everything is settled, counted and verified. */
    SETTLES
  }

  private final Invariant invariant;

  public Broken(Invariant invariant, String details) {
    super(invariant + ": " + details);
    this.invariant = invariant;
  }

  public Invariant invariant() {
    return invariant;
  }
}
