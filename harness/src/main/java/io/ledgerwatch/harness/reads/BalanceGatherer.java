package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Has every balance judged that a node is given in a read with no position. The balances are
 * gathered for a second, and read on a member. Those that differ there become {@link
 * GivenBalances}. The member may be as wrong as the read, so the others are read there once more
 * after a later snapshot has been verified.
 *
 * <p>Nothing is dropped for want of time or room. Balances wait here while the audit is behind, the
 * audit keeps the history that they need, and the load waits if they become too many.
 */
final class BalanceGatherer {
  private static final int MOST_IN_A_BATCH = 16_384;
  private static final int MOST_WAITING = 1 << 18;

  /** Beyond these, the audit looks for them in its last verified snapshot. */
  private static final int MOST_AT_REST = 1 << 16;

  private static final long BATCH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(50);

  private record Given(long account, long balance) {}

  /** What becomes of the balances that the member has too. */
  private enum IfHeld {
    REST,
    ARE_PROVEN,
    GO_TO_THE_AUDIT
  }

  private static final class Batch {
    final Set<Given> balances = new LinkedHashSet<>();

    /** The members that may have given them. */
    final Set<String> sources = new HashSet<>();

    final IfHeld ifHeld;
    WorkerReads.Sent first;

    /** Of a batch at rest, the window whose snapshot follows its reads. */
    long provenBy;

    Batch(WorkerReads.Sent first, IfHeld ifHeld) {
      this.first = first;
      this.ifHeld = ifHeld;
    }
  }

  private final Loop loop;
  private final SuspicionBook book;
  private final UnplacedReads unplaced;
  private final RaisedBalances raised;
  private final Bank bank;
  private final boolean fresh;
  private final int mostInABatch;
  private final Deque<Batch> gathered = new ArrayDeque<>();
  private final Deque<Batch> resting = new ArrayDeque<>();
  private final Deque<Batch> rested = new ArrayDeque<>();
  private final List<Batch> asking = new ArrayList<>();
  private long askedAt;
  private boolean ended;

  /** {@code fresh} says whether the reads are promised to show all that was acknowledged. */
  BalanceGatherer(RunSpec spec, UnplacedReads unplaced, boolean fresh) {
    loop = unplaced.loop();
    book = unplaced.book();
    this.unplaced = unplaced;
    this.fresh = fresh;
    bank = spec.bank();
    raised = new RaisedBalances(loop, book, spec.workerNodes().size());
    mostInABatch = Math.min(MOST_IN_A_BATCH, raised.share() / 2);
  }

  /**
   * Takes a balance from a read. An impossible one has a suspicion of its own, and a stale read may
   * be of the opening.
   */
  void take(WorkerReads.Sent sent, List<String> sources, long account, long balance) {
    if (bank.isWithinLimits(balance) && (fresh || balance != bank.openingBalance(account))) {
      add(gathered, IfHeld.REST, sent, sources, new Given(account, balance));
    }
  }

  /** Passes on what it has, once that is due or no more will come. */
  void tick(boolean stopped) {
    ended = stopped;
    while (!resting.isEmpty()) {
      boolean proves = resting.element().provenBy <= book.latest().window();
      if (!proves && !stopped && size(resting) <= MOST_AT_REST) {
        break;
      }
      Batch batch = resting.remove();
      IfHeld ifHeld = proves ? IfHeld.ARE_PROVEN : IfHeld.GO_TO_THE_AUDIT;
      batch.balances.forEach(one -> add(rested, ifHeld, batch.first, batch.sources, one));
    }
    raised.review();
    askWhatIsDue(rested);
    askWhatIsDue(gathered);
  }

  /** Whether it may yet raise a suspicion, which nobody would judge after the close. */
  boolean isBusy() {
    return Stream.of(gathered, resting, rested).anyMatch(some -> !some.isEmpty())
        || (!asking.isEmpty() && !unplaced.isTooOld(askedAt));
  }

  /** Takes a commit that was sent at this time, and got no reply. */
  void unanswered(long sentAt) {
    raised.unanswered(sentAt);
  }

  /** How many balances were read before what may have been a crash, of which no token tells. */
  long excused() {
    return raised.excused();
  }

  /** Whether the load must wait, because so many balances do. */
  boolean isBehind() {
    return size(gathered) + size(rested) > MOST_WAITING;
  }

