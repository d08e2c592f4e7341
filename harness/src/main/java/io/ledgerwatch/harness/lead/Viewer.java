package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.RunState.Gauges;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.LeaderView;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.pacing.Pacing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts together what a leader shows of its run. No verdict rests on it. */
record Viewer(
    RunSpec spec, Layout layout, Pin pin, Pacing pacing, HeardWorkers workers, LogWatch log) {
  LeaderView view(
      String self, LeaderView before, @Nullable Progress progress, @Nullable AuditStatus audit) {
    long verified = progress == null ? 0 : progress.join().transfers();
    List<String> gaps = Exclusions.of(spec, layout.store());
    if (audit == null) {
      return new LeaderView(
          self,
          before.counts(),
          before.unanswered(),
          Map.of(),
          Map.of(),
          verified,
          before.reads(),
          gaps,
          before.gauges());
    }
    Gauges gauges =
        new Gauges(
            audit.drift(),
            Duration.ofNanos(audit.lagNanos()).toMillis(),
            Duration.ofNanos(audit.snapshotNanos()).toMillis(),
            pin.used(),
            workers.up(),
            workers.waits(),
            pacing.pace());
    long unanswered = Math.max(before.unanswered(), log.status().unanswered());
    return new LeaderView(
        self,
        log.counts(),
        log.status().whole() ? log.status().unanswered() : unanswered,
        audit.verifiedThrough(),
        audit.checkedThrough(),
        verified,
        before.reads().max(workers.reads()),
        gaps,
        gauges);
  }
}
