package io.ledgerwatch.cli.launch;

import io.ledgerwatch.harness.facts.FaultRecords;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides when a fleet's host may stop its nodes, once the run has ended. They are needed until
 * every host has learned the end, and what the other launchers hold against a pass.
 */
final class Departure {
  /** How much longer a host that still owes something may be silent before it counts as gone. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A fact goes from the leader to a candidate, and from there to any other auditor. */
  private static final Duration DOWN_FROM_THE_LEADER = Duration.ofMillis(600);

  private final int hosts;
  private final Duration linger;
  private final Duration toSpread;
  private FaultRecords last = FaultRecords.NONE;
  private long changedAtNanos;
  private boolean told;

  /**
   * Begins to wait.
   *
   * @param linger how long to wait for a host that has not said its last word
   * @param slowestPoll the longest time between two polls of a host that is waiting too
   */
  Departure(int hosts, Duration linger, Duration slowestPoll, long nowNanos) {
    this.hosts = hosts;
    this.linger = linger;
    toSpread = DOWN_FROM_THE_LEADER.plus(slowestPoll.multipliedBy(2));
    changedAtNanos = nowNanos;
  }

  /** Says that an auditor with a working leader has taken this host's last word. */
  synchronized void told(long nowNanos) {
    changedAtNanos = told ? changedAtNanos : nowNanos;
    told = true;
  }

  /**
   * Whether the launchers have had nothing new to say for long enough. Once all have said their
   * last word, that is only the time in which the others learn of it too.
   *
   * @param owed whether a fault is not known to have been applied and ended
   */
  synchronized boolean isDue(FaultRecords known, BooleanSupplier owed, long nowNanos) {
    if (!last.equals(known)) {
      last = known;
      changedAtNanos = nowNanos;
    }
    Duration quiet = Duration.ofNanos(nowNanos - changedAtNanos);
    return quiet.compareTo(told && known.countLastWords() == hosts ? toSpread : linger) > 0
        && (quiet.compareTo(linger.plus(PATIENCE)) > 0 || !owed.getAsBoolean());
  }
}
