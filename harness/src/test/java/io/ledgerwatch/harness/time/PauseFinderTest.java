package io.ledgerwatch.harness.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.wire.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader hears the workers each tenth of a second. The plan allows pauses of 60 s. */
class PauseFinderTest {
  private static final Reason QUORUM = new Reason(ReasonCode.QUORUM_LOST, "");
  private static final PauseFinder.Stops NO_STOPS = new PauseFinder.Stops(List.of(), List.of());

  private final List<Pause> settled = new ArrayList<>();
  private PauseFinder finder = finder(1000, 2);
  private final List<Outage> outages = new ArrayList<>();
  private PauseFinder.Found found =
      new PauseFinder.Found(new Unsettled(0, 0, Effort.until(0)), NO_STOPS, NO_STOPS, 0);
  private Effort told = Effort.NONE;
  private Reason hindrance;
  private long now;

  private enum Workers {
    COMMIT,
    TRY,
    TRICKLE,
    WAIT_FOR_THE_LOG,
    STAND
  }

  @Test
  void aShortStallIsLoadAndALongOneIsAPauseAsAWhole() {
    pass(2000, Workers.COMMIT).pass(4000, Workers.TRY).pass(2000, Workers.COMMIT);
    pass(9000, Workers.TRY);
    assertThat(found.unsettled().pauses()).singleElement().matches(Pause::ongoing);
    pass(20_000, Workers.COMMIT);

    assertThat(pauses()).containsExactly("8000+9100");
    assertThat(settled).singleElement().matches(pause -> !pause.ongoing());
    assertThat(found.loadMillis()).isEqualTo(now - 9100);
  }

  @Test
  void lateWordOfAnEarlyCommitSplitsNothing() {
    pass(2000, Workers.COMMIT).pass(17_000, Workers.TRY).commit(2100);
    pass(19_000, Workers.TRY).pass(20_000, Workers.COMMIT);

    assertThat(pauses()).containsExactly("2100+36000");
  }

  @Test
  void norDoTransfersThatWaitedForTheEnd() {
    pass(2000, Workers.COMMIT).pass(36_000, Workers.TRY).commit(12_000).commit(22_000);
    pass(20_000, Workers.COMMIT);

    assertThat(pauses()).containsExactly("2000+36000");
  }

  @Test
  void aCommitThatCannotBeDatedLeavesTheLongestPauseThatFits() {
    pass(2000, Workers.COMMIT).pass(25_000, Workers.TRY).commit(8000);
    pass(19_000, Workers.TRY).pass(20_000, Workers.COMMIT);

    assertThat(pauses()).containsExactly("2000+6000", "8000+38100");
    assertThat(found.loadMillis()).isEqualTo(now - 44_100);
  }

  @Test
  void onePromptCommitPartsTwoPausesAndEachKeepsItsReason() {
    hindrance = QUORUM;
    pass(2000, Workers.COMMIT).pass(20_000, Workers.STAND);
    hindrance = null;
    pass(200, Workers.TRY).commit(now - 100).pass(20_000, Workers.TRY).pass(20_000, Workers.COMMIT);

    assertThat(pauses()).containsExactly("2000+20200", "22200+20100");
    assertThat(settled)
        .extracting(pause -> pause.reason().code())
        .containsExactly(ReasonCode.QUORUM_LOST, ReasonCode.LOAD_LOST);
  }

  @Test
  void aStoreThatAlwaysTakesSecondsToAnswerIsNotPaused() {
    for (int i = 0; i < 20; i++) {
      pass(7000, Workers.TRY);
      told = Effort.acknowledged(now, now);
      look();
      commit(now - 7000);
    }

    assertThat(pauses()).as("until its pace is known").containsExactly("0+14000");
    assertThat(found.loadMillis()).isEqualTo(now - 14_000);
    outages.addAll(found.unsettled().outages());
    assertThat(outages).extracting(Outage::millis).hasSize(20).containsOnly(7000L);
  }

  @Test
  void aShortTimeInWhichNoWorkerRanIsAPause() {
    pass(2000, Workers.COMMIT).pass(700, Workers.STAND).pass(2000, Workers.COMMIT);
    assertThat(pauses()).isEmpty();
    pass(3000, Workers.STAND);
    assertThat(found.loadMillis()).as("what nobody has told of").isLessThan(now - 1500);
    pass(100, Workers.COMMIT);
    assertThat(pauses()).containsExactly("4700+3100");
  }

  @Test
  void whatALeaderTookForAPauseIsNoneOnceTheWorkersSayOtherwise() {
    pass(2000, Workers.COMMIT);
    hindrance = QUORUM;
    pass(30_000, Workers.STAND);
    assertThat(pauses()).containsExactly("2000+30000");
    hindrance = null;
    told = Effort.until(now);
    pass(20_000, Workers.COMMIT);

    assertThat(pauses()).isEmpty();
    assertThat(found.loadMillis()).isEqualTo(now);
  }

