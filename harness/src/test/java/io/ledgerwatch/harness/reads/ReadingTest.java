package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.WorkDone;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingTest {
  private static AreaReading swept(String copy, long loadedMillis, long... times) {
    AreaReading area =
        new AreaReading(copy, List.of(), 0, 0, 0, 0, 0, 0, 0, loadedMillis, 0, 60_000, 0, null, 0);
    for (long at : times) {
      area =
          area.merge(
              new AreaReading(
                  copy,
                  List.of(new AreaReading.Stretch(at, at, 0)),
                  0,
                  at,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  null,
                  0));
    }
    return area;
  }

  private static List<Reason> doubts(long loadMillis, AreaReading... areas) {
    return Reading.owedFor(Duration.ofMillis(loadMillis))
        .merge(new Reading(List.of(areas), 0, 0))
        .doubts(null, Facts.NONE);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 0", "9223372036854775807, 0"})
  void onlyRowsThatAreReadOfAnOpenBacklogAreProgress(long backlogs, long steps) {
    AreaReading area =
        new AreaReading("a", List.of(), 0, 0, 0, 300_000, 0, 0, 0, 0, 0, 0, 0, null, backlogs);

    WorkDone done = new WorkDone(0);

    ofAMinute(area).tell(done);

    assertThat(done.items()).isEqualTo(steps == 0 ? Map.of() : Map.of("backlog of area 0", steps));
  }

  @Test
  void theLongestTimeUnreadIsThatOfAllRecordsTogether() {
    long[] sparse = LongStream.rangeClosed(0, 7).map(i -> i * 10_000).toArray();
    long[] dense = LongStream.rangeClosed(0, 700).map(i -> i * 100).toArray();
    assertThat(swept("a", 0, sparse).merge(swept("a", 0, dense)).longestUnreadMillis(0))
        .isEqualTo(100);
  }

  @Test
  void aPassNeedsEveryAreaToHaveAnsweredForAQuarterOfThePlannedLoad() {
    assertThat(doubts(1000))
        .extracting(Reason::code)
        .containsExactly(ReasonCode.TOO_LITTLE_READING);
    assertThat(doubts(60_000, swept("a", 15_000), swept("b", 15_000))).isEmpty();
    assertThat(doubts(60_000, swept("a", 60_000), swept("b", 14_999)))
        .extracting(Reason::text)
        .containsExactly(
            "Under load, a partition of b answered reads of single rows for 14,999 ms, and a pass needs 15,000.");
  }

  @Test
  void aLoadThatWasEndedEarlyOwesAQuarterOfWhatItHad() {
    RunClock clock =
        new RunClock(1, Instant.EPOCH, 8000, 0, 8000, 0, 0, List.of(), List.of(), null);
    Facts ended = Facts.of(Phase.CLOSING, clock);
    assertThat(new Reading(List.of(swept("a", 2000)), 0, 15_000).doubts(null, ended)).isEmpty();
    assertThat(new Reading(List.of(swept("a", 1999)), 0, 15_000).doubts(null, ended)).hasSize(1);
  }

  @Test
  void whatOneReaderMissedAnotherMayHaveRead() {
    AreaReading paused = swept("a", 0, 100, 140, 5000, 5040);
    assertThat(paused.longestUnreadMillis(0)).isEqualTo(4860);
    AreaReading other = swept("a", 0, LongStream.range(10, 125).map(i -> i * 40).toArray());
    assertThat(paused.merge(other).longestUnreadMillis(0)).isEqualTo(260);
  }

  @Test
  void theTimeBeforeTheFirstSweepAndAfterTheLastCounts() {
    assertThat(swept("a", 0, 900, 940).longestUnreadMillis(200)).isEqualTo(700);
    AreaReading asking =
        new AreaReading("a", List.of(), 0, 3000, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0);
    assertThat(swept("a", 0, 900, 940).merge(asking).longestUnreadMillis(200)).isEqualTo(2060);
  }

  @Test
  void inAnyOrderOfMergesTheRecordStaysSmallAndNeverHidesAGap() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      long[] times = random.longs(200, 0, 100_000).sorted().toArray();
      long longest =
          IntStream.range(1, times.length)
              .mapToLong(i -> times[i] - times[i - 1])
              .max()
              .orElseThrow();
      List<AreaReading> turns = new ArrayList<>();
      for (int from = 0; from < times.length; from += 20) {
        turns.add(swept("a", 0, Arrays.copyOfRange(times, from, from + 20)));
      }
      assertThat(
              turns.stream().reduce(AreaReading::merge).orElseThrow().longestUnreadMillis(times[0]))
          .isEqualTo(longest);
      Collections.shuffle(turns, random);
      AreaReading all = turns.stream().reduce(AreaReading::merge).orElseThrow();
      assertThat(all.longestUnreadMillis(times[0])).isGreaterThanOrEqualTo(longest);
      assertThat(all.stretches()).hasSizeLessThan(7);
      assertThat(all.merge(turns.get(0))).isEqualTo(all).isEqualTo(turns.get(0).merge(all));
    }
  }

  @Test
  void aChangeThatWasNoticedAndNeverJudgedIsCountedWhereverItWasDropped() {
    Reading reading =
        new Reading(
            List.of(new AreaReading("a", List.of(), 0, 0, 0, 0, 2, 10, 0, 0, 0, 0, 0, null, 0)),
            0,
            0);
    assertThat(reading.merge(reading.judging(7)).counts(Instant.EPOCH).notJudged())
        .isEqualTo(2 + 3);
  }

  @Test
  void aPassNeedsReadersThatKeptUpWithAllOfThePlannedLoad() {
    assertThat(ofAMinute(behind(0, 0, 60_000)).shortfall()).isEmpty();
    assertThat(ofAMinute(swept("b", 60_000), behind(0, 0, 59_999)).shortfall().map(Reason::text))
        .contains(
            "Under load, a partition of a had a reader that kept up for 59,999 ms, and a pass needs 60,000.");
    assertThat(ofAMinute(swept("b", 14_999)).shortfall()).isPresent();
  }

  @Test
  void timeThatWasWithdrawnIsOwedAgainAndASecondOfItIsNamed() {
    assertThat(ofAMinute(withdrawn(1000)).shortfall()).isEmpty();
    assertThat(ofAMinute(withdrawn(1001)).shortfall()).isPresent();
    assertThat(ofAMinute(withdrawn(999)).passedOver()).isEmpty();
    assertThat(ofAMinute(withdrawn(1000)).passedOver()).hasSize(1);
  }

  @Test
  void aBacklogBarsAPassUntilItIsReadBack() {
    assertThat(doubts(60_000, withBacklogs(1))).isNotEmpty();
    assertThat(doubts(60_000, withBacklogs(1).merge(withBacklogs(2)))).isEmpty();
    assertThat(doubts(60_000, withBacklogs(AreaReading.ABANDONED).merge(withBacklogs(2))))
        .isNotEmpty();
  }

  private static AreaReading withBacklogs(long count) {
    return new AreaReading("a", List.of(), 0, 0, 0, 0, 0, 0, 0, 60_000, 0, 60_000, 0, null, count);
  }

  @Test
  void eachCopyHasTheLongestTimeUnreadOfItsOwnAreas() {
    Reading reading = ofAMinute(swept("a", 0, 70), swept("b", 0, 900), swept("a", 0, 40));

    assertThat(reading.counts(Instant.EPOCH).unreadMillisByCopy())
        .isEqualTo(Map.of("a", 70L, "b", 900L));
  }

  private static Reading ofAMinute(AreaReading... areas) {
    return Reading.owedFor(Duration.ofMinutes(1)).merge(new Reading(List.of(areas), 0, 0));
  }

  private static AreaReading withdrawn(long millis) {
    return new AreaReading("a", List.of(), 0, 0, 0, 0, 0, 0, 0, 60_000, 0, 61_000, millis, null, 0);
  }

  @Test
  void aReaderThatPassesCommitsOverIsHeardAndNamedHoweverManyOthersThereAre() {
    List<AreaReading> areas = new ArrayList<>(Collections.nCopies(99, swept("b", 0)));
    areas.add(behind(7, 3, 0));
    Reading fleet = new Reading(areas, 0, 0);

    assertThat(fleet.lateSteps()).isZero();
    assertThat(fleet.missedSteps()).isEqualTo(3);
    assertThat(fleet.passedOver())
        .singleElement()
        .asString()
        .startsWith("Readers of a fell behind");
    assertThat(new Reading(areas.subList(90, 100), 0, 0).lateSteps()).isEqualTo(7);
  }

  private static AreaReading behind(long lateSteps, long missedSteps, long keptUpMillis) {
    return new AreaReading(
        "a", List.of(), 0, 0, 0, 0, 0, 0, lateSteps, 60_000, missedSteps, keptUpMillis, 0, null, 0);
  }
}
