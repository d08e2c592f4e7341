package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.WorkDone;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Saves what a close has done, and knows for how long it has made no progress under any leader.
 *
 * <p>Some work cannot be handed on, such as half a scan in one transaction. An audit that does it
 * again makes no progress, but it is not given up while it gets on: it has the time that was left
 * when it began, for each of its steps. The next audit is charged for all of that time.
 */
final class Deadline {
  /** A new leader needs this long to learn what the close waits for, and so to give the reason. */
  private static final long LEARNING_MILLIS = 1000;

  /** If no leader lasts that long, the close ends so much later. */
  private static final long SLACK_MILLIS = 5000;

  private final FactKeeper keeper;
  private final long learnedAtMillis;

  /** The list as it was at the last look. */
  private Map<String, CloseWork.Done> seen;

  /** What this audit has done since it began, whether or not that was new. */
  private CloseWork own = CloseWork.NONE;

  private long inheritedMillis;

  Deadline(FactKeeper keeper) {
    this.keeper = keeper;
    seen = saved().done();
    learnedAtMillis = seen.isEmpty() ? 0 : now() + LEARNING_MILLIS;
    beginAgain();
  }

  /** Notes that work which had been done, or begun, has to be done once more. */
  void beginAgain() {
    own = CloseWork.NONE;
    inheritedMillis = now() - saved().movedAt().orElse(now());
  }

  /**
   * Saves what is new, and says whether this audit or another has got on since the last call.
   *
   * @param through gives what this audit has done through a heartbeat
   * @param goal the heartbeat that this audit works towards
   */
  boolean take(LongFunction<WorkDone> through, long goal) {
    WorkDone mine = through.apply(goal);
    long horizon = saved().horizon();
    keeper.learn(Facts.of(saved().with(horizon == goal ? mine : through.apply(horizon), now())));
    CloseWork before = own;
    own = own.with(mine, now());
    if (saved().done().equals(seen)) {
      return !own.equals(before);
    }
    seen = saved().done();
    inheritedMillis = 0;
    return true;
  }

  /** The time that counts against {@code pass.max_pause}. */
  long usedMillis() {
    return inheritedMillis + keeper.facts().clock().stalledMillis();
  }

  boolean hasPassed(Duration limit) {
    return usedMillis() > limit.toMillis() + (isNewToIt() ? SLACK_MILLIS : 0);
  }

  /** Whether this leader has only just taken the close over. */
  boolean isNewToIt() {
    return now() < learnedAtMillis;
  }

  private CloseWork saved() {
    return keeper.facts().part(CloseWork.NONE);
  }

  private long now() {
    return keeper.facts().clock().waitedMillis();
  }
}
