package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.exhibit.Exhibit;
import java.time.Instant;
import java.util.List;

/**
 * An exhibit, with how and when it was found.
 *
 * @param reportedAt when the check failed
 * @param namedAt when the exhibit was complete
 * @param steps the search, one line a step
 */
public record Filing(
    Exhibit exhibit, Check check, Instant reportedAt, Instant namedAt, List<String> steps) {
  /** The step of a search that marks its exhibits as owing a second answer. */
  public static final String UNCONFIRMED =
      "Asked the blamed copies again, and not all of them answered.";

  /** Whether no blamed copy still owes a second answer. */
  public boolean isConfirmed() {
    return !steps.contains(UNCONFIRMED);
  }

  /** The same search, with a fuller exhibit. */
  public Filing with(Exhibit fuller) {
    return new Filing(fuller, check, reportedAt, namedAt, steps);
  }
}
