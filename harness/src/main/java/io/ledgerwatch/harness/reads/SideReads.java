package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads commits back beside a {@link HistoryReader}'s steps, where those would come too late or
 * never. It counts nothing as read, so it can only add to what the steps find.
 *
 * <p>A step waits for the one before it, so behind a slow link a commit is read back only after
 * four calls in a row. Here the calls overlap, and it takes two. A backlog would keep the steps
 * from new commits, so each gap in the {@link ReadPositions} is read back here, a part at a time.
 */
final class SideReads {
  /** Four calls that take this long leave little of a brief fault. */
  private static final long FAR_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MOST_LOOKS = 16;

  /** A busy copy is slow only now and then, and a far one in each of so many calls. */
  private static final int SLOW_CALLS = 3;

  private static final int MOST_CHANGES = 1 << 17;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  private final CopyCalls copy;
  private final Loop loop;
  private final Suspects suspects;
  private final Sweeps sweeps;
  private final Supplier<List<KeyRange>> rangesOfALook;
  private final Backlog width = new Backlog();
  private int slowCalls;
  private int looks;
  private long lookedAt;
  private long lookedThrough;
  private boolean catchingUp;
  private long failedAt;
  private long tickedAt;

  SideReads(
      CopyCalls copy,
      Loop loop,
      Suspects suspects,
      Sweeps sweeps,
      Supplier<List<KeyRange>> rangesOfALook) {
    this.copy = copy;
    this.loop = loop;
    this.suspects = suspects;
    this.sweeps = sweeps;
    this.rangesOfALook = rangesOfALook;
    lookedAt = loop.nanoTime();
    failedAt = lookedAt - BETWEEN_TRIES.toNanos();
  }

  /** Takes the time that a small call took. */
  void called(long nanos) {
    slowCalls = nanos >= FAR_NANOS ? slowCalls + 1 : 0;
  }

  /** The copy has gone back, so its positions may now stand for other commits. */
  void forget() {
    lookedThrough = 0;
  }

  /** The steps have listed all commits through {@code position}. */
  void tick(long position) {
    long now = loop.nanoTime();
    if (slowCalls >= SLOW_CALLS && looks < MOST_LOOKS && now - lookedAt >= LOOK_NANOS) {
      lookedAt = now;
      look(position);
    }
    tickedAt = now;
    catchUp(position);
  }

  /** Reads all new commits back, for as long as it is called, while no reader takes steps. */
  void standIn() {
    tickedAt = loop.nanoTime();
    ReadPositions before = sweeps.positions();
    if (before.oldestGap().isPresent()) {
      catchUp(before.end());
    } else if (looks == 0) {
      looks++;
      loop.when(
          copy.newest(),
          (newest, failure) -> {
            looks--;
            if (failure == null) {
              sweeps.learn(before.and(newest, newest));
              catchUp(newest);
            }
          });
    }
  }

  private void look(long position) {
    looks++;
    loop.when(
        copy.newest()
            .thenComposeAsync(
                newest -> {
                  long after = Math.max(position, lookedThrough);
                  lookedThrough = Math.max(lookedThrough, newest);
                  return readBack(rangesOfALook.get(), after, newest);
                },
                loop),
        (changes, failure) -> looks--);
  }

  /** A gap beyond this node's own position is one that its steps will come to. */
  private void catchUp(long position) {
    long now = loop.nanoTime();
    ReadPositions before = sweeps.positions();
    ReadPositions.Span gap = before.oldestGap().orElse(null);
    if (gap == null
        || gap.through() > position
        || catchingUp
        || now - failedAt < BETWEEN_TRIES.toNanos()
        || now - tickedAt > LOOK_NANOS) {
      return;
    }
    catchingUp = true;
    width.begin(gap.after(), gap.through());
    long through = width.end(gap.after(), gap.through());
    loop.when(
        readBack(copy.partitions(), gap.after(), through),
        (changes, failure) -> {
          catchingUp = false;
          boolean read = failure == null && changes < MOST_CHANGES;
          if (failure != null && !CopyCalls.isCollected(failure)) {
            failedAt = loop.nanoTime();
          } else if (read || failure != null || !width.narrow(gap.after(), through)) {
            if (!read && through > sweeps.positions().dueAfter()) {
              sweeps.skipped();
            }
            width.listed(read ? (double) changes / MOST_CHANGES : 0, through == gap.through());
            sweeps.learn(before.and(gap.after(), through));
          }
          catchUp(position);
        });
  }

  /** Gives the number of changes. If those are too many, it reads none back. */
  private CompletableFuture<Integer> readBack(List<KeyRange> ranges, long after, long through) {
    return copy.changes(ranges, after, through, MOST_CHANGES)
        .thenComposeAsync(pages -> judge(pages, after, through), loop);
  }

  private CompletableFuture<Integer> judge(List<Changes> pages, long after, long through) {
    int count = CopyCalls.count(pages);
    if (count == 0 || count >= MOST_CHANGES) {
      return CompletableFuture.completedFuture(count);
    }
    RowSample written = RowSample.after(pages, after, through);
    return copy.read(through, written.keys())
        .thenApplyAsync(
            rows -> {
              written
                  .firstWrong(rows.values())
                  .ifPresent(read -> suspects.suspect(new HistoryQuestion(read, after, through)));
              return count;
            },
            loop);
  }
}
