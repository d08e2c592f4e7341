package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Follows the history of a copy that lists its own changes and reads at a position, in steps from
 * one newest position to the next. It never does sums with positions, so they may be counters or
 * timestamps.
 */
final class HistoryReader implements Reader {
  /** After this long without a step, the history in between is skipped. */
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A successor reads the rows of the last steps again, however long ago the load has stopped.
   * Their answers may have died with this node, and it needs rows that were written lately.
   */
  private static final long READ_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A step that had more than a heartbeat. */
  private record Step(long after, long at) {}

  private final Area area;
  private final CopyCalls copy;
  private final Loop loop;
  private final Strain strain;
  private final AreaCoverage coverage;
  private final Lists lists;
  private final List<PartitionReader> partitions = new ArrayList<>();
  private final Deque<Step> lastSteps = new ArrayDeque<>();
  private long position;
  private long steppedAt;
  private long steps;
  private boolean stepping;
  private boolean overdue;

  /** Goes on from a position, or from the newest if that is 0. */
  HistoryReader(
      RunSpec spec,
      Area area,
      CopyCalls copy,
      Loop loop,
      Suspects suspects,
      AreaCoverage coverage,
      Strain strain,
      long position) {
    this.area = area;
    this.copy = copy;
    this.loop = loop;
    this.coverage = coverage;
    this.position = position;
    this.strain = strain;
    lists = new Lists(loop, suspects, new Slices(spec, false).mostChanges());
    steppedAt = loop.nanoTime();
    for (KeyRange range : area.partitions()) {
      int number = partitions.size();
      KeyRange accounts = range.intersect(spec.bank().keys()).orElse(new KeyRange(0, 0));
      partitions.add(
          new PartitionReader(copy, accounts, loop, suspects, rows -> coverage.read(number, rows)));
    }
  }

  @Override
  public long position() {
    return lastSteps.isEmpty() ? position : lastSteps.element().after();
  }

  @Override
  public void tick() {
    if (position > 0) {
      partitions.forEach(partition -> partition.tick(position));
    }
    overdue = stepping;
    if (!stepping) {
      step();
    }
  }

  private void step() {
    stepping = true;
    overdue = false;
    loop.when(
        copy.newest(),
        (newest, failure) -> {
          stepping = failure == null;
          if (stepping) {
            stepTo(newest);
          }
        });
  }

  private void stepTo(long newest) {
    if (position == 0 || newest < position || loop.nanoTime() - steppedAt > MAX_LAG_NANOS) {
      skipTo(newest);
    }
    long after = position;
    long step = steps++;
    Slices slices = strain.slices();
    long startedAt = steppedAt;
    loop.when(
        list(slices, step, after, newest),
        (listed, failure) -> {
          stepping = false;
          if (failure == null) {
            strain.stepped(listed.stream().mapToInt(CopyCalls::count).sum(), startedAt);
            take(slices, listed, after, newest);
            if (area.wholeCopy() && slices.areWhole()) {
              lists.check(listed, () -> list(slices, step, after, newest));
            }
            if (overdue) {
              step();
            }
          } else if (CopyCalls.isCollected(failure)) {
            skipTo(newest);
          }
        });
  }

  private CompletableFuture<List<List<Changes>>> list(
      Slices slices, long step, long after, long through) {
    List<CompletableFuture<List<Changes>>> calls =
        area.partitions().stream()
            .map(
                range -> copy.changes(slices.of(range, step), after, through, slices.mostChanges()))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
  }

  private void take(Slices slices, List<List<Changes>> listed, long after, long through) {
    if (listed.stream().mapToInt(CopyCalls::count).sum() > 1) {
      long now = loop.nanoTime();
      lastSteps.removeIf(step -> now - step.at() > READ_AGAIN_NANOS);
      lastSteps.add(new Step(after, now));
    }
    position = through;
    steppedAt = loop.nanoTime();
    for (int i = 0; i < partitions.size(); i++) {
      PartitionReader partition = partitions.get(i);
      boolean whole = slices.of(area.partitions().get(i), 0).equals(area.partitions().get(i));
      if (CopyCalls.count(listed.get(i)) >= slices.mostChanges()) {
        partition.forget(); // A list that was cut does not say what any row holds at its end.
        continue;
      }
      partition.listed(listed.get(i), after, through, whole);
      if (partition.isEmpty()) {
        coverage.read(i, 0);
      }
    }
  }

  private void skipTo(long newest) {
    position = newest;
    steppedAt = loop.nanoTime();
    lastSteps.clear();
    partitions.forEach(PartitionReader::forget);
  }
}
