package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.wire.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What it costs to pass facts on. */
class FactsTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true));
  private static final Progress PROGRESS =
      new Progress(beat(9), 90, Map.of("primary", 90L), Tally.ZERO, Join.State.opening(0));
  private static final Facts GAVE_UP = Facts.of(new Ending(Verdict.INCONCLUSIVE, List.of()));
  private static final Facts PROVEN = Facts.of(new Ending(Verdict.PASS, List.of()));

  @Test
  void noSentenceOnWhatWasNotCheckedIsDropped() {
    Facts facts = Facts.NONE;
    for (int table = 0; table < 200; table++) {
      facts = facts.merge(JUDGE, Facts.excluding("Not table " + table), Instant.EPOCH);
    }
    assertThat(facts.skipped()).hasSize(200);
  }

  @Test
  void anAnswerLeavesOutTheSmallFactsThatItsQuestionHadAndKeepsThoseThatAreNewer() {
    Facts earlier = small(1000, 8);
    Facts later = small(2000, 9);

    Facts repeated = later.without(later);
    assertThat(repeated.clock()).isEqualTo(RunClock.ZERO);
    assertThat(repeated.heartbeat()).isEqualTo(Heartbeat.NONE);
    assertThat(repeated.coverage()).isEqualTo(SearchExtent.NONE);
    assertThat(earlier.without(later).clock()).isEqualTo(RunClock.ZERO);
    assertThat(earlier.without(later).heartbeat()).isEqualTo(Heartbeat.NONE);
    assertThat(later.without(earlier)).isEqualTo(later);
  }

  @Test
  void anEndingTravelsWithAllTheSmallFacts() {
    Facts ended = small(1000, 8).merge(JUDGE, GAVE_UP, Instant.EPOCH);

    assertThat(ended.without(ended)).isEqualTo(ended);
  }

  private static Facts small(long millis, long ordinal) {
    RunClock clock = RunClock.ZERO.started(Instant.EPOCH).at(millis, 0);
    Facts read = Facts.of(beat(ordinal), SearchExtent.through(List.of("primary"), ordinal));
    return Facts.of(Phase.LOAD, clock).merge(JUDGE, read, Instant.EPOCH);
  }

  @Test
  void nothingIsSentOrMadeAnewThatANodeHas() {
    Facts mine = night(40);
    Facts theirs = merge(Facts.NONE, sent(mine.beyond(Facts.Digest.NONE)));

    assertThat(theirs).isEqualTo(mine);
    assertThat(sent(mine.beyond(theirs.digest()))).isEqualTo(Facts.NONE);
    assertThat(merge(mine, sent(theirs))).isSameAs(mine);
  }

  @Test
  void aNodeThatMissedTheEndDoesNotLengthenAProvenRun() {
    RunClock clock = RunClock.ZERO.started(Instant.EPOCH);
    Facts ended = merge(Facts.of(Phase.CLOSING, clock.at(15_000, 0)), PROVEN);
    Facts late = Facts.of(Phase.LOAD, clock.at(60_000, 0));
    assertThat(List.of(merge(ended, late), merge(late, ended)))
        .allMatch(both -> both.clock().elapsedMillis() == 15_000);
  }

  @Test
  void aDigestTakesInWhatAnotherHasBeyondIt() {
    Facts.Digest some = new Facts.Digest(5, 1, Set.of(1L, 2L));
    Facts.Digest more = new Facts.Digest(5, 1, Set.of(1L, 2L, 3L));

    assertThat(more.less(some)).containsExactly(3L);
    assertThat(some.and(Set.of(3L))).isEqualTo(more);
  }

  @Test
  void sizesAreInKilobytesAndLeaveOutWhatIsSmall() {
    Facts chain = Facts.of(night(3000).part(Chain.NONE));

    assertThat(merge(chain, Witnesses.counted(1)).sizes())
        .containsOnlyKeys("Chain")
        .allSatisfy(
            (kind, kilobytes) ->
                assertThat(kilobytes).isCloseTo(size(chain) / 1024L, withinPercentage(2)));
  }

  @Test
  void whatTravelsLateInANightIsWhatChanged() {
    Facts night = night(3000);
    Facts.Digest had = night.digest();
    Map<Facts, Integer> mostBytes =
        Map.of(
            term(3000, 1), 1000,
            Witnesses.counted(1 << 20), 1000,
            Facts.of(night.part(FaultRecords.NONE).beat()), 1000,
            Facts.excluding("Unheard."), 1000,
            wrong(99), 1500,
            kill(3001), 10_000,
            marker(3001), 10_000,
            term(3001, 0), 30_000);

    assertThat(size(had)).isLessThan(3000);
    mostBytes.forEach(
        (more, bytes) -> {
          Facts mine = merge(night, more);
          assertThat(size(mine.beyond(had))).isLessThan(bytes);
          assertThat(merge(night, sent(mine.beyond(had)))).isEqualTo(mine).isNotEqualTo(night);
        });
  }

  @Test
  void notesAreWhatBearsOnAPassAndIsSmall() {
    WrongReads.Row row = new WrongReads.Row(WrongReads.How.HISTORY, 1, 5, "1", "2");
    Reason why = new Reason(ReasonCode.UNEXPLAINED, "No.");
    Facts notes =
        Stream.of(
                Facts.obstacle(why),
                Facts.suspected(why),
                Facts.excluding("Unheard."),
                filed(new ReadsExhibit(new WrongReads("primary", 1, 0, List.of(row)), 4, 5)))
            .reduce(Facts.NONE, FactsTest::merge);
    Facts mine = merge(merge(notes, wrong(2)), Facts.of(PROGRESS));

    assertThat(mine.notes(Facts.Digest.NONE)).isEqualTo(notes);
    assertThat(mine.notes(mine.digest()))
        .isEqualTo(merge(Facts.obstacle(why), Facts.suspected(why)));
  }

  @Test
  void windowsWithNoHistoryAreToldAsStretches() {
    Facts known = SnapshotOnly.of("b", 900, 910);
    for (int window = 60; window > 0; window--) {
      known = merge(known, sent(SnapshotOnly.of("b", 10L * window, 10L * window + 10)));
    }

    assertThat(known.part(SnapshotOnly.NONE).sentences().map(line -> line.split(",", -1)[0]))
        .containsExactly(
            "b had no history from version 10 to 610", "b had no history from version 900 to 910");
  }

  @Test
  void anEndingGoesWithAllTheFactsOrNotAtAll() {
    Facts gaveUp = merge(night(2), GAVE_UP);
    Facts proven = merge(gaveUp, PROVEN);

    assertThat(gaveUp.beyond(night(2).digest())).isEqualTo(gaveUp);
    assertThat(proven.beyond(gaveUp.digest())).isEqualTo(proven);
    assertThat(sent(proven.beyond(proven.digest())))
        .isEqualTo(Facts.of(Phase.CLOSING, RunClock.ZERO));
  }

  @Test
  void readingIsSavedOnlyWithOtherNews() {
    Facts read = Facts.of(Reading.NONE.judging(1));

    assertThat(read.substance()).isEqualTo(Facts.NONE.substance());
    assertThat(merge(PROVEN, read).substance()).isNotEqualTo(PROVEN.substance());
    assertThat(merge(Facts.NONE, read)).isEqualTo(read).isNotEqualTo(Facts.NONE);
  }

  @Test
  void aForkIsFiledAgainWhenAFullerLossLacksIt() {
    Facts forked = merge(term(1, 0), Facts.of(new Unanswered(List.of(new Heartbeat(10, 77, 10)))));
    Facts known = merge(Facts.NONE, forked);
    Transfer first = new Transfer(1, 3, 0, 1, 1, Outcome.COMMITTED, 4, false);
    List<Exhibit.Slot> slots = List.of(new Exhibit.Slot("primary", true, null));
    Facts fuller =
        filed(new LossExhibit(null, first, 7, 0, 9, new Finding.Lost(2, 2, true), slots));

    assertThat(forked.fork()).isNotNull();
    assertThat(merge(known, fuller).loss().orElseThrow())
        .extracting(LossExhibit::fork, LossExhibit::first)
        .containsExactly(forked.fork(), first);
  }

  /** With so many leaders, each after a fault on a third of a large fleet. */
  private static Facts night(int faults) {
    List<Transfer> marks =
        LongStream.range(0, 64)
            .mapToObj(stream -> new Transfer(stream, 1, 0, 1, 1, Outcome.COMMITTED, stream, false))
            .toList();
    Chain chain =
        new Chain(
            LongStream.rangeClosed(1, faults)
                .mapToObj(id -> term(id, 0).part(Chain.NONE).terms().get(0))
                .toList());
    Markers markers =
        new Markers(
            LongStream.range(0, Math.min(faults, 1000))
                .boxed()
                .collect(Collectors.toMap(key -> key, key -> new Markers.Written(1, 0))));
    return Stream.concat(
            Stream.of(
                Facts.of(chain),
                Facts.of(markers),
                Facts.of(new Unanswered(List.of(beat(0)))),
                Witnesses.told(marks.stream().map(TransferId::of).toList(), marks),
                Witnesses.testified("worker-1"),
                Facts.of(PROGRESS),
                Facts.of(HistoryCoverage.openedAt(PROGRESS)),
                Facts.of(new Tails(Map.of("primary", "t"), beat(1))),
                Facts.of(FaultRecords.of(FaultRecords.Step.HOOK_BEGUN)),
                Facts.excluding("Passed over."),
                wrong(5)),
            IntStream.rangeClosed(Math.max(1, faults - 70), faults).mapToObj(FactsTest::kill))
        .reduce(Facts.NONE, FactsTest::merge);
  }

  private static Facts kill(int number) {
    return Facts.of(
        FaultRecords.NONE.merge(
            FaultRecords.of(
                IntStream.rangeClosed(1, 300)
                    .mapToObj(
                        i -> FaultRecord.begun(0, number, "worker-" + 3 * i, number, 0).seen(""))
                    .toList())));
  }

  private static Facts marker(long key) {
    return Facts.of(new Markers(Map.of(key, new Markers.Written(1, 0))));
  }

  private static Facts term(long id, long further) {
    Chain.Term term =
        new Chain.Term(id, beat(10 * id - 10), beat(10 * id + further), null, null, null, false);
    return Facts.of(new Chain(List.of(term)));
  }

  private static Facts wrong(long at) {
    Exhibit.Change change = new Exhibit.Change(at, 1, "100", "104");
    return filed(new ListingExhibit("primary", at - 1, at, List.of(), List.of(change)));
  }

  private static Facts filed(Exhibit exhibit) {
    return Facts.filed(
        List.of(new Filing(exhibit, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of())));
  }

  private static Heartbeat beat(long ordinal) {
    return new Heartbeat(ordinal, ordinal, ordinal);
  }

  private static Facts merge(Facts some, Facts more) {
    return some.merge(JUDGE, more, Instant.EPOCH);
  }

  private static Facts sent(Facts facts) {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(facts), Facts.class);
  }

  private static int size(Object message) {
    return Json.MAPPER.writeValueAsBytes(message).length;
  }
}
