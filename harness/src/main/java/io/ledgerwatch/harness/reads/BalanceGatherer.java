package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.ReadCounts.LeftOut;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has the balances judged that workers are given, where a read cannot be repeated at its position.
 * A conditional transfer that commits proves its own, since the audit checks its legs. The others
 * are gathered for a second, and read on a member. Those that differ become {@link GivenBalances}.
 * The member's word proves the rest only once a later snapshot is verified, as it may be as wrong.
 * So they are read again with each batch until then. It counts and times whatever it has to leave
 * out.
 */
final class BalanceGatherer {
  /** Of all worker nodes together. They travel in the facts, which every node saves. */
  private static final int MOST_IN_A_SECOND = 2048;

  /** Each batch costs a pass over recent history, so further nodes take turns. */
  private static final int MOST_NODES_AT_ONCE = 8;

  private static final int MOST_OPEN = 8;

  /** The balances that wait for a snapshot may be as many as so many full batches have. */
  private static final int BATCHES_AT_REST = 2;

  private static final long BATCH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(50);

  /** A transfer that is answered later than this after its read would make its batch too old. */
  private static final long LONGEST_ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Given(long account, long balance) {}

  private static final class Batch {
    final Set<Given> balances = new LinkedHashSet<>();

    /** For those that a member has given before, the window whose snapshot follows their read. */
    final Map<Given, Long> provenBy = new HashMap<>();

    WorkerReads.Sent first;
    long lastAt;

    Batch(WorkerReads.Sent first) {
      this.first = first;
    }
  }

  private final Loop loop;
  private final Store store;
  private final SuspicionBook book;
  private final UnplacedReads unplaced;
  private final Bank bank;
  private final boolean commitsProve;
  private final boolean fresh;
  private final int perSecond;
  private final int turns;
  private @Nullable Batch gathering;
  private double room;
  private long roomAt;
  private int reads;
  private int batches;
  private int asking;
  private long askedAt;
  private boolean ended;
  private LeftOut leftOut = LeftOut.NONE;
  private @Nullable Long leftOutSince;

  BalanceGatherer(RunSpec spec, String node, UnplacedReads unplaced) {
    loop = unplaced.loop();
    store = unplaced.store();
    book = unplaced.book();
    this.unplaced = unplaced;
    bank = spec.bank();
    commitsProve = !spec.writesDifferences();
    fresh = store.promises().contains(Promise.FRESH_READS);
    turns = (spec.workerNodes().size() - 1) / MOST_NODES_AT_ONCE + 1;
    perSecond = MOST_IN_A_SECOND * turns / spec.workerNodes().size();
    batches = spec.workerNodes().indexOf(node);
    room = perSecond;
    roomAt = loop.nanoTime();
  }

  /** Takes a read, and what became of the transfers that were built on it. */
  void take(
      WorkerReads.Sent sent, long[] keys, LatestRows read, Transactions built, Commits answers) {
    List<Given> open = unproven(keys, read, proven(built, answers));
    long now = loop.nanoTime();
    if (open.isEmpty()) {
      return;
    }
    if (now - sent.at() > LONGEST_ROUND_NANOS || !unplaced.canBeJudged(sent.before())) {
      leaveOut(open.size(), sent.at(), now);
      return;
    }
    Batch batch = batchFor(sent);
    room = Math.min(perSecond, room + (now - roomAt) * 1e-9 * perSecond);
    roomAt = now;
    int start = Math.floorMod(reads++, open.size());
    int taken = 0;
    for (; taken < open.size() && room >= 1; taken++) {
      room -= batch.balances.add(open.get((start + taken) % open.size())) ? 1 : 0;
    }
    leftOut = leftOut.plus(new LeftOut(open.size() - taken, 0));
  }

  /** Passes on what it has, once that is due or no more will come. */
  void tick(boolean stopped) {
    ended = stopped;
    Batch batch = gathering;
    if (batch == null || (!stopped && loop.nanoTime() - batch.first.at() < BATCH_NANOS)) {
      return;
    }
    gathering = null;
    long open =
        book.all().open().stream().filter(one -> one.stage() instanceof GivenBalances).count();
    if (batches++ % turns != 0 || open + asking >= MOST_OPEN || hasTooManyInDoubt()) {
      leaveOut(batch);
      return;
    }
    unplaced.announce();
    asking++;
    askedAt = loop.nanoTime();
    ask(batch, 0);
  }

  /** Whether it may yet raise a suspicion, which nobody would judge after the close. */
  boolean isBusy() {
    return gathering != null || (asking > 0 && !unplaced.isTooOld(askedAt));
  }

  LeftOut leftOut() {
    return leftOut;
  }

  private boolean hasTooManyInDoubt() {
    return book.all().open().stream()
            .filter(one -> one.stage() instanceof ReadDoubt && one.copy() == null)
            .count()
        >= MOST_OPEN;
  }

