package io.ledgerwatch.audit.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader.Outcomes;
import io.ledgerwatch.audit.TransferId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy shows a transfer at position 50. */
class StreamJoinTest {
  @Test
  void oneWithNoReplyIsPlacedThoughItsFenceFoundNothing() {
    assertThat(places(Outcomes.SETTLED, false)).containsExactly(50L);
    assertThat(places(Outcomes.FENCED, true)).containsExactly(50L);
  }

  @Test
  void butNotByAPositionOfTheCopysOwn() {
    assertThat(places(Outcomes.FENCED, false)).isEmpty();
  }

  @Test
  void oneWithAReplyNeedsNoPlace() {
    assertThat(places(Outcomes.ACKNOWLEDGED, true)).isEmpty();
    assertThat(places(Outcomes.ABORTED, true)).isEmpty();
  }

  private static List<Long> places(byte state, boolean numbered) {
    List<Long> places = new ArrayList<>();
    StreamJoin join =
        new StreamJoin(
            1,
            Join.Floor.NEW,
            new StreamJoin.Listener() {
              @Override
              public void contradiction(TransferId id, long window, long position) {}

              @Override
              public void settledAt(TransferId id, long position) {
                places.add(position);
              }
            });
    join.show(0, 1, 50, 0, numbered);
    join.take(new Outcomes(1, 0, 1, false, new byte[] {state}, new long[1], new int[1]), 1);
    return places;
  }
}
