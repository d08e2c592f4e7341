package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A new leader's first moments: when its audit may begin, and whether the load must wait. */
final class SettlingIn {
  /**
   * By then other would-be leaders have stepped down, and it knows which auditors are up. Without
   * the wait each would read all unverified windows alone, and slow the load.
   */
  private static final Duration WAIT = Duration.ofMillis(600);

  /** In a small run, the answers to its first update show which auditors are up. */
  private static final Duration HURRIED_WAIT = Duration.ofMillis(100);

  /** A backlog of this length shows that leaders last too briefly to get anything done. */
  private static final Duration BEHIND = Duration.ofSeconds(6);

  /** With this much, a fault in further load could not be reported in time. */
  private static final Duration FAR_BEHIND = Duration.ofSeconds(15);

  /** A leader that lasts so long has measured the audit, and paces the load by that. */
  private static final Duration MEASURING = Duration.ofSeconds(5);

  static final Reason NOT_CAUGHT_UP =
      new Reason(
          ReasonCode.AUDIT_BEHIND,
          "The audit is too far behind the load, and a new lead auditor has not yet caught up.");

  private final Loop loop;
  private final boolean large;
  private boolean over;
  private boolean measured;

  SettlingIn(Loop loop, boolean large) {
    this.loop = loop;
    this.large = large;
    loop.schedule(WAIT, () -> over = true);
    loop.schedule(MEASURING, () -> measured = true);
  }

  /** Shortens the wait if the audit is behind, or if there is no load that it could slow. */
  void begin(Audit audit, boolean closing) {
    if (!over && !large && (closing || audit.inheritedBacklog().compareTo(BEHIND) > 0)) {
      loop.schedule(HURRIED_WAIT, () -> over = true);
    }
  }

  boolean isOver() {
    return over;
  }

  /** Why load must pause, or null. */
  @Nullable Reason hindrance(Audit audit) {
    return measured || audit.inheritedBacklog().compareTo(FAR_BEHIND) < 0 ? null : NOT_CAUGHT_UP;
  }
}
