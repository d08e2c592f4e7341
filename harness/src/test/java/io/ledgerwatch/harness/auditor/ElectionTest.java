package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTest {
  private static final Duration STEP = Duration.ofMillis(100);

  private final World world = new World(1);

  @Test
  void betterRankTakesOverFirst() {
    Election first = election(0);
    Election fifth = election(4);
    world.run(Duration.ofMillis(1100));

    assertThat(first.takeOver(true, 0, true)).isTrue();
    assertThat(fifth.takeOver(true, 0, true)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, true, false", "2, false, true"})
  void onceALeaderHasBeenReplacedTheNextOneThatIsGoneIsReplacedSooner(
      long term, boolean mayLive, boolean takesOver) {
    Election election = election(0);
    election.hear(new LeadClaim(true, 1, 1), true, false);
    world.run(Duration.ofMillis(1200));
    election.hear(new LeadClaim(true, term, (int) term), true, false);
    world.run(Duration.ofMillis(500));

    assertThat(election.takeOver(true, 0, mayLive)).isEqualTo(takesOver);
  }

  @Test
  void returningFirstRankFollowsWorkingLeader() {
    assertThat(takesOverWhileHearing(election(0), new LeadClaim(true, 2, 1), false)).isFalse();
  }

  @Test
  void auditorRelievesStandInWithLaterTerm() {
    Election auditor = election(0);
    LeadClaim standIn = new LeadClaim(true, 2, 5);

    assertThat(takesOverWhileHearing(auditor, standIn, true)).isTrue();
    assertThat(auditor.claim(true).beats(standIn)).isTrue();
  }

  @Test
  void leaderThatCannotReachTheStoreIsReplaced() {
    assertThat(takesOverWhileHearing(election(3), new LeadClaim(false, 9, 0), false)).isTrue();
  }

  @Test
  void nodeThatLedWhileCutOffYieldsWhenTheCutHeals() {
    Election cutOff = election(0);
    world.run(Duration.ofSeconds(3));
    assertThat(cutOff.takeOver(false, 0, true)).isTrue();

    assertThat(cutOff.hear(new LeadClaim(true, 1, 2), true, false)).isTrue();
    assertThat(cutOff.leading()).isFalse();
  }

  @Test
  void atTheCloseEachChangeOfTheLeadEarnsABusyLeaderMoreTime() {
    Election election = election(3);
    election.closes(Duration.ofMinutes(1));
    election.hear(new LeadClaim(true, 1, 0), true, false);
    election.hear(new LeadClaim(true, 2, 1), true, false);
    election.hear(new LeadClaim(true, 3, 2), true, false);
    LeadClaim busy = new LeadClaim(false, 3, 2);

    assertThat(takesOverWhileHearing(election, busy, false)).as("within 5 s").isFalse();
    assertThat(takesOverWhileHearing(election, busy, false)).as("within 10 s").isTrue();
  }

  @Test
  void aLeaderThatIsGoneEarnsNoTimeAtTheClose() {
    Election election = election(0);
    election.closes(Duration.ofMinutes(1));
    election.hear(new LeadClaim(true, 1, 1), true, false);
    election.hear(new LeadClaim(true, 2, 2), true, false);
    world.run(Duration.ofMillis(1100));

    assertThat(election.takeOver(true, 0, true)).isFalse();
    assertThat(election.takeOver(true, 0, false)).isTrue();
  }

  private boolean takesOverWhileHearing(Election election, LeadClaim claim, boolean unseat) {
    for (int step = 0; step < 50 && !election.leading(); step++) {
      election.hear(claim, true, unseat);
      world.run(STEP);
      election.takeOver(true, 0, true);
    }
    return election.leading();
  }

  private Election election(int rank) {
    return new Election(world.start("auditor-" + rank), rank);
  }
}
