package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the balances that a store gives workers, if it cannot repeat a read at its position. A
 * wrong one leaves no trace, as the transfer that builds on it is refused. So some accounts are
 * read in the same way between two reads of the first member. If those two agree on another
 * balance, only a transfer and its reverse explain it, and the audit looks for them.
 *
 * <p>A store that promises no fresh reads may give any old balance. The heartbeat in the same read
 * tells about how old, but the rows need not be of one snapshot. So a balance that history lacks
 * only bars a pass.
 */
final class FreshBalances {
  /** All worker nodes together take a sample this often. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** By then a member that is a little behind has caught up with the fresh read. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(1);

  /** A sample that takes longer is not taken: the close and the audit's history do not wait. */
  private static final long LONGEST_ASKING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Only so many of the coldest are taken, since a hot account often returns to a balance. */
  private static final int ACCOUNTS = 4;

  /** A balance that may be wrong, from a read that was sent after a moment and at a time. */
  private record Sample(
      SuspicionBook.Moment before,
      long sentAt,
      Row read,
      ReadDoubt.@Nullable Slot receipt,
      boolean usual) {}

  private final Loop loop;
  private final CopyCalls member;
  private final List<String> members;
  private final SuspicionBook book;
  private final Bank bank;
  private final Workload workload;
  private final long ownGapNanos;
  private final boolean promised;
  private long dueAt;
  private String lastRaised = "";
  private int asking;
  private long askedAt;

  FreshBalances(RunSpec spec, Loop loop, Store store, SuspicionBook book) {
    this.loop = loop;
    this.book = book;
    member = new CopyCalls(store, store.copies().get(0));
    members = store.copies().stream().filter(copy -> !store.kind(copy).downstream()).toList();
    bank = spec.bank();
    workload = new Workload(bank);
    ownGapNanos = GAP_NANOS * spec.workerNodes().size();
    promised = store.promises().contains(Promise.FRESH_READS);
    dueAt = loop.nanoTime();
  }

  /** Takes the keys of a worker's read, and samples some of them if that is due. */
  void sample(long[] keys) {
    Store store = member.store();
    SuspicionBook.Moment before = now();
    if (loop.nanoTime() - dueAt < 0 || !canJudge(before)) {
      return;
    }
    dueAt = loop.nanoTime() + ownGapNanos;
    announce();
    long sentAt = loop.nanoTime();
    long[] asked = heartbeatAndColdest(keys);
    CompletableFuture<Rows> first = member.readNow(asked);
    CompletableFuture<LatestRows> fresh = first.thenCompose(rows -> store.readLatest(asked));
    loop.when(
        fresh,
        (read, failure) -> {
          if (failure == null && read.size() == asked.length) {
            compare(before, first.join(), read.values(), sentAt);
          }
        });
  }

  /**
   * Takes a fresh read that gave an account its balance from before an acknowledged transfer.
   *
   * @param before a moment before that read was sent
   */
  void lackedALeg(SuspicionBook.Moment before, Row read, ReadDoubt.Slot receipt, long sentAt) {
    if (canJudge(before)) {
      announce();
      readAgainSoon(new Sample(before, sentAt, read, receipt, true));
    }
  }

  /** Whether it may yet raise a suspicion, which nobody would judge after the close. */
  boolean isBusy() {
    return asking > 0 && loop.nanoTime() - askedAt < LONGEST_ASKING_NANOS;
  }

  SuspicionBook.Moment now() {
    return book.latest();
  }

  /** Of a store whose copies all read the past, the audit would keep no verified history. */
  private void announce() {
    if (member.readsThePast() && !book.all().expectUnplacedReads()) {
      book.adopt(Suspicions.UNPLACED);
    }
  }

  /** A failover may take a transfer out of history, and only the tail tokens tell of one. */
  private boolean canJudge(SuspicionBook.Moment before) {
    Store store = member.store();
    return members.stream().noneMatch(one -> before.tails().getOrDefault(one, "").isEmpty())
        && members.stream().anyMatch(one -> store.kind(one).history() != CopyKind.History.NONE);
  }

  private long[] heartbeatAndColdest(long[] keys) {
    LongStream coldest =
        LongStream.of(keys)
            .filter(key -> key < bank.accounts())
            .distinct()
            .boxed()
            .sorted(Comparator.comparingLong(workload::rankOf).reversed())
            .limit(ACCOUNTS)
            .mapToLong(key -> key);
    return LongStream.concat(LongStream.of(Heartbeat.KEY), coldest).toArray();
  }

  private void compare(SuspicionBook.Moment before, Rows held, Values fresh, long sentAt) {
    if (Heartbeat.read(held.values(), 0).floor() < before.verified()) {
      return; // The member may be being filled again.
    }
    long age = promised ? before.verified() : Heartbeat.read(fresh, 0).floor();
    SuspicionBook.Moment from =
        new SuspicionBook.Moment(Math.min(age, before.verified()), before.tails());
    // Every copy has shown the heartbeats that are verified, so a read seldom has an older one.
    boolean usual = age >= Math.min(before.verified(), book.earlierVerified());
    IntStream.range(1, held.size())
        .filter(row -> !fresh.same(row, held.values(), row))
        .filter(
            row ->
                promised || Decimal.read(fresh, row) != bank.openingBalance(held.keys().get(row)))
        .mapToObj(
            row ->
                new Row(
                    WrongReads.How.NOT_IN_HISTORY,
                    held.keys().get(row),
                    0,
                    Text.of(fresh, row),
                    Text.of(held.values(), row)))
        .forEach(read -> readAgainSoon(new Sample(from, sentAt, read, null, usual)));
  }

  private void readAgainSoon(Sample sample) {
    asking++;
    askedAt = loop.nanoTime();
    loop.schedule(CATCHING_UP, () -> readAgain(sample));
  }

  private void readAgain(Sample sample) {
    Row read = sample.read;
    CompletableFuture<Rows> second = member.readNow(new long[] {read.key()});
    loop.when(
        second.thenCompose(rows -> member.store().readLatest(new long[] {Heartbeat.KEY})),
        (marker, failure) -> {
          asking--;
          if (failure == null
              && marker.size() == 1
              && loop.nanoTime() - sample.sentAt < LONGEST_ASKING_NANOS
              && Objects.equals(Text.of(second.join().values(), 0), read.right())
              && book.all().open().stream().noneMatch(one -> one.name().equals(lastRaised))) {
            raise(sample, Heartbeat.read(marker.values(), 0));
          }
        });
  }

  private void raise(Sample sample, Heartbeat now) {
    SuspicionBook.Moment before = sample.before;
    Heartbeat since = new Heartbeat(0, 0, before.verified());
    ReadDoubt doubt =
        new ReadDoubt(WrongReads.one(null, sample.read), since, now, sample.receipt, sample.usual);
    long afterTheRead = now.ordinal() + BalanceChanges.HEARTBEATS_AHEAD;
    Question question =
        new Question.NextHeartbeat(promised ? doubt : doubt.withoutProof(), afterTheRead);
    Map<String, String> tails = new TreeMap<>(before.tails());
    tails.keySet().retainAll(members);
    lastRaised =
        book.raise(null, new Question.UnlessAnyWentBack(tails, afterTheRead, question)).name();
  }
}
