package io.ledgerwatch.mariadb.cluster;

import java.time.Duration;

/** A time in which something has been so at every look. */
final class Spell {
  private boolean lasts;
  private long sinceNanos;

  /** Takes one more look. */
  boolean outlasts(Duration limit, boolean isSo) {
    if (!lasts) {
      sinceNanos = System.nanoTime();
    }
    lasts = isSo;
    return lasts && System.nanoTime() - sinceNanos >= limit.toNanos();
  }

  void end() {
    lasts = false;
  }
}