  private Long2LongHashMap proven(Transactions built, Commits answers) {
    Long2LongHashMap proven = new Long2LongHashMap(Decimal.MALFORMED);
    for (int t = 0; commitsProve && t < built.size(); t++) {
      if (answers.status(t).isCommitted()) {
        for (int write = built.firstWrite(t); write < built.endWrite(t); write++) {
          long key = built.keys().get(write);
          long met = bank.has(key) ? Decimal.read(built.expected(), write) : Decimal.MALFORMED;
          if (met != Decimal.MALFORMED && !built.isRead(write) && !proven.containsKey(key)) {
            proven.put(key, met);
          }
        }
      }
    }
    return proven;
  }

  /** An impossible balance has a suspicion of its own, and a stale read may be of the opening. */
  private List<Given> unproven(long[] keys, LatestRows read, Long2LongHashMap proven) {
    List<Given> open = new ArrayList<>();
    for (int row = 0; row < keys.length; row++) {
      if (bank.has(keys[row])) {
        long balance = Decimal.read(read.values(), row);
        if (bank.isWithinLimits(balance)
            && balance != proven.get(keys[row])
            && (fresh || balance != bank.openingBalance(keys[row]))) {
          open.add(new Given(keys[row], balance));
        }
      }
    }
    return open;
  }

  private Batch batchFor(WorkerReads.Sent sent) {
    Batch batch = gathering == null ? new Batch(sent) : gathering;
    batch.first = sent.at() - batch.first.at() < 0 ? sent : batch.first;
    batch.lastAt = loop.nanoTime();
    gathering = batch;
    return batch;
  }

  /** Members are asked in turn, until one answers that is not behind or being filled again. */
  private void ask(Batch batch, int tries) {
    long[] keys =
        LongStream.concat(
                batch.balances.stream().mapToLong(Given::account).sorted().distinct(),
                LongStream.of(Heartbeat.KEY))
            .toArray();
    List<String> members = unplaced.members();
    WorkerReads.Sent look = new WorkerReads.Sent(book.latest(), loop.nanoTime());
    CompletableFuture<Rows> held =
        new CopyCalls(store, members.get(tries % members.size())).readNow(keys);
    loop.when(
        held.thenCompose(rows -> store.readLatest(new long[] {Heartbeat.KEY})),
        (marker, failure) -> {
          if (unplaced.isTooOld(batch.first.at())) {
            asking--;
            leaveOut(batch);
          } else if (failure != null
              || marker.size() != 1
              || heartbeatOf(held.join()).floor() < look.before().verified()) {
            loop.schedule(BETWEEN_TRIES, () -> ask(batch, tries + 1));
          } else {
            asking--;
            leftOutSince = null;
            judge(batch, look, keys, held.join(), Heartbeat.read(marker.values(), 0));
          }
        });
  }

  private void judge(Batch batch, WorkerReads.Sent look, long[] keys, Rows held, Heartbeat latest) {
    Heartbeat shown = heartbeatOf(held);
    Heartbeat until = shown.ordinal() > latest.ordinal() ? shown : latest;
    List<Row> others = new ArrayList<>();
    for (Given one : batch.balances) {
      long now = Decimal.read(held.values(), Arrays.binarySearch(keys, one.account));
      long window =
          batch.provenBy.getOrDefault(one, until.ordinal() + BalanceChanges.HEARTBEATS_AHEAD);
      if (now != one.balance) {
        others.add(
            new Row(WrongReads.How.NOT_IN_HISTORY, one.account, 0, "" + one.balance, "" + now));
      } else if (look.before().window() < window) {
        lookAgain(one, look, window);
      }
    }
    if (!others.isEmpty()) {
      SuspicionBook.Moment before = unplaced.ofTheMembers(batch.first.before());
      book.raise(null, new GivenBalances(GivenBalances.pack(others), before, until, fresh));
    }
  }

  /** The member's answer counts as a new read, so that no older history is ever needed. */
  private void lookAgain(Given one, WorkerReads.Sent look, long window) {
    if (ended
        || !unplaced.canBeJudged(look.before())
        || (gathering != null && gathering.provenBy.size() >= BATCHES_AT_REST * perSecond)) {
      leftOut = leftOut.plus(new LeftOut(1, 0));
      return;
    }
    Batch next = batchFor(look);
    next.balances.add(one);
    next.provenBy.merge(one, window, Math::max);
  }

  private static Heartbeat heartbeatOf(Rows held) {
    return Heartbeat.read(held.values(), held.size() - 1);
  }

  private void leaveOut(Batch batch) {
    leaveOut(batch.balances.size(), batch.first.at(), batch.lastAt);
  }

  private void leaveOut(int balances, long from, long to) {
    long since = leftOutSince == null || from - leftOutSince < 0 ? from : leftOutSince;
    leftOutSince = since;
    leftOut = leftOut.plus(new LeftOut(balances, TimeUnit.NANOSECONDS.toMillis(to - since) + 1));
  }
}
