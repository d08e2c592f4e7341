package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import org.junit.jupiter.api.Test;

/** Ten minutes at the top speed of a store, with snapshots whose times vary by a quarter. */
class SnapshotGaugeTest {
  private static final double STORE_RATE = 10_000;
  private static final int TICKS_PER_SECOND = 10;
  private static final int TICKS = 600 * TICKS_PER_SECOND;
  private static final int SEEDS = 50;

  /** The share of the store's rate, and the mean time of the snapshots of the second half. */
  private record Result(double share, double seconds) {}

  @Test
  void aWaitOfAnyLengthThatTheLoadHasNoPartInCostsLittleOfIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      double wait = 2 + seed / 2.0;
      assertThat(run(seed, (second, share) -> second < 20 ? 0.1 : wait).share())
          .as("%s s", wait)
          .isGreaterThan(0.85);
    }
  }

  @Test
  void neitherDoesOneThatGrows() {
    for (int seed = 0; seed < SEEDS; seed++) {
      assertThat(run(seed, (second, share) -> 0.1 + second / 40).share()).isGreaterThan(0.85);
    }
  }

  @Test
  void aSnapshotThatWaitsForTheStoreToReturnLimitsNothing() {
    CommitCurve commits = new CommitCurve(Duration.ofMinutes(10));
    SnapshotGauge watch = new SnapshotGauge(commits, 0);
    for (long second = 0; second < 40; second++) {
      long now = second * 1_000_000_000;
      commits.add(now, 1000 * (Math.min(second, 3) + Math.max(0, second - 33)));
      watch.see(stage(0, now), true, now);
      assertThat(watch.rate().allowed()).isInfinite();
    }
  }

  /** At two fifths of the rate they would take 4 s. */
  @Test
  void snapshotsThatTheLoadStarvesGetTheirTimeAndNoMore() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Result result = run(seed, (second, share) -> second < 20 ? 0.1 : 10 * share);
      assertThat(result.seconds()).isLessThan(6);
      assertThat(result.share()).isGreaterThan(0.8 * 0.4);
    }
  }

  /** {@code seconds} says what a snapshot takes, by the time and the share of the store's rate. */
  private static Result run(int seed, DoubleBinaryOperator seconds) {
    SplittableRandom random = new SplittableRandom(seed);
    CommitCurve commits = new CommitCurve(Duration.ofMinutes(10));
    commits.add(0, 0);
    SnapshotGauge watch = new SnapshotGauge(commits, 0);
    double committed = 0;
    double left = 1;
    long reachedAt = 0;
    int late = 0;
    for (int tick = 1; tick <= TICKS; tick++) {
      long now = tick * 1_000_000_000L / TICKS_PER_SECOND;
      double rate = Math.min(STORE_RATE, watch.rate().allowed());
      committed += rate / TICKS_PER_SECOND;
      commits.add(now, (long) committed);
      left -= 1 / seconds.applyAsDouble(now / 1e9, rate / STORE_RATE) / TICKS_PER_SECOND;
      if (left <= 0) {
        left = random.nextDouble(0.75, 1.25);
        reachedAt = now;
        late += tick > TICKS / 2 ? 1 : 0;
      }
      watch.see(stage(reachedAt, now), false, now);
    }
    double all = (double) TICKS / TICKS_PER_SECOND;
    return new Result(committed / all / STORE_RATE, all / 2 / late);
  }

  private static Stage stage(long reachedAt, long now) {
    return new Stage("snapshots", true, reachedAt, now - reachedAt + 1, 0, false);
  }
}
