package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds reads of one partition against its copy's history, in two places. Rows that were just
 * written are read at the newest position, where a commit that is half applied or hidden shows.
 * Rows that were overwritten are read at the oldest position that the copy serves, which is at or
 * below the pin, where early collection shows.
 */
final class PartitionReader {
  private static final int FEW_ROWS = 16;

  private static final int MAX_IN_FLIGHT = 16;

  /** Reads that only repeat earlier ones leave room for those of new rows. */
  private static final int MAX_REPEATS = 4;

  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(55);
  private static final long OLD_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Ten seconds of old positions. A pin that is older is read by the audit's own snapshots. */
  private static final int MAX_OLD = 40;

  private final CopyCalls copy;
  private final Loop loop;
  private final Suspects suspects;
  private final IntConsumer answered;
  private final long[] someAccounts;
  private final LongPredicate hasTheBankAt;
  private final Deque<RowSample> old = new ArrayDeque<>();
  private @Nullable RowSample recent;
  private int inFlight;
  private long readAt;
  private long answeredAt;
  private long keptOldAt;
  private long readOldAt;

  /** {@code answered} is given the number of rows in each answer. */
  PartitionReader(
      CopyCalls copy,
      KeyRange accounts,
      LongPredicate hasTheBankAt,
      Loop loop,
      Suspects suspects,
      IntConsumer answered) {
    this.copy = copy;
    this.hasTheBankAt = hasTheBankAt;
    this.loop = loop;
    this.suspects = suspects;
    this.answered = answered;
    someAccounts = LongStream.range(accounts.from(), accounts.to()).limit(FEW_ROWS).toArray();
    readAt = loop.nanoTime();
    keptOldAt = readAt - OLD_READ_NANOS;
    readOldAt = readAt;
    answeredAt = readAt - Sweeps.BRIEF_FAULT_NANOS;
  }

  /**
   * Takes changes of the partition, and reads the rows that they wrote.
   *
   * @param all whether they are all that it had since the last call
   * @param readBack is told whether the copy gave those rows
   */
  void listed(
      List<Changes> pages, long after, long through, boolean all, Consumer<Boolean> readBack) {
    if (pages.isEmpty()) {
      if (recent != null && all) {
        recent = recent.last(FEW_ROWS, through);
      }
      readBack.accept(true);
      readAgain(through);
      return;
    }
    long now = loop.nanoTime();
    if (now - keptOldAt >= OLD_READ_NANOS) {
      keptOldAt = now;
      old.add(RowSample.before(pages.get(0), after, FEW_ROWS));
      if (old.size() > MAX_OLD) {
        old.remove();
      }
    }
    RowSample written = RowSample.after(pages, after, through);
    recent = written.last(FEW_ROWS, through);
    readAt = now;
    send(written, readBack);
  }

  /** Whether few enough reads are under way for it to take more changes. */
  boolean hasRoom() {
    return inFlight < MAX_IN_FLIGHT;
  }

  /** Goes on reading while history is slow to come. */
  void tick(long position) {
    long now = loop.nanoTime();
    if (now - readAt >= IDLE_NANOS) {
      readAgain(position);
    }
    if (now - readOldAt >= OLD_READ_NANOS && !old.isEmpty() && inFlight < MAX_REPEATS) {
      readOldAt = now;
      send(old.element());
    }
  }

  /** Drops what history has said, after a gap in it or when the copy has gone back. */
  void forget() {
    recent = null;
    old.clear();
  }

  private void readAgain(long position) {
    if (inFlight >= MAX_REPEATS) {
      return;
    }
    if (recent != null) {
      read(recent);
    } else if (someAccounts.length > 0 && hasTheBankAt.test(position)) {
      read(new RowSample(position, position, someAccounts, null));
    } else {
      readAt = loop.nanoTime();
    }
  }

  /** Whether no row is known that it could be asked for. */
  boolean isEmpty() {
    return recent == null && someAccounts.length == 0;
  }

  /** Whether it is asked for rows, and has not just given any. */
  boolean isSilent() {
    return !isEmpty() && loop.nanoTime() - answeredAt >= Sweeps.BRIEF_FAULT_NANOS;
  }

  private void read(RowSample sample) {
    readAt = loop.nanoTime();
    send(sample);
  }

  private void send(RowSample sample) {
    send(sample, given -> {});
  }

  private void send(RowSample sample, Consumer<Boolean> given) {
    inFlight++;
    loop.when(
        copy.read(sample.position(), sample.keys()),
        (rows, failure) -> {
          inFlight--;
          // This comes first, so that the sweep which this answer ends covers these rows.
          given.accept(failure == null);
          if (failure == null) {
            judge(sample, rows);
          } else if (CopyCalls.isCollected(failure)) {
            collected(sample.position());
          }
        });
  }

  private void judge(RowSample sample, Rows rows) {
    answeredAt = loop.nanoTime();
    answered.accept(rows.size());
    sample
        .firstWrong(rows.values())
        .ifPresent(
            read ->
                suspects.suspect(new HistoryQuestion(read, sample.listedAfter(), read.position())));
  }

  private void collected(long position) {
    if (recent != null && recent.position() <= position) {
      recent = null;
    }
    if (old.removeIf(sample -> sample.position() <= position) && !old.isEmpty()) {
      send(old.element());
    }
  }
}
