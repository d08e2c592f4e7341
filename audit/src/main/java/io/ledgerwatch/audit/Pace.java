package io.ledgerwatch.audit;

import java.util.Map;

/**
 * What has set the rate of a run's load. No verdict rests on it.
 *
 * @param setBy what did for most of the time
 * @param planMillis the time under load at the plan's rate
 * @param storeMillis the time in which fewer transfers committed than were asked for
 * @param auditMillis the time in which the audit asked for fewer than the plan
 * @param slowestStage the stage of the audit that held the load back longest, or empty
 * @param grantedPerSecond the most that the audit allows now; 0 if it sets no limit
 * @param lagMillis for each stage, the age of its oldest work
 * @param backlogMillis the most of those that is the audit's own queued work
 * @param snapshotsSpacedMillis the longest period to which snapshots were spaced out to leave room
 *     for the load; 0 if they never were
 * @param abortedPercent of the attempts that were answered while the store committed others. Those
 *     that failed because it was down say nothing about the bank
 */
public record Pace(
    Setter setBy,
    long planMillis,
    long storeMillis,
    long auditMillis,
    String slowestStage,
    long grantedPerSecond,
    Map<String, Long> lagMillis,
    long backlogMillis,
    long snapshotsSpacedMillis,
    int abortedPercent) {
  public static final Pace NONE = new Pace(Setter.PLAN, 0, 0, 0, "", 0, Map.of(), 0, 0, 0);

  private static final int CONTENDED_PERCENT = 33;

  /** What can set the pace. */
  public enum Setter {
    PLAN,
    STORE,
    AUDIT
  }

  /** Whether so many attempts lose to others, or overdraw, that another bank may raise the rate. */
  public boolean suggestsAnotherBank() {
    return abortedPercent > CONTENDED_PERCENT;
  }

  /**
   * Sentences on what kept the load below the plan's rate, and on what to change.
   *
   * @param holdup sentences on what the workers waited for, or nothing
   */
  public String advice(String holdup) {
    if (auditMillis > storeMillis) {
      return "The audit set the pace, and its slowest stage was %s. Give the auditors more cores or machines, or lower load.rate or pass.min_load, or set load.rate = \"max\"."
          .formatted(slowestStage);
    }
    String cause =
        holdup.isEmpty()
            ? "The store set the pace: it committed fewer transfers than it was offered."
            : "The workers' waits set the pace. " + holdup;
    return cause
        + " Lower load.rate or pass.min_load, or set load.rate = \"max\"."
        + (suggestsAnotherBank()
            ? " Many transfers aborted, so more accounts or a lower skew may help too."
            : "");
  }
}
