package io.ledgerwatch.audit;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run as its lead auditor sees it: all that a report needs from the harness.
 *
 * @param leader the node that says so
 * @param reachesStore whether that node can commit to the store now
 * @param elapsedMillis wall time since load first started; after the end, up to the verdict, so it
 *     includes the closing audit
 * @param loadMillis the same less pauses and the closing audit; it stops at the plan's duration
 * @param unanswered the transfers that were settled with no reply on record
 * @param verifiedThrough for each copy, the version through which every check has passed
 * @param checkedThrough for each check that this run makes, how far it has got on every copy
 * @param verifiedTransfers the commits that have passed every check on every copy
 * @param pauses the latest, at most {@link #MAX_PAUSES}
 * @param notChecked sentences on what this run does not check
 * @param warnings sentences on what the store did that is legal, and that a user should know
 * @param ending null until the run is over
 */
public record RunState(
    String leader,
    boolean reachesStore,
    Phase phase,
    @Nullable Instant loadStartedAt,
    long elapsedMillis,
    long loadMillis,
    Counts counts,
    long unanswered,
    Map<String, Long> verifiedThrough,
    Map<Check, Long> checkedThrough,
    long verifiedTransfers,
    ReadCounts reads,
    List<Finding> findings,
    List<Pause> pauses,
    List<String> notChecked,
    List<String> warnings,
    Gauges gauges,
    @Nullable Ending ending) {
  public static final int MAX_PAUSES = 100;

  /**
   * A store can lose commits that every check had passed, and a worker that wakes can convict one.
   * Earlier progress is not kept, so a claim that reaches beyond a finding is withdrawn whole. The
   * finding's lower bound cannot take its place, because no snapshot need have been read there.
   */
  public RunState {
    counts = counts.withAtLeast(verifiedTransfers);
    long verified = verifiedThrough.values().stream().min(Long::compare).orElse(0L);
    verifiedThrough = new LinkedHashMap<>(verifiedThrough);
    for (Finding finding : findings) {
      boolean ofARow =
          finding.firstBadCommit() == null
              && finding.lost() == null
              && Stream.of(Kind.DAMAGED_ROW, Kind.WRONG_READ)
                  .anyMatch(kind -> kind.label().equals(finding.kind()));
      if (!ofARow && verified > finding.goodThrough()) {
        verifiedTransfers = 0;
      }
      verifiedThrough.replaceAll(
          (copy, version) ->
              version > finding.goodThrough() && finding.mayBeOn(copy) ? 0L : version);
    }
  }

  /** The stages of a run, in order. */
  public enum Phase {
    OPENING,
    LOAD,
    CLOSING,
    ENDED
  }

  /**
   * A time without load.
   *
   * @param atMillis when it began, in elapsed time
   * @param ongoing whether it lasts still
   */
  public record Pause(long atMillis, long millis, Reason reason, boolean ongoing) {}

  /**
   * Readings of the moment.
   *
   * @param drift for each copy, the sum of its latest snapshot less the bank's total
   * @param auditLagMillis the age of the last version that passed every check
   * @param snapshotMillis how long the latest snapshot of all copies took
   * @param historyUsed the share of the store's budget for history that is in use
   */
  public record Gauges(
      Map<String, Long> drift,
      long auditLagMillis,
      long snapshotMillis,
      double historyUsed,
      int workerNodesUp,
      Waits waits,
      Pace pace) {
    public static final Gauges NONE = new Gauges(Map.of(), 0, 0, 0, 0, Waits.NONE, Pace.NONE);
  }

  /** Recent times from drawing a transfer to its outcome, on the slowest worker node. */
  public record Waits(long medianMicros, long p99Micros, long maxMicros) {
    public static final Waits NONE = new Waits(0, 0, 0);
  }

  /** A verdict, with its reasons unless it is a pass. */
  public record Ending(Verdict verdict, List<Reason> reasons) {
    /** The rule for every verdict: a finding fails, and only a proof beside no doubt passes. */
    public static Ending of(List<Finding> findings, List<Reason> doubts, boolean proven) {
      Stream<Reason> violations =
          findings.stream().map(one -> new Reason(ReasonCode.VIOLATION, one.summary()));
      List<Reason> reasons = Stream.concat(violations, doubts.stream()).distinct().toList();
      if (!findings.isEmpty()) {
        return new Ending(Verdict.FAIL, reasons);
      }
      return new Ending(proven && reasons.isEmpty() ? Verdict.PASS : Verdict.INCONCLUSIVE, reasons);
    }
  }
}
