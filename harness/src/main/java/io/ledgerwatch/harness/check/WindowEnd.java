package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;

/**
 * An acknowledged heartbeat that ends a window, as one leader hands it to the next.
 *
 * @param snapshot whether the accounts are read whole there
 */
public record WindowEnd(Heartbeat heartbeat, boolean snapshot, long ageMillis) {
  public WindowEnd olderBy(long millis) {
    return new WindowEnd(heartbeat, snapshot, ageMillis + millis);
  }
}
