package io.ledgerwatch.report;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.RunState;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run's readings across changes of the lead. A new leader counts again, and does not know the age
 * of what was verified before it. So until the run has ended no count falls, and the lag falls only
 * when something has been verified.
 */
final class SteadyState {
  private @Nullable RunState shown;
  private Instant verifiedAsOf = Instant.EPOCH;

  RunState after(RunState next, Instant now) {
    RunState before = shown;
    boolean waits =
        before != null
            && next.verifiedTransfers() <= before.verifiedTransfers()
            && before.verifiedTransfers() < next.counts().committed();
    Instant told = now.minusMillis(next.gauges().auditLagMillis());
    verifiedAsOf = waits && verifiedAsOf.isBefore(told) ? verifiedAsOf : told;
    shown =
        before == null || next.ending() != null
            ? next
            : joined(before, next, Duration.between(verifiedAsOf, now).toMillis());
    return shown;
  }

  private static RunState joined(RunState before, RunState next, long lagMillis) {
    Counts old = before.counts();
    Counts counts = next.counts();
    RunState.Gauges gauges = next.gauges();
    return new RunState(
        next.leader(),
        next.reachesStore(),
        next.phase(),
        next.loadStartedAt(),
        Math.max(before.elapsedMillis(), next.elapsedMillis()),
        Math.max(before.loadMillis(), next.loadMillis()),
        new Counts(
            Math.max(old.committed(), counts.committed()),
            Math.max(old.aborted(), counts.aborted()),
            counts.unknown(),
            Math.max(old.wereUnknown(), counts.wereUnknown())),
        next.unanswered(),
        furthest(before.verifiedThrough(), next.verifiedThrough()),
        furthest(before.checkedThrough(), next.checkedThrough()),
        Math.max(before.verifiedTransfers(), next.verifiedTransfers()),
        next.reads(),
        next.findings(),
        next.pauses(),
        next.notChecked(),
        List.of(),
        new RunState.Gauges(
            gauges.drift(),
            lagMillis,
            gauges.snapshotMillis(),
            gauges.historyUsed(),
            gauges.workerNodesUp(),
            gauges.waits(),
            gauges.pace()),
        null);
  }

  private static <K> Map<K, Long> furthest(Map<K, Long> before, Map<K, Long> next) {
    Map<K, Long> both = new HashMap<>(before);
    next.forEach((key, version) -> both.merge(key, version, Math::max));
    return both;
  }
}
