package io.ledgerwatch.harness.reads;

import io.ledgerwatch.wire.Loop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GivenBalances} of one gatherer that are still open. They travel in the facts, which
 * every node saves, so their number has a bound.
 */
final class RaisedBalances {
  /** Of all worker nodes together. */
  private static final int MOST_BALANCES = 1 << 17;

  private static final int LEAST_SHARE = 1 << 10;
  private static final int MOST_BATCHES = 8;

  /** So many batches with balances that no history had mean that no pass is to be expected. */
  private static final int MOST_IN_DOUBT = 16;

  /** One that was sifted and stays open for longer is not waiting for history. */
  private static final long HELD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A commit with no reply may show for this long before a failover takes it back. */
  private static final long AROUND_A_CRASH_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Raised {
    final int balances;
    final long window;
    final long at;
    final boolean lacksAToken;
    Suspicion.Stage stage;
    long unsiftedAt;

    Raised(GivenBalances given, int balances, long now) {
      this.balances = balances;
      window = given.before().window();
      at = now;
      lacksAToken = given.lacksAToken();
      stage = given;
      unsiftedAt = now;
    }

    boolean isUnsifted() {
      return stage instanceof GivenBalances;
    }
  }

  private final Loop loop;
  private final SuspicionBook book;
  private final int share;
  private Map<String, Raised> open = new HashMap<>();
  private boolean gaveUp;
  private @Nullable Long unansweredAt;
  private long excused;

  RaisedBalances(Loop loop, SuspicionBook book, int workerNodes) {
    this.loop = loop;
    this.book = book;
    share = Math.max(LEAST_SHARE, MOST_BALANCES / workerNodes);
  }

  /** How many balances this node may have with the audit. */
  int share() {
    return share;
  }

  /**
   * Takes a commit that was sent at this time and got no reply. Where no token would tell of a
   * crash, that counts as one, and a crash takes back balances that were rightly read.
   */
  void unanswered(long sentAt) {
    unansweredAt = loop.nanoTime();
    for (Suspicion one : book.all().open()) {
      Raised its = open.get(one.name());
      if (its != null && its.lacksAToken && sentAt - its.at < AROUND_A_CRASH_NANOS) {
        excused += its.balances;
        book.clear(one);
      }
    }
  }

  long excused() {
    return excused;
  }

  /** {@code readAt} is when the first of their reads was sent. */
  void raise(GivenBalances given, int balances, long readAt) {
    if (given.lacksAToken()
        && unansweredAt != null
        && readAt - unansweredAt < AROUND_A_CRASH_NANOS) {
      excused += balances;
    } else if (open.values().stream().filter(one -> one.stage instanceof ReadDoubt).count()
        < MOST_IN_DOUBT) {
      open.put(book.raise(null, given).name(), new Raised(given, balances, loop.nanoTime()));
    } else if (!gaveUp) {
      // It stands for all that there is no room to judge, and bars a pass for good.
      gaveUp = true;
      book.raise(null, new Question.Unanswerable(given.read()));
    }
  }

  /** Learns what has become of them. */
  void review() {
    Map<String, Raised> still = new HashMap<>();
    for (Suspicion one : book.all().open()) {
      Raised its = open.get(one.name());
      if (its != null) {
        its.stage = one.stage();
        its.unsiftedAt = its.isUnsifted() ? loop.nanoTime() : its.unsiftedAt;
        still.put(one.name(), its);
      }
    }
    open = still;
  }

  boolean hasRoomFor(int batches, int balances) {
    int[] sizes =
        open.values().stream().filter(Raised::isUnsifted).mapToInt(one -> one.balances).toArray();
    return sizes.length + batches <= MOST_BATCHES && Arrays.stream(sizes).sum() + balances <= share;
  }

  /** The windows after which they need history. */
  LongStream historyNeeded() {
    return open.values().stream()
        .filter(one -> loop.nanoTime() - one.unsiftedAt < HELD_NANOS)
        .mapToLong(one -> one.window);
  }
}
