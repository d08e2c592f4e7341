package io.ledgerwatch.report;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of {@code report.json}, field for field. docs/formats.md explains each.
 *
 * @param lostPayments null unless the store lost acknowledged transfers, and the run has ended
 * @param ended whether the verdict is final
 * @param now the latest readings
 * @param faults at most {@link Reporter#MAX_EVENTS}, as with {@code pauses}
 * @param outages null in a report of a release that did not record them
 * @param latency null until the workers' records have been read
 * @param resources the peak of each reading
 */
public record Report(
    int format,
    Verdict verdict,
    List<Reason> reasons,
    @Nullable Instant loadStartedAt,
    Transfers transfers,
    Map<String, String> verifiedThrough,
    List<Violation> violations,
    @Nullable LostPayments lostPayments,
    boolean ended,
    Instant updatedAt,
    Progress progress,
    RunState.Gauges now,
    Map<Check, String> checkedThrough,
    @Nullable ReadCounts reads,
    List<String> notChecked,
    Coverage coverage,
    List<String> warnings,
    int faultsApplied,
    List<AppliedFault> faults,
    List<RunState.Pause> pauses,
    @Nullable List<Outage> outages,
    @Nullable Latency latency,
    Recovery recovery,
    List<Objective> objectives,
    Story story,
    Resources resources,
    JsonNode plan,
    List<Sample> timeline) {
  public static final int FORMAT = 1;
  public static final String FILE = "report.json";

  /** The exit status where no money was harmed, but the store served worse than it should. */
  public static final int OBJECTIVE_MISSED = 4;

  /**
   * Counts of transfers.
   *
   * @param perSecond committed, for each second of load
   * @param verified commits that have passed every check on every copy
   * @param verifiedPerSecond those, for each second from the start of load to the verdict
   */
  public record Transfers(
      long recorded,
      long committed,
      long aborted,
      long unknown,
      long wereUnknown,
      @Nullable Long unanswered,
      long perSecond,
      long perSecondNow,
      long verified,
      long verifiedPerSecond) {}

  /**
   * How far the run has got.
   *
   * @param leader null until one has been heard from
   * @param elapsedMillis since load first started
   * @param loadMillis the same, less pauses and the closing audit
   */
  public record Progress(
      RunState.Phase phase,
      @Nullable String leader,
      long elapsedMillis,
      long loadMillis,
      long plannedMillis,
      int nodes,
      List<String> nodesDown) {}

  /**
   * Reads the report in a run's folder.
   *
   * @throws IOException if it is missing, damaged or of another format
   */
  public static Report read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    if (!Files.isRegularFile(file)) {
      throw new IOException(dir + " is not a run's folder: it has no " + FILE);
    }
    try {
      JsonNode tree = ReportJson.MAPPER.readTree(Files.readAllBytes(file));
      if (tree.path("format").asInt(0) != FORMAT) {
        throw new IOException(file + " is not a report of format " + FORMAT);
      }
      labelCommits(tree);
      return ReportJson.MAPPER.treeToValue(tree, Report.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** Release 0.1.0 knew a commit only by its version. */
  private static void labelCommits(JsonNode report) {
    for (JsonNode violation : report.path("violations")) {
      if (violation instanceof ObjectNode fields) {
        fields.putIfAbsent("commit_label", fields.get("first_bad_commit"));
      }
    }
  }

  /** The same report, with these reasons after its own. */
  public Report withMore(List<Reason> more) {
    ObjectNode tree = ReportJson.MAPPER.valueToTree(this);
    more.forEach(
        reason ->
            tree.withArrayProperty("reasons").add(ReportJson.MAPPER.<JsonNode>valueToTree(reason)));
    return ReportJson.MAPPER.treeToValue(tree, Report.class);
  }

  /** The largest loss of acknowledged transfers that a violation counts. Two may overlap. */
  public Optional<Finding.Lost> lost() {
    return violations.stream()
        .flatMap(violation -> Stream.ofNullable(violation.lost()))
        .filter(lost -> lost.transfers() > 0)
        .max(Comparator.comparingLong(Finding.Lost::transfers));
  }

  /** A sentence for each objective that is not met. */
  public List<String> missedObjectives() {
    return objectives.stream()
        .filter(one -> !one.met())
        .map(one -> one.name() + ": " + one.text())
        .toList();
  }

  /** The exit status of a run that ends with this report. */
  public int exitStatus() {
    return exitStatus(verdict, !missedObjectives().isEmpty());
  }

  public static int exitStatus(Verdict verdict, boolean missedAnObjective) {
    return switch (verdict) {
      case PASS -> missedAnObjective ? OBJECTIVE_MISSED : 0;
      case FAIL -> 1;
      case INCONCLUSIVE -> 3;
    };
  }
}
