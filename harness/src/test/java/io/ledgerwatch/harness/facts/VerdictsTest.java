package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.wire.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each verdict is taken in many orders, with the facts passed from node to node as JSON. */
class VerdictsTest {
  private static final Setting SETTING =
      new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true);
  private static final Saved NOTHING =
      new Saved(SETTING, Facts.NONE, LeaderView.NONE, Instant.EPOCH);
  private static final long STREAM = Streams.id(0, 1);
  private static final Facts PROVEN = Facts.of(new Ending(Verdict.PASS, List.of()));
  private static final Facts GAVE_UP =
      Facts.of(new Ending(Verdict.INCONCLUSIVE, List.of(reason(ReasonCode.CLOSING_INCOMPLETE))));
  private static final Facts PROGRESS =
      Facts.of(
          new Progress(
              beat(9, 9),
              90,
              Map.of("primary", 90L),
              Tally.ZERO,
              new Join.State(Map.of(), Map.of(), 10, 0)));
  private static final Facts PROOF =
      Facts.of(
          new Proof(
              90,
              Map.of(STREAM, 10L),
              Settlements.of(List.of(transfer(9, Outcome.ABORTED, true)))));
  private static final Facts WRONG =
      Facts.filed(
          List.of(
              new Filing(
                  new ListingExhibit(
                      "primary", 4, 9, List.of(), List.of(new Exhibit.Change(5, 1, "100", "104"))),
                  Check.COMMITS,
                  Instant.EPOCH,
                  Instant.EPOCH,
                  List.of())));

  @Test
  void aBriefMessageLeavesOutOnlyWhatCanWaitAndNothingBesideAnEnding() {
    Facts some =
        Facts.of(Reading.NONE).merge(new Judge(SETTING), Witnesses.counted(7), Instant.EPOCH);
    Facts ended =
        some.merge(
            new Judge(SETTING), Facts.of(Ending.of(List.of(), List.of(), true)), Instant.EPOCH);

    assertThat(some.brief()).isEqualTo(Witnesses.counted(7));
    assertThat(ended.brief()).isEqualTo(ended);
  }

  @Test
  void onlyAWriterThatKnewBetterShowsWhichSideOfAForkCameFirst() {
    Heartbeat base = new Heartbeat(1, 1, 0);
    Heartbeat first = new Heartbeat(2, 8, 0);
    Heartbeat second = new Heartbeat(2, 5, 0);
    Chain chain =
        new Chain(
            List.of(
                new Chain.Term(8, base, first, null, null, null, false),
                new Chain.Term(5, base, second, first, null, null, false)));

    assertThat(chain.missedBy(first)).isEmpty();
    assertThat(chain.missedBy(second)).contains(first);
  }

  @Test
  void onlyAProofPassesAndAFindingOutranksIt() {
    assertThat(merged(PROGRESS).state(false).ending()).isNull();
    assertVerdict(List.of(ReasonCode.CLOSING_INCOMPLETE), GAVE_UP);
    assertVerdict(List.of(), PROVEN, GAVE_UP, PROGRESS, PROOF);
    assertVerdict(List.of(ReasonCode.VIOLATION), PROVEN, WRONG);
    assertThat(
            merged(Facts.of(new Ending(Verdict.INCONCLUSIVE, List.of())))
                .state(false)
                .ending()
                .verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "RECORDS_LOST",
        "REPLIES_LOST",
        "HISTORY_LOST",
        "TOO_LITTLE_LOAD",
        "UNEXPLAINED",
        "STORE_CRASHED",
        "WRONG_ENDPOINTS",
        "FAULT_FAILED",
        "INTERNAL_ERROR"
      })
  void anObstacleStandsWhoeverElseProves(ReasonCode code) {
    assertVerdict(
        List.of(code),
        PROVEN,
        Facts.obstacle(reason(code)),
        Facts.obstacle(reason(ReasonCode.LOAD_LOST)));
  }

  @Test
  void thatALeaderGaveUpStandsUntilAnotherProves() {
    Facts paused = Facts.obstacle(reason(ReasonCode.QUORUM_LOST));
    assertVerdict(List.of(ReasonCode.QUORUM_LOST, ReasonCode.CLOSING_INCOMPLETE), GAVE_UP, paused);
    assertVerdict(List.of(), PROVEN, paused);
  }

  @Test
  void aPauseThatWasTooLongStandsWhoeverElseProves() {
    Facts plan = Facts.of(Owed.noPauseOver(Duration.ofSeconds(2)));
    Reason why = reason(ReasonCode.QUORUM_LOST);

    assertVerdict(List.of(), PROVEN, plan, paused(new RunState.Pause(0, 2000, why, false)));
    assertVerdict(List.of(), PROVEN, plan, paused(new RunState.Pause(0, 4000, why, true)));
    assertVerdict(
        List.of(why.code()),
        PROVEN,
        plan,
        Facts.obstacle(why),
        paused(new RunState.Pause(0, 2001, why, false)));
  }

  private static Facts paused(RunState.Pause pause) {
    return Facts.of(new Stoppages(List.of(pause)));
  }

  @Test
  void aHeldReplyIsNotForgottenAmongMany() {
    List<TransferId> held =
        IntStream.range(0, 5000)
            .mapToObj(worker -> new TransferId(Streams.id(worker, 1), 7))
            .toList();
    Witnesses all = Witnesses.NONE.merge(Witnesses.told(held, List.of()).part(Witnesses.NONE));

    Predicate<Unheard> outlived = all.mayHaveOutlived();
    assertThat(held).map(VerdictsTest::settled).allMatch(outlived);
    assertThat(outlived).rejects(settled(new TransferId(Streams.id(0, 2), 7)));
  }

  @Test
  void onlyTheReplyThatAWorkerHeldIsMissed() {
    TransferId held = new TransferId(STREAM, 7);
    Witnesses one = Witnesses.told(List.of(held), List.of()).part(Witnesses.NONE);

    assertThat(one.mayHaveOutlived())
        .accepts(settled(held))
        .rejects(settled(new TransferId(STREAM, 8)), settled(new TransferId(STREAM + 1, 7)));
  }

  private static Unheard settled(TransferId id) {
    Transfer transfer = new Transfer(id.stream(), id.sequence(), 0, 1, 1, Outcome.ABORTED, 0, true);
    return Unheard.of(Closure.of(id.stream(), 1000, List.of(transfer)));
  }

  @Test
  void aSuspicionStandsUntilAFindingExplainsIt() {
    Facts suspected = Facts.suspected(reason(ReasonCode.UNEXPLAINED));
    assertVerdict(List.of(ReasonCode.UNEXPLAINED), PROVEN, suspected);
    assertVerdict(List.of(ReasonCode.VIOLATION), PROVEN, suspected, WRONG);
  }

  @Test
  void anythingThatSpeaksAgainstTheRunEndsTheLoad() {
    assertThat(merged(PROGRESS).facts().clean()).isTrue();
    Stream.of(
            WRONG,
            Facts.suspected(reason(ReasonCode.UNEXPLAINED)),
            Facts.obstacle(reason(ReasonCode.LOAD_LOST)))
        .forEach(fact -> assertThat(merged(fact).facts().clean()).isFalse());
  }

  @Test
  void aPassMustCoverEveryMarkAndCount() {
    List<ReasonCode> lost = List.of(ReasonCode.RECORDS_LOST);
    assertVerdict(List.of(), PROVEN, PROGRESS, PROOF, mark(9), Witnesses.counted(10));
    assertVerdict(lost, PROVEN, PROGRESS, PROOF, mark(9), mark(10));
    assertVerdict(lost, PROVEN, PROGRESS, PROOF, Witnesses.counted(11), Witnesses.counted(3));
    assertVerdict(
        List.of(ReasonCode.HISTORY_LOST), PROVEN, PROGRESS, Facts.of(HistoryCoverage.NONE));
  }

  @Test
  void termsThatFollowEachOtherAreOneChain() {
    // The heartbeat with the ordinal 7 was committed, and nobody was told.
    assertVerdict(
        List.of(),
        PROVEN,
        term(1, beat(0, 0), beat(2, 2)),
        term(1, beat(0, 0), beat(4, 4)),
        term(95, beat(4, 4), beat(6, 6)),
        term(8, beat(7, 7), beat(9, 9)));
  }

  @Test
  void aLostHeartbeatFailsThoughTheChainHasRegainedItsHeight() {
    List<ReasonCode> fail = List.of(ReasonCode.VIOLATION);
    Facts before = term(1, beat(0, 0), beat(3, 3));
    Facts witness = term(1, beat(0, 0), beat(4, 4));
    Facts later = term(70, beat(50, 50), beat(90, 90));
    assertVerdict(fail, PROVEN, before, witness, term(40, beat(3, 3), beat(50, 50)), later);
    assertVerdict(fail, PROVEN, witness, term(50, beat(4, 44), beat(50, 50)), later);
    assertVerdict(fail, PROVEN, witness, term(40, beat(0, 0), beat(50, 50)));
    assertVerdict(
        fail,
        PROVEN,
        later,
        term(60, beat(90, 90), beat(91, 1)),
        term(61, beat(90, 90), beat(91, 2)));
  }

  @Test
  void aForkIsBoundedByTheReplyToTheLostHeartbeatAndNotByWhatWasRead() {
    Chain.Term lost = new Chain.Term(1, beat(0, 0), beat(4, 4), null, null, null, false);
    Facts later = term(2, beat(3, 3), beat(5, 5));
    assertThat(merged(Facts.of(new Chain(List.of(lost.at(70)))), later).state(false).findings())
        .extracting(Finding::badAt)
        .containsExactly(70L);
    assertThat(merged(Facts.of(new Chain(List.of(lost.at(0)))), later).state(false).findings())
        .extracting(Finding::badAt)
        .containsExactly(Finding.UNBOUNDED);
  }

  @Test
  void aLossIsGoodOnlyThroughWhatWasExaminedAndANarrowerOneTravels() {
    LossExhibit.Fork fork = new LossExhibit.Fork(beat(400, 4), beat(30, 3));
    LossExhibit wide =
        new LossExhibit(fork, null, 0, 30, 500, new Finding.Lost(0, 0, false), List.of());
    assertThat(merged(weighed(0), filed(wide)).state(false).findings())
        .extracting(Finding::goodThrough)
        .containsExactly(0L);
    assertThat(
            merged(PROGRESS, weighed(0), filed(wide), filed(wide.after(200)))
                .state(false)
                .findings())
        .extracting(Finding::goodThrough)
        .containsExactly(90L);
  }

  @Test
  void aForkJoinsTheLossThatWasKnownAndItsCountIsABoundOnceTheLogHasLostRecords() {
    Transfer first = transfer(3, Outcome.COMMITTED, false);
    Exhibit loss =
        new LossExhibit(
            null,
            first,
            7,
            0,
            9,
            new Finding.Lost(2, 2, true),
            List.of(new Exhibit.Slot("primary", true, null)));
    Saved known =
        merged(
            Facts.filed(
                List.of(new Filing(loss, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of()))),
            Facts.obstacle(reason(ReasonCode.LOAD_LOST)),
            weighed(2),
            term(1, beat(0, 0), beat(4, 4)),
            term(2, beat(3, 3), beat(5, 5)));

    assertThat(known.facts().fork()).isEqualTo(new LossExhibit.Fork(beat(4, 4), beat(3, 3)));
    assertThat(known.state(false).findings())
        .extracting(Finding::lost)
        .containsExactly(new Finding.Lost(2, 2, true));
    for (ReasonCode code : List.of(ReasonCode.RECORDS_LOST, ReasonCode.REPLIES_LOST)) {
      assertThat(known.learn(Facts.obstacle(reason(code))).state(false).findings())
          .extracting(Finding::lost)
          .containsExactly(new Finding.Lost(2, 2, false));
    }
  }

  @Test
  void aDiskThatTurnsUpAfterTheCloseIsStillHeard() {
    assertThat(
            heard(
                transfer(9, Outcome.ABORTED, false),
                transfer(8, Outcome.COMMITTED, false),
                transfer(10, Outcome.ABORTED, false)))
        .isEmpty();
    assertThat(heard(transfer(9, Outcome.COMMITTED, false))).containsExactly(ReasonCode.VIOLATION);
    assertThat(heard(transfer(10, Outcome.COMMITTED, false)))
        .containsExactly(ReasonCode.RECORDS_LOST);
    assertThat(heard(new Transfer(STREAM + 3, 0, 0, 1, 1, Outcome.COMMITTED, 7, false)))
        .containsExactly(ReasonCode.RECORDS_LOST);
  }

  @Test
  void aStreamThatGoesOnPushesOutNoOtherStreamsLastMark() {
    Transfer last = new Transfer(STREAM + 1, 0, 0, 1, 1, Outcome.COMMITTED, 0, false);
    Facts[] marks =
        Stream.concat(
                Stream.of(Witnesses.told(List.of(), List.of(last))),
                LongStream.range(1, 100).mapToObj(VerdictsTest::mark))
            .toArray(Facts[]::new);

    assertThat(merged(marks).facts().part(Witnesses.NONE).marks()).hasSize(64).contains(last);
  }

  @Test
  void theLatestMarksMarkersAndOutlivedCommitsAreKept() {
    long key = Keys.of(Keys.MARKERS, 1);
    Facts known =
        merged(
                Stream.of(
                        LongStream.range(0, 100).mapToObj(VerdictsTest::mark),
                        LongStream.of(2, 7, 3)
                            .mapToObj(
                                n -> Witnesses.told(List.of(new TransferId(STREAM, n)), List.of())),
                        LongStream.of(2, 7, 3)
                            .mapToObj(
                                n -> Facts.of(new Markers(Map.of(key, new Markers.Written(n, 0))))),
                        LongStream.of(2, 7, 3)
                            .mapToObj(
                                n -> Facts.of(new Tails(Map.of("primary", "t" + n), beat(n, n)))))
                    .flatMap(some -> some)
                    .toArray(Facts[]::new))
            .facts();

    assertThat(known.part(Witnesses.NONE).marks())
        .hasSize(64)
        .contains(transfer(99, Outcome.COMMITTED, false));
    assertThat(known.part(Witnesses.NONE).outlived()).containsExactly(new TransferId(STREAM, 7));
    assertThat(known.part(Markers.NONE).byKey().get(key).count()).isEqualTo(7);
    assertThat(known.part(Tails.NONE).held(7, Map.of("primary", "t7"))).isTrue();
    assertThat(known.part(Tails.NONE).held(6, Map.of("primary", "t7"))).isFalse();
  }

  @Test
  void theFurthestStageAndHeartbeatAreKeptAndEveryExhibitIsSent() {
    Exhibit other =
        new ListingExhibit(
            "primary", 9, 12, List.of(), List.of(new Exhibit.Change(10, 2, "1", "2")));
    Facts another =
        Facts.filed(
            List.of(new Filing(other, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of())));
    Facts known =
        merged(
                Facts.of(Phase.CLOSING, RunClock.ZERO),
                Facts.of(Phase.LOAD, RunClock.ZERO),
                Facts.of(beat(5, 5), SearchExtent.NONE),
                Facts.of(beat(4, 4), SearchExtent.NONE),
                WRONG,
                Facts.obstacle(reason(ReasonCode.RECORDS_LOST)),
                Facts.excluding("Unheard."))
            .facts();

    assertThat(known.phase()).isEqualTo(Phase.CLOSING);
    assertThat(known.heartbeat()).isEqualTo(beat(5, 5));
    assertThat(known.skipped()).containsExactly("Unheard.");
    assertThat(another.beyond(WRONG.digest()).filings()).hasSize(1);
    assertThat(WRONG.beyond(WRONG.digest()).filings()).isEmpty();
  }

  @Test
  void whatIsNotKnownYetIsNoDoubt() {
    assertVerdict(List.of(), PROVEN, Witnesses.counted(5));
    assertVerdict(
        List.of(), PROVEN, PROGRESS, Facts.of(HistoryCoverage.openedAt(PROGRESS.progress())));
    assertVerdict(
        List.of(),
        PROVEN,
        PROGRESS,
        PROOF,
        mark(9),
        Facts.of(new Proof(80, Map.of(STREAM, 9L), Settlements.NONE)));
    Saved unproven = merged(GAVE_UP);
    assertThat(
            unproven.hear(
                () ->
                    List.of(
                        new Testimony(STREAM, List.of(transfer(1, Outcome.COMMITTED, false)), 0))))
        .isEqualTo(unproven);
  }

  private static List<ReasonCode> heard(Transfer... told) {
    Saved closed =
        merged(
            PROVEN, PROGRESS, PROOF, Facts.of(new Proof(80, Map.of(STREAM, 9L), Settlements.NONE)));
    return closed
        .hear(() -> List.of(new Testimony(STREAM, List.of(told), 0)))
        .state(false)
        .ending()
        .reasons()
        .stream()
        .map(Reason::code)
        .toList();
  }

  private static void assertVerdict(List<ReasonCode> reasons, Facts... facts) {
    Verdict due =
        reasons.isEmpty()
            ? Verdict.PASS
            : reasons.contains(ReasonCode.VIOLATION) ? Verdict.FAIL : Verdict.INCONCLUSIVE;
    List<Facts> order = new ArrayList<>(List.of(facts));
    Random random = new Random(1);
    for (int i = 0; i < 6; i++) {
      Collections.shuffle(order, random);
      Saved one = merged(order.subList(0, i % order.size()).toArray(Facts[]::new));
      Saved other = merged(order.subList(i % order.size(), order.size()).toArray(Facts[]::new));
      for (Saved both :
          List.of(merged(order.toArray(Facts[]::new)), one.merge(other), one.withFactsOf(other))) {
        Ending ending = both.state(false).ending();
        assertThat(ending.verdict()).isEqualTo(due);
        assertThat(ending.reasons()).extracting(Reason::code).containsExactlyElementsOf(reasons);
      }
    }
  }

  /** One node learns each fact in turn, and sends another what that one lacks. */
  private static Saved merged(Facts... facts) {
    Saved sender = NOTHING;
    Saved receiver = NOTHING;
    for (Facts fact : facts) {
      sender = sender.learn(fact);
      String sent =
          Json.MAPPER.writeValueAsString(sender.facts().beyond(receiver.facts().digest()));
      receiver = receiver.learn(Json.MAPPER.readValue(sent, Facts.class));
      assertThat(Json.MAPPER.writeValueAsString(receiver))
          .isEqualTo(Json.MAPPER.writeValueAsString(sender));
    }
    return receiver;
  }

  private static Facts weighed(long lost) {
    return Facts.of(Heartbeat.NONE, SearchExtent.weighing(NOTHING.setting().copies(), lost));
  }

  private static Facts filed(Exhibit exhibit) {
    return Facts.filed(
        List.of(new Filing(exhibit, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of())));
  }

  private static Facts term(long id, Heartbeat builtOn, Heartbeat last) {
    return Facts.of(new Chain(List.of(new Chain.Term(id, builtOn, last, null, null, null, false))));
  }

  private static Heartbeat beat(long ordinal, long nonce) {
    return new Heartbeat(ordinal, nonce, ordinal);
  }

  private static Facts mark(long sequence) {
    return Witnesses.told(List.of(), List.of(transfer(sequence, Outcome.COMMITTED, false)));
  }

  private static Transfer transfer(long sequence, Outcome outcome, boolean settled) {
    return new Transfer(
        STREAM,
        sequence,
        0,
        1,
        1,
        outcome,
        outcome == Outcome.COMMITTED ? 1 + sequence : 0,
        settled);
  }

  private static Reason reason(ReasonCode code) {
    return new Reason(code, "So.");
  }
}