  @Test
  void aPauseEndsThoughTheWorkersWordIsAlwaysLate() {
    pass(2000, Workers.COMMIT);
    hindrance = QUORUM;
    pass(3000, Workers.STAND);
    hindrance = null;
    for (int i = 0; i < 30; i++) {
      now += 100;
      told = Effort.until(now - 1800);
      look();
    }

    assertThat(found.unsettled().pauses()).noneMatch(Pause::ongoing);
  }

  @Test
  void theGapsThatALowRateLeavesAreNoPausesButAStopAmongThemIs() {
    finder = finder(1, 100);
    pass(100_000, Workers.TRY).commit(now).pass(50_000, Workers.TRY);
    pass(3000, Workers.STAND).pass(47_000, Workers.TRY).commit(now);

    assertThat(pauses()).containsExactly("150000+3100");
  }

  @Test
  void anOutageIsSplitByItsCauses() {
    pass(2000, Workers.COMMIT).pass(300, Workers.TRY).pass(2000, Workers.COMMIT);
    pass(700, Workers.TRY).pass(2000, Workers.COMMIT);
    pass(900, Workers.WAIT_FOR_THE_LOG).pass(2000, Workers.COMMIT);
    pass(10_000, Workers.TRY).pass(600, Workers.STAND).pass(10_000, Workers.TRY);
    pass(5000, Workers.STAND).pass(2000, Workers.COMMIT);
    hindrance = QUORUM;
    pass(3000, Workers.STAND);
    hindrance = null;
    pass(20_000, Workers.COMMIT);

    assertThat(outages)
        .containsExactly(
            new Outage(4300, 800, Outage.Cause.STORE),
            new Outage(7000, 1000, Outage.Cause.HARNESS),
            new Outage(9900, 20_600, Outage.Cause.STORE),
            new Outage(30_500, 5100, Outage.Cause.UNKNOWN),
            new Outage(37_500, 3100, Outage.Cause.HARNESS));
  }

  @Test
  void aTrickleThatCommitsEndsTheOutageButNotThePause() {
    pass(2000, Workers.COMMIT).pass(20_000, Workers.TRY).pass(3000, Workers.TRICKLE);
    pass(20_000, Workers.COMMIT);
    assertThat(outages).containsExactly(new Outage(2000, 20_100, Outage.Cause.STORE));
    assertThat(pauses()).containsExactly("2000+23100");
  }

  @Test
  void anOutageIsOnRecordBeforeItIsAPauseSinceLoadMayEndInIt() {
    pass(2000, Workers.COMMIT).pass(3000, Workers.TRY);
    assertThat(found.unsettled().outages())
        .containsExactly(new Outage(2000, 3000, Outage.Cause.STORE));
    assertThat(pauses()).isEmpty();

    told = Effort.until(now);
    pass(3000, Workers.STAND);
    assertThat(found.unsettled().outages()).as("after late word, and then none").isEmpty();
  }

  @Test
  void alsoForALeaderThatIsTooStarvedToTrustItsOwnClock() {
    pass(2000, Workers.COMMIT);
    found =
        finder.find(
            found.recent().plus(Effort.tried(2000, 9700)),
            List.of(),
            new PauseFinder.Sight(10_400, null, false));
    assertThat(found.unsettled().outages())
        .containsExactly(new Outage(2000, 7700, Outage.Cause.STORE));
  }

  @Test
  void theTimeThatLoadTakesToStartAgainIsNotTheStores() {
    pass(2000, Workers.COMMIT).pass(20_000, Workers.TRY).pass(700, Workers.WAIT_FOR_THE_LOG);
    pass(20_000, Workers.COMMIT);
    assertThat(outages).first().isEqualTo(new Outage(2000, 20_000, Outage.Cause.STORE));
  }

  @Test
  void anOutageRunsFromOnePromptAcknowledgementToTheNext() {
    for (long answerMillis : new long[] {100, 400, 200, 100, 400, 5000, 100}) {
      pass(answerMillis, Workers.TRY);
      told = Effort.acknowledged(now - answerMillis, now);
      look();
      commit(now - answerMillis);
    }
    pass(20_000, Workers.COMMIT);
    assertThat(outages).containsExactly(new Outage(1200, 5100, Outage.Cause.STORE));
  }

