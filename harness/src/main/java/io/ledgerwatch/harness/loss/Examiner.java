package io.ledgerwatch.harness.loss;

import io.ledgerwatch.harness.facts.WorkDone;

/** One way of looking into a failed check. The search is over when every examiner is idle. */
public interface Examiner {
  /** Whether no look is under way or owed that could still add a finding, or change one. */
  boolean idle();

  /** Adds how far its long looks have got, so that the close does not give up. */
  default void tell(WorkDone done) {}
}
