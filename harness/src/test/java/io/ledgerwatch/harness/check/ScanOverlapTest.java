package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty minutes of snapshots of one copy, each begun as soon as it may be. */
class ScanOverlapTest {
  private static final long TICK_NANOS = 100_000_000;
  private static final int TICKS = 12_000;

  private static final class Scan {
    final int begun;
    final int previousBegun;
    double secondsLeft;

    Scan(int begun, int previousBegun, double seconds) {
      this.begun = begun;
      this.previousBegun = previousBegun;
      secondsLeft = seconds;
    }
  }

  /**
   * Of the second half, when the time of a scan is known.
   *
   * @param delays for each scan that ended, the seconds since the one before it began
   * @param overlapped the share of the time with several scans under way
   */
  private record Result(List<Double> delays, double overlapped) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 14, 15, 18, 22})
  void damageIsReadWithinThePromiseIfScansDoNotSlowEachOther(int seconds) {
    assertThat(play(seconds, false).delays).isNotEmpty().allMatch(delay -> delay < 29);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 11, 12, 13, 14})
  void scansThatKeepThePromiseInTurnGoOnTakingTurns(int seconds) {
    assertThat(play(seconds, true).overlapped).isZero();
  }

  @Test
  void scansThatOnlySlowEachOtherDownMostlyTakeTurns() {
    assertThat(play(20, true).overlapped).isLessThan(0.3);
  }

  private static Result play(int seconds, boolean shareTheServer) {
    ScanOverlap overlap = new ScanOverlap(0);
    List<Scan> scans = new ArrayList<>();
    List<Double> delays = new ArrayList<>();
    int latest = 0;
    int overlapped = 0;
    for (int tick = 0; tick < TICKS; tick++) {
      long now = tick * TICK_NANOS;
      if (scans.isEmpty() || overlap.isDue(scans.size(), now - latest * TICK_NANOS, false, now)) {
        scans.add(new Scan(tick, latest, seconds));
        latest = tick;
      }
      overlapped += scans.size() > 1 && tick > TICKS / 2 ? 1 : 0;
      scans.forEach(scan -> scan.secondsLeft -= 0.1 / (shareTheServer ? scans.size() : 1));
      if (scans.get(0).secondsLeft <= 0) {
        Scan done = scans.remove(0);
        overlap.ended(now - done.begun * TICK_NANOS, now);
        if (tick > TICKS / 2) {
          delays.add((tick - done.previousBegun) / 10.0);
        }
      }
    }
    return new Result(delays, 2.0 * overlapped / TICKS);
  }
}