  /** The windows after which the audit must keep history, for what has yet to be judged. */
  LongStream historyNeeded() {
    return LongStream.concat(
        Stream.of(gathered, resting, rested, asking)
            .flatMap(Collection::stream)
            .mapToLong(batch -> batch.first.before().window()),
        raised.historyNeeded());
  }

  private void add(
      Deque<Batch> batches,
      IfHeld ifHeld,
      WorkerReads.Sent sent,
      Collection<String> sources,
      Given one) {
    Batch last = batches.peekLast();
    if (last == null || last.ifHeld != ifHeld || last.balances.size() >= mostInABatch) {
      unplaced.announce();
      last = new Batch(sent, ifHeld);
      batches.add(last);
    }
    last.first = sent.at() - last.first.at() < 0 ? sent : last.first;
    last.sources.addAll(sources);
    last.balances.add(one);
  }

  private static int size(Collection<Batch> batches) {
    return batches.stream().mapToInt(batch -> batch.balances.size()).sum();
  }

  private void askWhatIsDue(Deque<Batch> batches) {
    while (!batches.isEmpty() && (ended || isDue(batches))) {
      Batch batch = batches.remove();
      asking.add(batch);
      askedAt = loop.nanoTime();
      ask(batch, 0);
    }
  }

  private boolean isDue(Deque<Batch> batches) {
    Batch next = batches.element();
    return (batches.size() > 1 || loop.nanoTime() - next.first.at() >= BATCH_NANOS)
        && raised.hasRoomFor(asking.size() + 1, size(asking) + next.balances.size());
  }

  /** Members are asked in turn, until one answers that is not behind or being filled again. */
  private void ask(Batch batch, int tries) {
    long[] keys =
        LongStream.concat(
                batch.balances.stream().mapToLong(Given::account).sorted().distinct(),
                LongStream.of(Heartbeat.KEY))
            .toArray();
    String member = unplaced.members().get(tries % unplaced.members().size());
    WorkerReads.Sent look = new WorkerReads.Sent(book.latest(), loop.nanoTime());
    CompletableFuture<Rows> held = new CopyCalls(unplaced.store(), member).readNow(keys);
    loop.when(
        held.thenCompose(rows -> unplaced.store().readLatest(new long[] {Heartbeat.KEY})),
        (marker, failure) -> {
          if (failure != null
              || marker.size() != 1
              || heartbeatOf(held.join()).floor() < look.before().verified()) {
            loop.schedule(BETWEEN_TRIES, () -> ask(batch, tries + 1));
          } else {
            asking.remove(batch);
            // The member's answer counts as a new read, so that no older history is needed.
            Batch same = new Batch(look, IfHeld.REST);
            same.sources.add(member);
            judge(batch, same, keys, held.join(), Heartbeat.read(marker.values(), 0));
          }
        });
  }

  /** {@code same} is given the balances that are to rest. */
  private void judge(Batch batch, Batch same, long[] keys, Rows held, Heartbeat latest) {
    Heartbeat shown = heartbeatOf(held);
    Heartbeat until = shown.ordinal() > latest.ordinal() ? shown : latest;
    IfHeld ifHeld = ended && batch.ifHeld == IfHeld.REST ? IfHeld.GO_TO_THE_AUDIT : batch.ifHeld;
    same.provenBy = until.ordinal() + BalanceChanges.HEARTBEATS_AHEAD;
    List<Row> others = new ArrayList<>();
    for (Given one : batch.balances) {
      long now = Decimal.read(held.values(), Arrays.binarySearch(keys, one.account));
      if (now != one.balance || ifHeld == IfHeld.GO_TO_THE_AUDIT) {
        others.add(
            new Row(WrongReads.How.NOT_IN_HISTORY, one.account, 0, "" + one.balance, "" + now));
      } else if (ifHeld == IfHeld.REST) {
        same.balances.add(one);
      }
    }
    if (!same.balances.isEmpty()) {
      resting.add(same);
    }
    if (!others.isEmpty()) {
      SuspicionBook.Moment before = UnplacedReads.of(batch.sources, batch.first.before());
      boolean late = unplaced.isTooOld(batch.first.at());
      raised.raise(
          new GivenBalances(GivenBalances.pack(others), before, until, fresh, late),
          others.size(),
          batch.first.at());
    }
  }

  private static Heartbeat heartbeatOf(Rows held) {
    return Heartbeat.read(held.values(), held.size() - 1);
  }
}
