package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Gauges;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.reads.Reading;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one leader sees beside the facts. The next leader works it out again. */
public record LeaderView(
    String leader,
    Counts counts,
    long unanswered,
    Map<String, Long> verifiedThrough,
    Map<Check, Long> checkedThrough,
    long verifiedTransfers,
    ReadCounts reads,
    List<String> notChecked,
    Gauges gauges) {
  static final LeaderView NONE =
      new LeaderView(
          "", Counts.ZERO, 0, Map.of(), Map.of(), 0, ReadCounts.ZERO, List.of(), Gauges.NONE);

  RunState state(Setting setting, Facts facts, List<Finding> findings, boolean reachesStore) {
    Stream<String> unexamined =
        findings.stream().flatMap(one -> Explanation.unexamined(one).stream());
    Instant loadStartedAt = facts.clock().loadStartedAt();
    Map<String, Long> unbroken = new LinkedHashMap<>(verifiedThrough);
    List<String> unread = new ArrayList<>(facts.part(SnapshotOnly.NONE).sentences().toList());
    // A folder of a release that recorded no coverage says nothing of gaps.
    boolean recorded = facts.parts().stream().anyMatch(HistoryCoverage.class::isInstance);
    facts
        .part(HistoryCoverage.NONE)
        .gaps(recorded ? facts : Facts.NONE)
        .forEach(
            (copy, gaps) -> {
              unbroken.computeIfPresent(
                  copy, (same, version) -> Math.min(version, gaps.get(0).after().version()));
              gaps.forEach(
                  gap ->
                      unread.add(
                          "The history of %s between versions %d and %d was gone before it was read."
                              .formatted(copy, gap.after().version(), gap.through().version())));
            });
    if (facts.part(Chain.NONE).isFull() || facts.part(Unanswered.NONE).isFull()) {
      unread.add(
          "Only the latest 10,000 changes of the lead auditor were kept. A node that returned with a heartbeat from before those could not be held against them.");
    }
    Map<Check, Long> checked = new TreeMap<>(checkedThrough);
    facts
        .part(OwnSums.NONE)
        .checkedThrough()
        .ifPresent(position -> checked.put(Check.SUM, position));
    facts
        .part(Statements.NONE)
        .checkedThrough()
        .ifPresent(position -> checked.put(Check.STATEMENT, position));
    if (facts.part(ComparedTables.NONE).isDone()) {
      checked.put(Check.TABLES, facts.part(ComparedTables.NONE).through());
    }
    return new RunState(
        leader,
        reachesStore,
        facts.phase(),
        loadStartedAt,
        facts.clock().elapsedMillis(),
        facts.phase() == RunState.Phase.ENDED
            ? facts.clock().finalLoadMillis()
            : facts.clock().loadMillis(),
        counts,
        unanswered,
        unbroken,
        checked,
        facts.part(HistoryCoverage.NONE).verifiedOf(verifiedTransfers, facts),
        loadStartedAt == null ? reads : reads.plus(facts.part(Reading.NONE).counts(loadStartedAt)),
        findings,
        Stoppages.of(facts),
        Stream.of(notChecked.stream(), facts.skipped().stream(), unread.stream(), unexamined)
            .flatMap(some -> some)
            .toList(),
        Stream.of(facts.part(OpeningScans.NONE).warnings(), facts.part(SeenForks.NONE).warnings())
            .flatMap(List::stream)
            .toList(),
        gauges,
        Verdicts.of(setting, facts, findings));
  }
}
