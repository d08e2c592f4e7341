package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.harness.facts.Application;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.report.Words;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Each host of a fleet applies a fault to its own nodes. This finds the nodes on which the schedule
 * had something due, and of which no host has told, as when theirs was gone for good.
 */
final class HostShares {
  /** Hosts hear of the end of load at different times, so the last moments are owed by none. */
  private static final long SLACK_MILLIS = 2000;

  private static final long SLACK_MILLIS_PER_HOST = 10;

  private HostShares() {}

  /** By the index of the fault, a sentence on the first share of it that is missing. */
  static Map<Integer, String> missing(Plan plan, FaultRecords deeds, RunClock clock) {
    Map<Integer, String> missing = new TreeMap<>();
    Plan.Fleet fleet = plan.fleet();
    if (fleet == null || !deeds.steps().contains(FaultRecords.Step.SKIPS_ARE_TOLD)) {
      return missing;
    }
    long through =
        scheduledMillis(clock) - SLACK_MILLIS - SLACK_MILLIS_PER_HOST * fleet.hosts().size();
    long forgotten = deeds.forgottenThroughMillis();
    Map<Integer, List<FaultRecord>> byNumber =
        deeds.applications().stream()
            .collect(Collectors.toMap(Application::number, Application::deeds));
    for (Episode episode :
        new Schedule(plan.seed(), plan.faults(), Topology.of(plan)).due(through, true)) {
      if (episode.number() > plan.faults().size()
          && (episode.atMillis() <= forgotten || episode.fault().until() != null)) {
        continue;
      }
      List<FaultRecord> told = byNumber.getOrDefault(episode.number(), List.of());
      Set<String> begun = told.stream().map(FaultRecord::node).collect(Collectors.toSet());
      List<String> untouched =
          episode.nodes().stream().filter(node -> !begun.contains(node)).toList();
      long length = episode.untilMillis() - episode.atMillis();
      List<String> held =
          told.stream()
              .filter(
                  deed ->
                      deed.applied()
                          && deed.untilMillis() == null
                          && deed.undo() == FaultRecord.Undo.NONE)
              .filter(deed -> length <= through - deed.atMillis())
              .map(FaultRecord::node)
              .toList();
      if (!untouched.isEmpty() || !held.isEmpty()) {
        missing.putIfAbsent(
            episode.index(),
            Operations.sentence(
                episode,
                untouched.isEmpty() ? "ended" : "applied",
                "no host has said that it did so on "
                    + Words.names(untouched.isEmpty() ? held : untouched)));
      }
    }
    return missing;
  }

  /**
   * How far the schedule had got when load ended. It goes on through pauses, and stands only while
   * every host is down.
   */
  private static long scheduledMillis(RunClock clock) {
    long lastCommit = clock.recent() == null ? 0 : clock.recent().effort().commits().end();
    return Math.max(clock.loadMillis(), lastCommit - clock.deadMillis());
  }
}
