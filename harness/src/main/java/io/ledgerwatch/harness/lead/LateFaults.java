package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;

/**
 * Tells whether a launcher is still at its faults, as by a slow command or while they wait for the
 * store. The last audit has to come after that, or they would have tested nothing.
 */
final class LateFaults {
  /** Ten of a launcher's polls. */
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  /** A launcher that needs load says so every few seconds, unless it is gone. */
  private static final long GONE_NANOS = Duration.ofSeconds(30).toNanos();

  private final Loop loop;
  private final FactKeeper keeper;
  private long pulse;
  private long heardAt;

  LateFaults(Loop loop, FactKeeper keeper) {
    this.loop = loop;
    this.keeper = keeper;
    // An earlier leader has waited for the faults that its last heartbeat followed.
    CloseWork.Last last = keeper.facts().part(CloseWork.NONE).last();
    pulse = last == null ? 0 : last.pulse();
    heardAt = loop.nanoTime() - QUIET_NANOS;
  }

  /** A number that grows while that goes on. */
  long pulse() {
    long now = keeper.facts().part(FaultRecords.NONE).pulse();
    if (now != pulse) {
      pulse = now;
      heardAt = loop.nanoTime();
    }
    return pulse;
  }

  /** Whether load must go on beyond the plan's duration. */
  boolean needLoad() {
    List<FaultRecords.Step> steps = keeper.facts().part(FaultRecords.NONE).steps();
    // The pulse comes first, so that the close knows for how long it has stood still.
    return pulse() > 0
        && steps.contains(FaultRecords.Step.LOAD_NEEDED)
        && !steps.contains(FaultRecords.Step.LOAD_RELEASED)
        && loop.nanoTime() - heardAt < GONE_NANOS;
  }

  /** A run that cannot pass waits for none. */
  boolean awaited() {
    return pulse() > 0 && loop.nanoTime() - heardAt < QUIET_NANOS && keeper.facts().clean();
  }
}
