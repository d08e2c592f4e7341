package io.ledgerwatch.api;

import java.time.Duration;

/**
 * Whether a cluster replaces a leader that has stopped, with no word from the user.
 *
 * @param lease about how long a silent leader keeps its place; zero if it does not elect
 */
public record Electing(boolean elects, Duration lease) {
  /** Every member takes writes, or a leader stays one until it is told otherwise. */
  public static final Electing NEVER = new Electing(false, Duration.ZERO);

  public static Electing after(Duration lease) {
    return new Electing(true, lease);
  }
}
