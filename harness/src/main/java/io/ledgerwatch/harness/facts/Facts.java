package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Filings;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run for good. Facts only accumulate, so any two sets merge, in any order.
 *
 * @param heartbeat the latest that the store has acknowledged
 * @param progress null until the opening audit has passed
 * @param obstacles why the run cannot pass although nothing is contradicted; one for each code
 * @param suspicion the first check that failed for certain. It bars a pass even if the rows behind
 *     it are lost with their node
 * @param skipped sentences on stretches of history that a copy could not give
 */
public record Facts(
    Phase phase,
    RunClock clock,
    Heartbeat heartbeat,
    @Nullable Progress progress,
    List<Filing> filings,
    SearchExtent coverage,
    List<Reason> obstacles,
    @Nullable Reason suspicion,
    List<String> skipped,
    @Nullable Ending ending) {
  public static final Facts NONE =
      new Facts(
          Phase.OPENING,
          RunClock.ZERO,
          Heartbeat.NONE,
          null,
          List.of(),
          SearchExtent.NONE,
          List.of(),
          null,
          List.of(),
          null);

  private static final int MAX_SKIPPED = 50;

  /** Stands for the two large parts, so that nodes send those only when they differ. */
  public record Digest(long window, int filings) {
    public static final Digest NONE = new Digest(0, 0);
  }

  Facts merge(Judge judge, Facts other) {
    List<Reason> allObstacles = new ArrayList<>(obstacles);
    other.obstacles.stream()
        .filter(one -> obstacles.stream().noneMatch(known -> known.code() == one.code()))
        .forEach(allObstacles::add);
    boolean theirEnding =
        ending == null
            || (other.ending != null && other.ending.verdict().compareTo(ending.verdict()) > 0);
    return new Facts(
        phase.compareTo(other.phase) >= 0 ? phase : other.phase,
        clock.later(other.clock),
        heartbeat.ordinal() >= other.heartbeat.ordinal() ? heartbeat : other.heartbeat,
        verifiedWindow() >= other.verifiedWindow() ? progress : other.progress,
        other.filings.isEmpty() ? filings : Filings.merge(judge, filings, other.filings),
        coverage.merge(other.coverage),
        List.copyOf(allObstacles),
        suspicion == null ? other.suspicion : suspicion,
        Stream.concat(skipped.stream(), other.skipped.stream())
            .distinct()
            .sorted()
            .limit(MAX_SKIPPED)
            .toList(),
        theirEnding ? other.ending : ending);
  }

  public Digest digest() {
    List<String> parts =
        filings.stream()
            .map(
                one ->
                    one.exhibit().subject()
                        + one.exhibit().fullness()
                        + one.reportedAt()
                        + one.namedAt())
            .toList();
    return new Digest(verifiedWindow(), parts.hashCode());
  }

  /** These facts, less the large parts that another node has. */
  public Facts beyond(Digest theirs) {
    // The other node may have been wiped since, and must not report an ending with no findings.
    if (ending != null) {
      return this;
    }
    Digest mine = digest();
    return new Facts(
        phase,
        clock,
        heartbeat,
        mine.window > theirs.window ? progress : null,
        mine.filings == theirs.filings ? List.of() : filings,
        coverage,
        obstacles,
        suspicion,
        skipped,
        ending);
  }

  /** Only what speaks against the store. */
  Facts anomalies() {
    return new Facts(
        Phase.OPENING,
        RunClock.ZERO,
        Heartbeat.NONE,
        null,
        filings,
        coverage,
        List.of(),
        suspicion,
        List.of(),
        null);
  }

  /**
   * The ordinal of the heartbeat through which every check has passed; 0 before the opening has.
   */
  public long verifiedWindow() {
    return progress == null ? 0 : progress.window();
  }

  /** Whether nothing has happened that rules a pass out. */
  public boolean clean() {
    return filings.isEmpty() && obstacles.isEmpty() && suspicion == null;
  }

  /**
   * The ending as it stands: a finding or a suspicion outranks what a leader concluded without it.
   */
  @Nullable Ending verdict(List<Finding> findings) {
    if (ending == null) {
      return null;
    }
    if (!findings.isEmpty()) {
      Stream<Reason> violations =
          findings.stream().map(one -> new Reason(ReasonCode.VIOLATION, one.summary()));
      return new Ending(Verdict.FAIL, Stream.concat(violations, obstacles.stream()).toList());
    }
    return suspicion == null
        ? ending
        : new Ending(
            Verdict.INCONCLUSIVE,
            Stream.concat(ending.reasons().stream(), Stream.of(suspicion)).distinct().toList());
  }

  public static Facts of(Phase phase, RunClock clock) {
    return new Facts(
        phase,
        clock,
        Heartbeat.NONE,
        null,
        List.of(),
        SearchExtent.NONE,
        List.of(),
        null,
        List.of(),
        null);
  }

  public static Facts of(Heartbeat heartbeat, SearchExtent coverage) {
    return new Facts(
        Phase.OPENING,
        RunClock.ZERO,
        heartbeat,
        null,
        List.of(),
        coverage,
        List.of(),
        null,
        List.of(),
        null);
  }

  public static Facts of(Progress progress) {
    return new Facts(
        Phase.OPENING,
        RunClock.ZERO,
        Heartbeat.NONE,
        progress,
        List.of(),
        SearchExtent.NONE,
        List.of(),
        null,
        List.of(),
        null);
  }

  public static Facts of(Ending ending) {
    return new Facts(
        Phase.ENDED,
        RunClock.ZERO,
        Heartbeat.NONE,
        null,
        List.of(),
        SearchExtent.NONE,
        List.of(),
        null,
        List.of(),
        ending);
  }

  static Facts of(
      List<Filing> filings,
      List<Reason> obstacles,
      @Nullable Reason suspicion,
      List<String> skipped) {
    return new Facts(
        Phase.OPENING,
        RunClock.ZERO,
        Heartbeat.NONE,
        null,
        filings,
        SearchExtent.NONE,
        obstacles,
        suspicion,
        skipped,
        null);
  }
}
