package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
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
 * from new commits, so it is read back here, a part at a time.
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

  private record Stretch(long after, long through) {}

  private final CopyCalls copy;
  private final Loop loop;
  private final Suspects suspects;
  private final Supplier<List<KeyRange>> rangesOfALook;
  private final Deque<Stretch> backlogs = new ArrayDeque<>();
  private final Backlog width = new Backlog();
  private int slowCalls;
  private int looks;
  private long lookedAt;
  private long lookedThrough;
  private boolean catchingUp;
  private long failedAt;

  SideReads(CopyCalls copy, Loop loop, Suspects suspects, Supplier<List<KeyRange>> rangesOfALook) {
    this.copy = copy;
    this.loop = loop;
    this.suspects = suspects;
    this.rangesOfALook = rangesOfALook;
    lookedAt = loop.nanoTime();
    failedAt = lookedAt - BETWEEN_TRIES.toNanos();
  }

  /** Takes the time that a small call took. */
  void called(long nanos) {
    slowCalls = nanos >= FAR_NANOS ? slowCalls + 1 : 0;
  }

  /** Takes commits that the steps have passed over. */
  void owe(long after, long through) {
    if (after > 0 && after < through) {
      backlogs.add(new Stretch(after, through));
    }
  }

  /** The copy has gone back, so its positions may now stand for other commits. */
  void forget() {
    backlogs.clear();
    lookedThrough = 0;
  }

  /** The steps have listed all commits through {@code position}. */
  void tick(long position) {
    long now = loop.nanoTime();
    if (slowCalls >= SLOW_CALLS && looks < MOST_LOOKS && now - lookedAt >= LOOK_NANOS) {
      lookedAt = now;
      look(position);
    }
    if (now - failedAt >= BETWEEN_TRIES.toNanos()) {
      catchUp();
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

  private void catchUp() {
    Stretch all = backlogs.peek();
    if (all == null || catchingUp) {
      return;
    }
    catchingUp = true;
    long through = width.end(all.after, all.through);
    loop.when(
        readBack(copy.partitions(), all.after, through),
        (changes, failure) -> {
          catchingUp = false;
          if (failure != null && !CopyCalls.isCollected(failure)) {
            failedAt = loop.nanoTime();
          } else if (failure != null
              || changes < MOST_CHANGES
              || !width.narrow(all.after, through)) {
            width.listed(failure == null ? (double) changes / MOST_CHANGES : 0, false);
            if (backlogs.remove(all) && through < all.through) {
              backlogs.addFirst(new Stretch(through, all.through));
            }
          }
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
