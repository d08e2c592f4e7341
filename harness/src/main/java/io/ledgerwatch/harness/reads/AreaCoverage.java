package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** How much of one area has been read, by this node and by the others that it has heard from. */
final class AreaCoverage {
  /** A wait this long is counted only once no other node has said that it read meanwhile. */
  private static final Duration LONG_WAIT = Duration.ofMillis(400);

  /**
   * What a reader tells the others.
   *
   * @param unreadNanos for how long the partition that has waited longest has not answered
   * @param unbrokenNanos the time since the last long wait ended
   * @param knownNanos how far back the counts reach
   */
  record Word(ReadCounts counts, long unreadNanos, long unbrokenNanos, long knownNanos) {}

  private final String copy;
  private final Loop loop;

  /** For each partition, when it last answered. */
  private final long[] readAt;

  private ReadCounts counts = ReadCounts.ZERO;
  private boolean hasRead;
  private long unbrokenSince;

  /** When the counts began: at the first answer that this node has had, or heard of. */
  private OptionalLong knownSince = OptionalLong.empty();

  AreaCoverage(String copy, int partitions, Loop loop) {
    this.copy = copy;
    this.loop = loop;
    readAt = new long[partitions];
    unbrokenSince = loop.nanoTime();

    Arrays.fill(readAt, unbrokenSince);
  }

  /** Notes that a partition has answered, and that this many of its rows were judged. */
  void read(int partition, int rows) {
    long now = loop.nanoTime();
    long unread = now - readAt[partition];
    counts = counts.plus(new ReadCounts(rows, 0, 0, copy));
    if (unread < LONG_WAIT.toNanos()) {
      counts = withWait(unread);
    } else {
      // It may be this node that was paused or cut off, and not the copy.
      unbrokenSince = now;
      loop.schedule(
          LONG_WAIT,
          () -> counts = now - unbrokenSince < LONG_WAIT.toNanos() ? withWait(unread) : counts);
    }
    readAt[partition] = now;
    knownSince = OptionalLong.of(knownSince.orElse(now));
    hasRead = true;
  }

  void notJudged() {
    counts = counts.plus(new ReadCounts(0, 1, 0, copy));
  }

  /** Takes the word of a node that is reading the area. Its times count only if it is fresh. */
  void heard(Word word, boolean fresh) {
    counts = counts.max(word.counts());
    if (word.knownNanos() > knownNanos()) {
      knownSince = OptionalLong.of(loop.nanoTime() - word.knownNanos());
    }
    if (fresh) {
      unbrokenSince = loop.nanoTime() - word.unbrokenNanos();
      long at = loop.nanoTime() - word.unreadNanos();
      Arrays.setAll(readAt, i -> at - readAt[i] > 0 ? at : readAt[i]);
    }
  }

  /** Takes the word of any node, which may have seen the area read while this one was away. */
  void remind(Word word) {
    heard(
        word,
        word.unreadNanos() < LONG_WAIT.toNanos()
            && word.unbrokenNanos() > loop.nanoTime() - unbrokenSince + LONG_WAIT.toNanos());
  }

  /** Whether any partition has answered this node since this was last asked. */
  boolean takeHasRead() {
    boolean had = hasRead;
    hasRead = false;
    return had;
  }

  Word word() {
    return new Word(counts, unreadNanos(), loop.nanoTime() - unbrokenSince, knownNanos());
  }

  long knownNanos() {
    long now = loop.nanoTime();
    return now - knownSince.orElse(now);
  }

  long unreadNanos() {
    long now = loop.nanoTime();
    return Arrays.stream(readAt).map(at -> now - at).max().orElse(0);
  }

  /** The counts, with the waits that have ended. */
  ReadCounts counts() {
    return counts;
  }

  /** The counts, also with a wait that goes on. */
  ReadCounts countsNow() {
    return withWait(unreadNanos());
  }

  private ReadCounts withWait(long nanos) {
    return counts.plus(new ReadCounts(0, 0, TimeUnit.NANOSECONDS.toMillis(nanos), copy));
  }
}
