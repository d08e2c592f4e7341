package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Part;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What has been read of each copy beside its snapshots. A pass needs every partition of every copy
 * to have answered once for each two seconds of load, and five times at least. Reading goes on
 * through the close, so a copy that was away can make that up.
 *
 * @param areas in the same order on every node; empty until reading has begun
 * @param judged how many of the areas' {@link AreaReading#changes} the audit has judged
 */
public record Reading(List<AreaReading> areas, long judged) implements Part<Reading> {
  public static final Reading NONE = new Reading(List.of(), 0);

  private static final long LEAST_SWEEPS = 5;
  private static final long LOAD_MILLIS_FOR_A_SWEEP = 2000;

  @Override
  public Reading merge(Reading other) {
    List<AreaReading> both =
        areas.isEmpty() || other.areas.isEmpty()
            ? Stream.concat(areas.stream(), other.areas.stream()).toList()
            : IntStream.range(0, areas.size())
                .mapToObj(i -> areas.get(i).merge(other.areas.get(i)))
                .toList();
    return new Reading(both, Math.max(judged, other.judged));
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    long needed = needed(facts);
    if (areas.isEmpty()) {
      return List.of(new Reason(ReasonCode.TOO_LITTLE_READING, "No copy's reads were checked."));
    }
    return areas.stream()
        .filter(area -> area.sweeps() < needed)
        .min(Comparator.comparingLong(AreaReading::sweeps))
        .map(
            area ->
                new Reason(
                    ReasonCode.TOO_LITTLE_READING,
                    "A partition of %s answered %d reads of single rows, and a pass needs %d."
                        .formatted(area.copy(), area.sweeps(), needed)))
        .stream()
        .toList();
  }

  @Override
  public boolean canWait() {
    return true;
  }

  /** A number that grows while the reading that is owed is made up. */
  @Override
  public long headway(Facts facts) {
    return areas.stream().mapToLong(area -> Math.min(area.sweeps(), needed(facts))).sum();
  }

  /** A number that grows while some reader is behind the load. */
  public long lateSteps() {
    return areas.stream().mapToLong(AreaReading::lateSteps).sum();
  }

  /** Adds changes that the audit has judged. */
  public Reading judging(long changes) {
    return new Reading(List.of(), judged + changes);
  }

  /** The figures for the report, since reading was due. */
  public ReadCounts counts(Instant dueAt) {
    long waiting = areas.stream().mapToLong(AreaReading::changes).sum() - judged;
    return areas.stream()
        .map(
            area ->
                new ReadCounts(
                    area.checked(),
                    area.notJudged(),
                    area.longestUnreadMillis(dueAt.toEpochMilli()),
                    area.copy()))
        .reduce(new ReadCounts(0, Math.max(0, waiting), 0, ""), ReadCounts::plus);
  }

  private static long needed(Facts facts) {
    return Math.max(LEAST_SWEEPS, facts.clock().loadMillis() / LOAD_MILLIS_FOR_A_SWEEP);
  }
}
