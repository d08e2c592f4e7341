package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.facts.Deeds;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;

/**
 * Tells a close whether a launcher is still applying a fault, as by a slow command. The last audit
 * has to come after that, or the fault would have tested nothing.
 */
final class LateFaults {
  /** Ten of a launcher's polls. */
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final FactKeeper keeper;
  private long pulse;
  private long heardAt;

  LateFaults(Loop loop, FactKeeper keeper) {
    this.loop = loop;
    this.keeper = keeper;
  }

  /** A number that grows while that goes on. */
  long pulse() {
    long now = keeper.facts().part(Deeds.NONE).pulse();
    if (now != pulse) {
      pulse = now;
      heardAt = loop.nanoTime();
    }
    return pulse;
  }

  /** A run that cannot pass waits for none. */
  boolean awaited() {
    return pulse() > 0 && loop.nanoTime() - heardAt < QUIET_NANOS && keeper.facts().clean();
  }
}
