package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Heartbeat;
import org.junit.jupiter.api.Test;

class UnansweredTest {
  private static final Heartbeat EARLIER = Heartbeat.NONE.next(1L << 50, 0);
  private static final Heartbeat EARLIER_LAST = EARLIER.next(1 << 20, 7);
  private static final Heartbeat FIRST = Heartbeat.NONE.next(2L << 50, 0);
  private static final Heartbeat SECOND = FIRST.next(2 << 20, 0);

  @Test
  void theHeartbeatsOfARunThatWasDeletedAreNotThisRuns() {
    Changes changes = new Changes(4);
    changes.add(1, Heartbeat.KEY, EARLIER.bytes(), EARLIER_LAST.bytes());
    changes.add(2, Heartbeat.KEY, EARLIER_LAST.bytes(), null);
    changes.add(3, Heartbeat.KEY, null, FIRST.bytes());
    changes.add(4, Heartbeat.KEY, FIRST.bytes(), SECOND.bytes());

    assertThat(Unanswered.in(changes, SECOND::equals, Chain.NONE).heartbeats())
        .containsExactly(FIRST);
  }

  @Test
  void norAreThoseOfARunThatWasWrittenOver() {
    Changes changes = new Changes(3);
    changes.add(1, Heartbeat.KEY, EARLIER.bytes(), EARLIER_LAST.bytes());
    changes.add(2, Heartbeat.KEY, EARLIER_LAST.bytes(), FIRST.bytes());
    changes.add(3, Heartbeat.KEY, FIRST.bytes(), SECOND.bytes());

    assertThat(Unanswered.in(changes, SECOND::equals, Chain.NONE).heartbeats())
        .containsExactly(FIRST);
  }
}
