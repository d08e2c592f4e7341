package io.ledgerwatch.harness.reads;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The history that a worker node's suspicions need, also those that it has yet to raise. A node
 * that stands still or is cut off tells of them late, so it says beforehand what must be kept.
 */
final class SuspectedHistory {
  /** A read is held against a transfer that is at most so many heartbeats older. */
  private static final int WINDOWS_BEFORE_A_READ = 9;

  /** Half a minute in which the node ran. One that stays open longer is not waiting for history. */
  private static final int HELD_TICKS = 300;

  private record Held(long window, long sinceTick) {}

  private final SuspicionBook book;
  private final Map<String, Held> open = new HashMap<>();
  private long ticks;
  private long window = 1;

  SuspectedHistory(SuspicionBook book) {
    this.book = book;
  }

  void tick() {
    ticks++;
    List<String> names = book.all().open().stream().map(Suspicion::name).toList();
    open.keySet().retainAll(names);
    names.forEach(name -> open.putIfAbsent(name, new Held(window, ticks)));
    window = Math.max(1, book.latest().window() - WINDOWS_BEFORE_A_READ);
  }

  /** The windows after which history is needed. */
  LongStream needed() {
    return LongStream.concat(
        LongStream.of(window),
        open.values().stream()
            .filter(one -> ticks - one.sinceTick < HELD_TICKS)
            .mapToLong(Held::window));
  }
}
