package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.Awaited;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says in the node's log how far a leader has got and what it waits for, while it catches up after
 * a takeover and while it closes the run.
 */
final class LeaderLog {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLog.class);
  private static final long PERIOD_MILLIS = 3000;
  private static final long CATCHING_UP_MILLIS = 30_000;

  private final FactKeeper keeper;
  private final boolean tookOver;
  private long ledMillis;
  private long quietMillis;
  private long longestTick;

  LeaderLog(FactKeeper keeper) {
    this.keeper = keeper;
    tookOver = keeper.facts().clock().loadStartedAt() != null;
  }

  void loading(long millis, Supplier<AuditStatus> audit) {
    ledMillis += millis;
    if (tookOver && ledMillis < CATCHING_UP_MILLIS && isDue(millis)) {
      LOG.info("Catching up. {}", standing(audit.get()));
    }
  }

  void closing(
      long millis, long stillMillis, Supplier<AuditStatus> audit, Supplier<Awaited> awaited) {
    if (isDue(millis)) {
      LOG.info(
          "The close has made no progress for {} ms, and waits for: {}. {}",
          stillMillis,
          awaited.get(),
          standing(audit.get()));
    }
  }

  private boolean isDue(long millis) {
    longestTick = Math.max(quietMillis == 0 ? 0 : longestTick, millis);
    quietMillis = quietMillis + millis < PERIOD_MILLIS ? quietMillis + millis : 0;
    return millis > 0 && quietMillis == 0;
  }

  private String standing(AuditStatus audit) {
    return "%s. The longest time between two ticks was %d ms. The facts take %s KB"
        .formatted(audit.inHeartbeats(), longestTick, keeper.facts().sizes());
  }
}
