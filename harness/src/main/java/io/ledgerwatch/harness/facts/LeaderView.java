package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Gauges;
import io.ledgerwatch.audit.RunState.Waits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one leader sees beside the facts. The next leader works it out again. */
record LeaderView(
    String leader,
    Counts counts,
    Map<String, Long> verifiedThrough,
    Map<Check, Long> checkedThrough,
    List<String> notChecked,
    Gauges gauges) {
  static final LeaderView NONE =
      new LeaderView(
          "",
          Counts.ZERO,
          Map.of(),
          Map.of(),
          List.of(),
          new Gauges(Map.of(), 0, 0, 0, 0, Waits.NONE));

  RunState state(Facts facts, boolean reachesStore) {
    Progress progress = facts.progress();
    return new RunState(
        leader,
        reachesStore,
        facts.phase(),
        facts.clock().loadStartedAt(),
        facts.clock().elapsedMillis(),
        facts.clock().loadMillis(),
        counts,
        stillVerified(facts),
        checkedThrough,
        progress == null ? 0 : progress.transfers(),
        facts.findings(),
        facts.clock().pauses(),
        Stream.concat(
                notChecked.stream(),
                facts.findings().stream().flatMap(one -> Explanation.unexamined(one).stream()))
            .toList(),
        gauges,
        facts.verdict());
  }

  /**
   * A worker that wakes can convict a commit that every check had passed. Earlier progress is not
   * kept, so such a claim is withdrawn whole.
   */
  private Map<String, Long> stillVerified(Facts facts) {
    Map<String, Long> standing = new LinkedHashMap<>(verifiedThrough);
    for (Finding finding : facts.findings()) {
      Long bad = finding.firstBadCommit();
      standing.replaceAll(
          (copy, version) ->
              bad != null && version >= bad && finding.copies().contains(copy) ? 0 : version);
    }
    return standing;
  }
}