  @Test
  void slowCommitsBetweenTwoOutagesPartThemWhereTheyWereAcknowledged() {
    pass(6000, Workers.COMMIT);
    told = Effort.acknowledged(now, now);
    pass(11_500, Workers.TRY);
    told = Effort.acknowledged(now, now);
    look();
    commit(13_500).pass(100, Workers.TRY).commit(16_400).pass(18_000, Workers.TRY);
    told = Effort.acknowledged(now, now);
    pass(20_000, Workers.COMMIT);
    assertThat(outages)
        .containsExactly(
            new Outage(6000, 11_500, Outage.Cause.STORE),
            new Outage(17_500, 18_100, Outage.Cause.STORE));
  }

  @Test
  void wordThatMayBeOverHalfASecondLateDoesNotShortenAnOutage() {
    pass(2000, Workers.COMMIT).pass(700, Workers.TRY);
    told = Effort.acknowledged(2000, now);
    look();
    commit(2000).pass(5600, Workers.TRY).pass(20_000, Workers.COMMIT);
    assertThat(outages).containsExactly(new Outage(2000, 6400, Outage.Cause.STORE));
  }

  @Test
  void anOutageIsNotCutWhereAPauseIsSettled() {
    pass(2000, Workers.COMMIT).pass(6000, Workers.TRY).pass(100, Workers.TRICKLE);
    // The rest of a round's answers come long after its first commit.
    pass(3000, Workers.TRY).commit(8000).pass(2000, Workers.TRY).pass(20_000, Workers.COMMIT);
    assertThat(outages)
        .containsExactly(
            new Outage(2000, 6100, Outage.Cause.STORE), new Outage(8100, 5100, Outage.Cause.STORE));
  }

  @Test
  void anOutageBetweenCommitsThatNobodyAcknowledgedIsSettledWhole() {
    pass(2000, Workers.COMMIT);
    while (now < 40_000) {
      pass(100, Workers.TRY).commit(now);
    }
    pass(20_000, Workers.COMMIT);
    assertThat(outages).containsExactly(new Outage(2000, 38_100, Outage.Cause.STORE));
    assertThat(pauses()).isEmpty();
  }

  @Test
  void aBriefTryDoesNotMakeTwoOutagesOfOne() {
    pass(2000, Workers.COMMIT).pass(3000, Workers.TRY).pass(2000, Workers.WAIT_FOR_THE_LOG);
    pass(200, Workers.TRY).pass(2000, Workers.WAIT_FOR_THE_LOG).pass(3000, Workers.TRY);
    pass(20_000, Workers.COMMIT);
    assertThat(outages)
        .containsExactly(
            new Outage(2000, 3000, Outage.Cause.STORE),
            new Outage(5000, 4300, Outage.Cause.HARNESS),
            new Outage(9300, 3000, Outage.Cause.STORE));
  }

  @Test
  void aNightOfPausesIsCountedWholeAndTakesNoRoom() {
    Random random = new Random(1);
    long paused = 0;
    while (now < 12 * 3_600_000) {
      long millis = 100L * random.nextInt(10, 100);
      pass(100L * random.nextInt(1, 100), Workers.COMMIT).pass(millis, Workers.STAND);
      paused += millis + 100;
      assertThat(Json.MAPPER.writeValueAsString(found.recent())).hasSizeLessThan(600);
    }
    pass(100, Workers.COMMIT);

    assertThat(found.loadMillis()).isEqualTo(now - paused);
  }

  private static PauseFinder finder(long rate, int nodes) {
    return new PauseFinder(Specs.of(new Bank(1, 100, 1000, 0, 5), nodes, rate, nodes, 1, 3));
  }

  private PauseFinderTest pass(long millis, Workers workers) {
    for (long end = now + millis; now < end; ) {
      now += 100;
      Spans moment = Spans.of(now, now);
      Effort more =
          new Effort(
              workers == Workers.COMMIT ? moment : Spans.NONE,
              workers == Workers.COMMIT || workers == Workers.TRICKLE ? moment : Spans.NONE,
              workers == Workers.STAND || workers == Workers.TRICKLE ? Spans.NONE : moment,
              workers == Workers.STAND || workers == Workers.WAIT_FOR_THE_LOG
                  ? Spans.NONE
                  : moment);
      told = told.plus(more);
      look();
    }
    return this;
  }

  /** Word comes now that a transfer has committed. */
  private PauseFinderTest commit(long sentAt) {
    told = Effort.committed(sentAt, now);
    look();
    return this;
  }

  private void look() {
    found =
        finder.find(
            found.recent().plus(told),
            found.unsettled().pauses(),
            new PauseFinder.Sight(now, hindrance, true));
    told = Effort.NONE;
    settled.addAll(found.settled().pauses());
    outages.addAll(found.settled().outages());
  }

  private List<String> pauses() {
    return Stream.concat(settled.stream(), found.unsettled().pauses().stream())
        .map(pause -> pause.atMillis() + "+" + pause.millis())
        .toList();
  }
}
