package io.ledgerwatch.mvstore;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the nodes of a wide store that answer much later than most. A read of many keys waits for
 * every shard, so one slow machine would set the pace of all writers. Thread-safe.
 */
final class SlowNodes {
  /** Among fewer nodes than this, there is no usual time to go by. */
  private static final int MANY = 8;

  private static final int SLOWER = 3;

  /** A node that answers within this time is not worth a stand-in, whose rows are older. */
  private static final long QUICK_NANOS = Duration.ofMillis(40).toNanos();

  private static final long RELIEF_NANOS = Duration.ofSeconds(5).toNanos();

  /** An answer counts for one part in so many of its node's time. */
  private static final int ANSWERS = 4;

  private final Map<String, Long> tookNanos = new HashMap<>();
  private final Map<String, Long> relievedUntil = new HashMap<>();

  /** Whether another copy should be read for now. */
  synchronized boolean isRelieved(String node, long now) {
    return relievedUntil.getOrDefault(node, now) - now > 0;
  }

  synchronized void answered(String node, long sentAt, long now) {
    long took = tookNanos.merge(node, now - sentAt, (old, last) -> old + (last - old) / ANSWERS);
    if (took > QUICK_NANOS && tookNanos.size() >= MANY && took > SLOWER * median()) {
      relievedUntil.put(node, now + RELIEF_NANOS);
      tookNanos.put(node, median());
    }
  }

  private long median() {
    return tookNanos.values().stream().sorted().toList().get(tookNanos.size() / 2);
  }
}
