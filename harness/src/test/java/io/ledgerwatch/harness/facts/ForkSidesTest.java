package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForkSidesTest {
  private static final Heartbeat SHARED = new Heartbeat(10, 1, 100);
  private static final Heartbeat MISSED = new Heartbeat(14, 2, 140);
  private static final Heartbeat FORKING = new Heartbeat(11, 3, 100);
  private static final Heartbeat WENT_ON = new Heartbeat(20, 4, 100);
  private static final Heartbeat RETURNED = new Heartbeat(15, 5, 140);
  private static final ForkSides SIDES =
      new ForkSides(
          new Chain(List.of(new Chain.Term(3, SHARED, FORKING, MISSED, null, null, false))));

  @Test
  void theSideThatWentBackIsNotIntactOnceItHasRegainedItsHeight() {
    assertThat(List.of(SHARED, MISSED, FORKING, WENT_ON, RETURNED).stream().filter(SIDES::isIntact))
        .containsExactly(MISSED, RETURNED);
    assertThat(SIDES.forkedAt(FORKING)).isTrue();
    assertThat(SIDES.forkedAt(SHARED)).isFalse();
    assertThat(new ForkSides(Chain.NONE).isIntact(MISSED)).isFalse();
  }

  @Test
  void aFailoverStandsThoughTheOldLeaderAnswersOrTakesWritesAgain() {
    assertThat(survivors(2, MISSED, WENT_ON)).containsExactly(WENT_ON);
    assertThat(survivors(3, MISSED, MISSED, WENT_ON)).containsExactly(WENT_ON);
    assertThat(survivors(2, RETURNED)).isEmpty();
  }

  @Test
  void theIntactSideSurvivesIfMostMembersGoOnWithIt() {
    assertThat(survivors(3, WENT_ON, RETURNED, RETURNED)).containsExactly(RETURNED, RETURNED);
  }

  private static List<Heartbeat> survivors(int all, Heartbeat... shown) {
    return SIDES.survivors(List.of(shown), one -> one, one -> !one.equals(MISSED), all);
  }
}
