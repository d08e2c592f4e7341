package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Plays many schedules. {@code -Dsim.first=N} and {@code -Dsim.count=N} choose other seeds: one to
 * play a failure again, or a great many to search further. {@code -Dsim.times=N} plays N times as
 * many as each test does.
 */
public final class Schedules {
  private static final int FAILURES_SHOWN = 8;

  /** How a schedule failed. */
  record Failure(long seed, Throwable cause, String report) {
    boolean breaks(Broken.Invariant invariant) {
      return cause instanceof Broken it && it.invariant() == invariant;
    }
  }

  private Schedules() {}

  /** Plays them all, and returns for each marker the number of schedules that set it. */
  public static Map<String, Integer> requireAllHold(int count, LongFunction<Schedule> schedules) {
    long first = Long.getLong("sim.first", 1);
    long played = Integer.getInteger("sim.count", count) * Long.getLong("sim.times", 1);
    return requireAllHold(LongStream.range(first, first + played).toArray(), schedules);
  }

  private static Map<String, Integer> requireAllHold(
      long[] seeds, LongFunction<Schedule> schedules) {
    int played = seeds.length;
    Map<String, Integer> markers = new ConcurrentSkipListMap<>();
    List<Failure> failures =
        LongStream.of(seeds)
            .parallel()
            .mapToObj(seed -> play(seed, schedules, markers))
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      List<String> reports = failures.stream().limit(FAILURES_SHOWN).map(Failure::report).toList();
      throw new AssertionError(
          "%d schedules failed, of %d: %s\n%s"
              .formatted(
                  failures.size(),
                  played,
                  failures.stream().map(Failure::seed).toList(),
                  String.join("\n", reports)),
          failures.get(0).cause());
    }
    System.out.println("Of " + played + " schedules, those with each marker: " + markers);
    return markers;
  }

  /** Plays seeds that once failed, whichever others are asked for. */
  public static void requireStillHold(LongFunction<Schedule> schedules, long... seeds) {
    requireAllHold(seeds, schedules);
  }

  /** For each seed, the first of its own thousand schedules that draws all of some modes. */
  public static LongFunction<Schedule> withModes(
      LongFunction<RunSchedule> schedules, Mode... modes) {
    return where(schedules, one -> one.modes.containsAll(List.of(modes)));
  }

  public static LongFunction<Schedule> withNoMode(LongFunction<RunSchedule> schedules) {
    return where(schedules, one -> one.modes.isEmpty());
  }

  public static LongFunction<Schedule> where(
      LongFunction<RunSchedule> schedules, Predicate<RunSchedule> fits) {
    return seed ->
        LongStream.range(1000 * seed, 1000 * (seed + 1))
            .mapToObj(schedules)
            .filter(fits)
            .findFirst()
            .orElseThrow();
  }

  /** Whether any of so many schedules breaks this invariant. */
  public static boolean anyBreaks(
      Broken.Invariant invariant, int count, LongFunction<Schedule> schedules) {
    return LongStream.rangeClosed(1, count)
        .parallel()
        .mapToObj(seed -> play(seed, schedules, new HashMap<>()))
        .flatMap(Optional::stream)
        .anyMatch(failure -> failure.breaks(invariant));
  }

  private static Optional<Failure> play(
      long seed, LongFunction<Schedule> schedules, Map<String, Integer> markers) {
    Schedule schedule = schedules.apply(seed);
    Thread thread = Thread.currentThread();
    thread.setUncaughtExceptionHandler(
        (crashed, cause) -> schedule.world.fail(new AssertionError("a node crashed", cause)));
    try {
      schedule.play();
      schedule.world.markers().keySet().forEach(marker -> markers.merge(marker, 1, Integer::sum));
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      long millis = schedule.world.nowNanos() / World.MILLISECOND;
      String report =
          "seed %d, at %d ms: %s\n%s".formatted(seed, millis, failure, schedule.story().indent(4));
      return Optional.of(new Failure(seed, failure, report));
    } finally {
      thread.setUncaughtExceptionHandler(null);
    }
  }
}
