package io.ledgerwatch.harness.loss;

/** One way of looking into a failed check. The search is over when every examiner is idle. */
public interface Examiner {
  /** Whether no look is under way or owed that could still add a finding, or change one. */
  boolean idle();

  /** Grows while its looks get on, so that the close does not give up. */
  default long headway() {
    return 0;
  }
}
