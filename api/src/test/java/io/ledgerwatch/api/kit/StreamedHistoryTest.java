package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StreamedHistoryTest {
  private static final KeyRange MARKERS = KeyRange.table(Keys.MARKERS);
  private static final long FAR = 10_000_000;
  private static final long LEAST_BYTES = 400_000;

  private final Server server = new Server();
  private StreamedHistory history = StreamedHistory.of("test", server);

  @AfterEach
  void close() {
    history.close();
  }

  @Test
  void markersAheadAndRereadsFromThePinShareOneFeed() throws Exception {
    for (long at = 0; at < 800_000; at += 10_000) {
      assertThat(values(MARKERS, at + 10_000, at + 30_000)).hasSize(20);
      assertThat(values(KeyRange.ALL, Math.max(10_000, at - 80_000), at + 20_000)).isNotEmpty();
    }
    assertThat(server.opened).hasValue(1);
  }

  @Test
  void changesStayForAReaderThatMayAskAgain() throws Exception {
    cache(Long.MAX_VALUE, Duration.ofHours(1));
    for (int tries = 0; tries < 3; tries++) {
      assertThat(values(KeyRange.ALL, 0, 100_000)).hasSize(100_000);
      assertThat(values(KeyRange.ALL, 100_000, 300_000)).hasSize(200_000);
    }
    assertThat(server.opened).hasValue(1);
  }

  @Test
  void changesLeaveBehindTheSlowestLiveReader() throws Exception {
    cache(Long.MAX_VALUE, Duration.ZERO);
    readInWindows(0, 100_000);
    assertThat(values(KeyRange.ALL, 99_000, 100_000)).hasSize(1000);
    assertThat(server.opened).hasValue(1);
    assertThat(values(KeyRange.ALL, 0, 50)).hasSize(50);
    assertThat(server.opened).hasValue(2);
  }

  @Test
  void aFullCacheGoesOnAndKeepsTheHeartbeats() throws Exception {
    cache(2 * LEAST_BYTES, Duration.ofHours(1));
    readInWindows(0, 100_000);
    assertThat(values(MARKERS, 0, 100_000)).hasSize(100);
    assertThat(server.opened).hasValue(1);
    assertThat(values(KeyRange.ALL, 0, 50)).hasSize(50);
    assertThat(server.opened).hasValue(2);
  }

  @Test
  void aWindowMayBeLargerThanTheCache() throws Exception {
    cache(LEAST_BYTES, Duration.ofHours(1));
    assertThat(values(KeyRange.ALL, 0, 300_000)).hasSize(300_000);
    assertThat(server.opened).hasValue(1);
  }

  @Test
  void aReaderThatReturnsCatchesUpOnOneFeedAndThenLeavesIt() throws Exception {
    cache(4 * LEAST_BYTES, Duration.ofHours(1));
    readInWindows(0, 200_000);
    for (long at = 0; at < 200_000; at += 1000) {
      assertThat(values(MARKERS, at, 200_000)).isNotEmpty();
      readInWindows(at, at + 1000);
    }
    long before = server.delivered.get();
    readInWindows(200_000, 400_000);
    assertThat(server.opened).hasValue(2);
    assertThat(server.delivered.get() - before).isLessThan(220_000);
  }

  @Test
  void aFeedThatIsRefusedSaysNothingOfTheWindowsThatItWasReadingTowards() {
    server.oldest = 50;
    Tail tail =
        new Tail(
            0,
            new Tail.Limits(
                new CacheBudget(LEAST_BYTES), LEAST_BYTES, Duration.ZERO, Duration.ofSeconds(10)));
    Tail.Cursor gone = tail.open(KeyRange.ALL, 0).orElseThrow();
    Tail.Cursor kept = tail.open(KeyRange.ALL, 50).orElseThrow();
    tail.start("test", server);
    await().until(tail::ended);

    assertThat(assertThrows(StoreException.class, () -> gone.take(60, FAR)).kind())
        .isEqualTo(StoreException.Kind.COLLECTED);
    assertThat(assertThrows(StoreException.class, () -> kept.take(60, FAR)).kind())
        .isEqualTo(StoreException.Kind.UNAVAILABLE);
  }

  @Test
  void aReaderThatHadJoinedARefusedFeedGetsItsOwn() throws Exception {
    cache(LEAST_BYTES, Duration.ofHours(1));
    Thread reader = Thread.currentThread();
    Semaphore opening = new Semaphore(0);
    server.oldest = 50;
    server.beforeRefusal =
        () -> {
          opening.release();
          while (reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
        };
    new Thread(new FutureTask<>(() -> values(KeyRange.ALL, 0, 60))).start();
    opening.acquire();

    assertThat(values(KeyRange.ALL, 50, 60)).isNotEmpty();
  }

  @Test
  void cachesShareOneBudget() {
    CacheBudget budget = new CacheBudget(100);
    assertThat(budget.limit("one", 90)).isEqualTo(100);
    assertThat(budget.limit("other", 20)).isEqualTo(50);
    assertThat(budget.limit("one", 90)).isEqualTo(80);
    budget.leave("other");
    assertThat(budget.limit("one", 80)).isEqualTo(100);
  }

  @Test
  void aFeedThatBreaksWhileItWaitsForTheReadersTakesItsCacheAlong() throws Exception {
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(0);
    await().until(() -> server.idled);
    server.restores = 1;
    server.breaks = true;
    await().until(() -> server.open.get() == 0);
    assertThat(values(KeyRange.ALL, 0, 20)).containsOnly(1);
  }

  @Test
  void aSourceWhoseNewestVersionFellIsReadAgain() throws Exception {
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(0);
    server.restores = 1;
    server.newest = 5;
    assertThat(history.newest()).isEqualTo(5);
    server.newest = 2 * FAR;
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(1);
  }

  @Test
  void aSourceOnAnotherBranchIsReadAgain() throws Exception {
    server.namesBranch = true;
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(0);
    server.restores = 1;
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(1);
  }

  @Test
  void aSourceThatDeniesACachedChangeIsReadAgain() throws Exception {
    server.readsThePast = true;
    assertThat(values(KeyRange.ALL, 0, 10)).containsOnly(0);
    server.restores = 1;
    assertThat(values(KeyRange.ALL, 0, 10)).hasSize(10).containsOnly(1);
    assertThat(values(KeyRange.ALL, 10, 20)).hasSize(10).containsOnly(1);
    assertThat(server.opened).hasValue(2);
  }

  @Test
  void aFeedThatCannotStickIsLeftToItsWork() throws Exception {
    Tail.Limits impatient =
        new Tail.Limits(new CacheBudget(FAR), LEAST_BYTES, Duration.ofHours(1), Duration.ZERO);
    history = new StreamedHistory("test", server, impatient);
    server.canStick = false;
    assertThat(values(KeyRange.ALL, 0, 2000)).hasSize(2000);

    history.close();
    server.canStick = true;
    assertThrows(StoreException.class, () -> values(KeyRange.ALL, 0, 2000));
  }

  private void cache(long bytes, Duration silence) {
    history =
        new StreamedHistory(
            "test",
            server,
            new Tail.Limits(new CacheBudget(bytes), LEAST_BYTES, silence, Duration.ofSeconds(10)));
  }

  private void readInWindows(long after, long through) throws Exception {
    for (long at = after; at < through; at += 1000) {
      assertThat(values(KeyRange.ALL, at, at + 1000)).hasSize(1000);
    }
  }

  private List<Integer> values(KeyRange range, long after, long through) throws Exception {
    List<Integer> values = new ArrayList<>();
    history.changes(
        range,
        after,
        through,
        page -> {
          for (int i = 0; i < page.size(); i++) {
            values.add((int) page.after().get(i)[0]);
          }
        });
    return values;
  }

  /** Each version writes the number of restores so far. A feed stays on the branch it began on. */
  private static final class Server implements FeedSource {
    final AtomicInteger opened = new AtomicInteger();
    final AtomicLong delivered = new AtomicLong();
    final AtomicInteger open = new AtomicInteger();

    volatile long newest = FAR;
    volatile long oldest;
    volatile int restores;
    volatile boolean breaks;
    volatile boolean namesBranch;
    volatile boolean readsThePast;
    volatile boolean idled;
    volatile boolean canStick = true;

    @Override
    public long newest() {
      return newest;
    }

    @Override
    public String branch() {
      return namesBranch ? "timeline " + restores : "";
    }

    @Override
    public boolean held(long version, long key, byte[] value) {
      return !readsThePast || value[0] == restores;
    }

    volatile Runnable beforeRefusal = () -> {};

    @Override
    public Feed feed(long after) {
      if (after < oldest) {
        beforeRefusal.run();
        throw new StoreException(StoreException.Kind.COLLECTED, "it starts at " + oldest);
      }
      opened.incrementAndGet();
      open.incrementAndGet();
      byte[] value = {(byte) restores};
      return new Feed() {
        private long complete = after;

        @Override
        public long next(Changes into) {
          for (int i = 0; i < 500; i++) {
            complete++;
            into.add(complete, complete % 1000 == 0 ? MARKERS.from() : complete, null, value);
          }
          delivered.addAndGet(into.size());
          return complete;
        }

        @Override
        public boolean canStick() {
          return canStick;
        }

        @Override
        public void idle() {
          idled = true;
          if (breaks && value[0] != restores) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "the connection broke");
          }
        }

        @Override
        public void close() {
          open.decrementAndGet();
        }
      };
    }
  }
}
