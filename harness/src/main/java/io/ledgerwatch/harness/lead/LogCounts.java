package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * The run's counts, as a leader knows them. They are never above the true ones. The log groups that
 * this leader has not yet seen whole stand at what the last leader's counts leave for them.
 *
 * <p>A part of a group is not added to that share. The part grows as more of the group is read, and
 * the share holds those transfers already.
 */
final class LogCounts {
  private final Map<Integer, Counts> groups = new HashMap<>();
  private Counts unseen;
  private Counts counts;

  LogCounts(Counts inherited) {
    counts = inherited;
    unseen = inherited;
  }

  Counts counts() {
    return counts;
  }

  void take(LogStatus status) {
    boolean hasNewGroup = !groups.keySet().containsAll(status.wholeGroups().keySet());
    groups.putAll(status.wholeGroups());
    Counts seen = groups.values().stream().reduce(Counts.ZERO, Counts::plus);
    if (status.whole()) {
      unseen = Counts.ZERO;
    } else if (hasNewGroup) {
      unseen = seen.recorded() < counts.recorded() ? beyond(seen) : Counts.ZERO;
    }
    counts = seen.plus(unseen);
    if (counts.recorded() < status.counts().recorded()) {
      counts = status.counts();
    }
  }

  private Counts beyond(Counts seen) {
    return new Counts(
        Math.max(0, counts.committed() - seen.committed()),
        Math.max(0, counts.aborted() - seen.aborted()),
        Math.max(0, counts.unknown() - seen.unknown()),
        Math.max(0, counts.wereUnknown() - seen.wereUnknown()));
  }
}
