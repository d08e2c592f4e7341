package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.Unsettled;
import io.ledgerwatch.wire.Json;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunClockTest {
  private static final Reason WHY = new Reason(ReasonCode.LOAD_LOST, "");

  private static RunClock clock(long elapsed, long dead, long load, Unsettled recent) {
    return new RunClock(0, Instant.EPOCH, elapsed, dead, load, 0, 0, List.of(), List.of(), recent);
  }

  @Test
  void anOlderRivalThatIsStillOpeningDoesNotUndoTheStartOfLoad() {
    RunClock started = RunClock.ZERO.waited(5000, 0, true).started(Instant.EPOCH);
    RunClock rival = RunClock.ZERO.waited(6000, 0, true);
    assertThat(started.later(rival)).isEqualTo(started);
    assertThat(rival.later(started)).isEqualTo(started);
  }

  @Test
  void ofTwoRivalsNeitherLosesTimeOrCommitsOrWhatIsSettled() {
    RunClock loaded = clock(20_000, 0, 20_000, new Unsettled(0, 0, Effort.until(20_000)));
    RunClock older = clock(50_000, 7000, 9000, new Unsettled(5000, 3000, Effort.until(12_000)));
    RunClock both = clock(50_000, 7000, 20_000, new Unsettled(5000, 3000, Effort.until(20_000)));
    assertThat(loaded.later(older)).isEqualTo(both);
    assertThat(older.later(loaded)).isEqualTo(both);
  }

  @Test
  void theClockOfAnOlderReleaseKeepsItsPauses() {
    String stored =
        """
        {"ageMillis": 9, "loadStartedAt": "2027-01-01T00:00:00Z", "elapsedMillis": 9000,
         "loadMillis": 6000, "stalledMillis": 0, "waitedMillis": 0,
         "pauses": [{"atMillis": 1000, "millis": 3000, "reason": %s, "ongoing": false}],
         "barren": {"millis": 0, "committed": 5, "paused": false}}
        """;
    RunClock clock =
        FactFiles.STORED.readValue(
            stored.formatted(Json.MAPPER.writeValueAsString(WHY)), RunClock.class);
    assertThat(clock.outages()).isEmpty();
    assertThat(Stoppages.of(Facts.of(Phase.LOAD, clock)))
        .containsExactly(new Pause(1000, 3000, WHY, false));
  }

  @Test
  void aPauseThatTwoLeadersSettledIsListedOnceAndTheListHasABound() {
    Stoppages many = pauses(LongStream.range(0, 150).map(i -> i * 10_000));
    Stoppages again = pauses(LongStream.of(1_490_100));
    assertThat(many.merge(again)).isEqualTo(again.merge(many));
    assertThat(many.merge(again).pauses()).isEqualTo(many.pauses().subList(50, 150));
  }

  @Test
  void ofANightsOutagesTheLongestAreKeptAndOnlyTheLatestTravelAgain() {
    List<Outage> all =
        LongStream.range(0, 600)
            .mapToObj(i -> new Outage(i * 10_000, i < 100 ? 9000 : 500 + i, Outage.Cause.STORE))
            .toList();
    Outages kept = new Outages(all.subList(0, 300)).merge(new Outages(all.subList(300, 600)));
    assertThat(kept.all()).hasSize(500).startsWith(all.get(0)).doesNotContain(all.get(199));
    assertThat(kept.slices()).extracting(slice -> slice.all().size()).containsExactly(440, 60);
    assertThat(kept.slices().stream().reduce(Outages::merge)).contains(kept);
  }

  private static Stoppages pauses(LongStream starts) {
    return new Stoppages(starts.mapToObj(at -> new Pause(at, 2000, WHY, false)).toList());
  }
}
