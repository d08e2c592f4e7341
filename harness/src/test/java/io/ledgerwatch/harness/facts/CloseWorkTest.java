package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.wire.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CloseWorkTest {
  private static final CloseWork NAMED = CloseWork.NONE.naming(beat(10), 100, 0);

  private static Heartbeat beat(long ordinal) {
    return new Heartbeat(ordinal, ordinal, 1);
  }

  private static CloseWork scanned(CloseWork work, long pieces, long atMillis) {
    return work.with(new WorkDone(work.horizon()).add("scan", pieces), atMillis);
  }

  @Test
  void onlyAnItemThatGetsFurtherMoves() {
    CloseWork work = scanned(NAMED, 5, 1000);

    assertThat(scanned(work, 4, 2000).movedAt()).hasValue(1000);
    assertThat(scanned(work, 5, 2000).movedAt()).hasValue(1000);
    assertThat(scanned(work, 6, 2000).movedAt()).hasValue(2000);
  }

  @Test
  void aHeartbeatThatStandsInForTheLastKeepsTheList() {
    CloseWork work = scanned(NAMED, 5, 1000);

    CloseWork later = work.merge(work.naming(beat(20), 100, 0));

    assertThat(later.last().heartbeat()).isEqualTo(beat(20));
    assertThat(later.horizon()).isEqualTo(10);
    assertThat(later.done()).isEqualTo(work.done());
  }

  @Test
  void furtherTransfersOrFaultsBeginANewOne() {
    CloseWork work = scanned(NAMED, 5, 1000);

    for (CloseWork news : List.of(work.naming(beat(20), 101, 0), work.naming(beat(20), 100, 1))) {
      assertThat(work.merge(news).horizon()).isEqualTo(20);
      assertThat(work.merge(news).done()).isEmpty();
    }
  }

  @Test
  void listsMergeInAnyOrderAndSurviveTheWire() {
    List<CloseWork> all =
        List.of(
            scanned(CloseWork.NONE, 9, 1),
            scanned(NAMED, 5, 1000),
            scanned(NAMED, 5, 2000),
            new CloseWork(NAMED.last().asVerified(), Map.of()),
            scanned(NAMED.naming(beat(20), 100, 0), 4, 3000),
            NAMED.naming(beat(15), 101, 0));
    for (CloseWork one : all) {
      String json = Json.MAPPER.writeValueAsString(one);
      assertThat(Json.MAPPER.readValue(json, CloseWork.class)).isEqualTo(one);
      for (CloseWork other : all) {
        assertThat(one.merge(other)).isEqualTo(other.merge(one));
        all.forEach(
            third ->
                assertThat(one.merge(other).merge(third)).isEqualTo(one.merge(other.merge(third))));
      }
    }
  }

  @Test
  void aLeaderThatWasCutOffUnderLoadDoesNotTurnTheClosesClockBack() {
    RunClock started = RunClock.ZERO.started(Instant.EPOCH);

    assertThat(started.loadedFor(1000).later(started.waited(5000, 5000, false)).waitedMillis())
        .isEqualTo(5000);
  }
}
