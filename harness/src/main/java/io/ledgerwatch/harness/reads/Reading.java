package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.WorkDone;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What has been read of each copy beside its snapshots. A read that was not made cannot be made
 * later, so a pass needs every partition of every copy to have been read under load, for a time
 * that the plan fixes. The load goes on until that is so.
 *
 * @param areas in the same order on every node; empty until reading has begun
 * @param judged how many of the areas' {@link AreaReading#changes} the audit has judged
 * @param owedMillis the {@link AreaReading#loadedMillis} that a pass needs of each area
 */
public record Reading(List<AreaReading> areas, long judged, long owedMillis)
    implements Part<Reading> {
  public static final Reading NONE = new Reading(List.of(), 0, 0);

  /**
   * Readers must ask all the time, or the load pauses. But a plan's faults may keep a copy from
   * answering for most of a run, and while it gives no answers it gives no wrong ones.
   */
  private static final int OWED_PART_OF_THE_LOAD = 4;

  /** A copy is named once so much of its time was withdrawn. Any restart withdraws a moment. */
  private static final long NAMED_FROM_MILLIS = 1000;

  /** One area in so many may be slow without lowering the load, while it passes no commit over. */
  private static final int AREAS_FOR_A_SLOW_ONE = 20;

  /** A reader that is stuck repeats a few rows, and takes minutes for so many. */
  private static final long MANY_ROWS = 100_000;

  /** What a run of this duration owes before anything is read. */
  public static Reading owedFor(Duration load) {
    return new Reading(List.of(), 0, load.toMillis() / OWED_PART_OF_THE_LOAD);
  }

  @Override
  public Reading merge(Reading other) {
    List<AreaReading> both =
        areas.isEmpty() || other.areas.isEmpty()
            ? Stream.concat(areas.stream(), other.areas.stream()).toList()
            : IntStream.range(0, areas.size())
                .mapToObj(i -> areas.get(i).merge(other.areas.get(i)))
                .toList();
    return new Reading(
        both, Math.max(judged, other.judged), Math.max(owedMillis, other.owedMillis));
  }

  /**
   * The rest of the {@link #shortfall} is judged once, by the leader that ends the load. No time
   * can be made up after that, so readers then owe the commits of a backlog themselves.
   */
  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    if (areas.isEmpty()) {
      return List.of(new Reason(ReasonCode.TOO_LITTLE_READING, "No copy's reads were checked."));
    }
    // A load that was ended ahead of its plan owes its share of the time that it had.
    RunClock clock = facts.clock();
    long most =
        clock.loadStartedAt() == null ? owedMillis : clock.loadMillis() / OWED_PART_OF_THE_LOAD;
    return Stream.concat(
            new Reading(areas, judged, Math.min(owedMillis, most)).tooFewAnswers().stream(),
            areas.stream()
                .filter(AreaReading::owesABacklog)
                .map(AreaReading::copy)
                .distinct()
                .map(
                    copy ->
                        new Reason(
                            ReasonCode.TOO_LITTLE_READING,
                            "%s showed a backlog of commits as the load ended, which has not been read back."
                                .formatted(copy))))
        .toList();
  }

  /** Adds how far the backlogs that a pass needs have been read. */
  public void tell(WorkDone done) {
    for (int i = 0; i < areas.size(); i++) {
      AreaReading area = areas.get(i);
      if (area.owesABacklog() && area.backlogs() != AreaReading.ABANDONED) {
        done.add("backlog of area " + i, area.checked() / MANY_ROWS);
      }
    }
  }

  /** Why the reading under load is not enough yet. */
  public Optional<Reason> shortfall() {
    return tooFewAnswers()
        .or(
            () ->
                shortfall(
                    AreaReading::readBackMillis,
                    OWED_PART_OF_THE_LOAD * owedMillis,
                    "had a reader that kept up"));
  }

  /** The part of the {@link #shortfall} that is a copy's doing, and not its readers'. */
  public Optional<Reason> tooFewAnswers() {
    return shortfall(AreaReading::loadedMillis, owedMillis, "answered reads of single rows");
  }

  private Optional<Reason> shortfall(ToLongFunction<AreaReading> millis, long owed, String what) {
    return areas.stream()
        .filter(area -> millis.applyAsLong(area) < owed)
        .min(Comparator.comparingLong(millis))
        .map(
            area ->
                new Reason(
                    ReasonCode.TOO_LITTLE_READING,
                    String.format(
                        Locale.ROOT,
                        "Under load, a partition of %s %s for %,d ms, and a pass needs %,d.",
                        area.copy(),
                        what,
                        millis.applyAsLong(area),
                        owed)));
  }

  /** For the report, a sentence on each copy whose readers have passed commits over. */
  public List<String> passedOver() {
    return areas.stream()
        .filter(area -> area.missedSteps() > 0 || area.withdrawnMillis() >= NAMED_FROM_MILLIS)
        .map(
            area ->
                "Readers of %s fell behind the load, so some commits were read back late or not at all. That time did not count as read, and a brief wrong read in it can have been missed."
                    .formatted(area.copy()))
        .distinct()
        .toList();
  }

  @Override
  public boolean canWait() {
    return true;
  }

  /** A number that grows while readers are behind the load, unless they are a few of very many. */
  public long lateSteps() {
    return areas.stream()
        .mapToLong(AreaReading::lateSteps)
        .sorted()
        .limit(areas.size() - areas.size() / AREAS_FOR_A_SLOW_ONE)
        .sum();
  }

  /** A number that grows while any reader passes commits over. */
  public long missedSteps() {
    return areas.stream().mapToLong(AreaReading::missedSteps).sum();
  }

  /** Adds changes that the audit has judged. */
  public Reading judging(long changes) {
    return new Reading(List.of(), judged + changes, 0);
  }

  /** The figures for the report, since reading was due. */
  public ReadCounts counts(Instant dueAt) {
    long waiting = areas.stream().mapToLong(AreaReading::changes).sum() - judged;
    return areas.stream()
        .map(
            area ->
                ReadCounts.of(
                    area.copy(),
                    area.checked(),
                    area.notJudged(),
                    area.longestUnreadMillis(dueAt.toEpochMilli())))
        .reduce(ReadCounts.notJudged(Math.max(0, waiting)), ReadCounts::plus);
  }
}
