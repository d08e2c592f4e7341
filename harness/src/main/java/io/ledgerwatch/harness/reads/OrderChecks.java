package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.StaleLegs.Leg;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Gives a worker node's commits to the {@link OrderedReads} of each copy that needs them. */
final class OrderChecks implements OrderedReads.Listener {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** With more worker nodes than this, each reads less often, but still twice in any second. */
  private static final int NODES_AT_FULL_PACE = 6;

  private static final int MOST_PERIODS = 4;

  /** A slot is read before it is written again: at least so often in each turn of the rings. */
  private static final int READS_IN_A_TURN = 8;

  /**
   * A hidden receipt shows once a transfer that was sent after its reply does. Its slot is left
   * alone for this much longer.
   */
  private static final long SHOWN_NANOS = Duration.ofMillis(300).toNanos();

  private static final long LONGEST_REPLY_NANOS = Duration.ofMillis(500).toNanos();

  /** The coldest account of so many transfers is read with its slot, a few times in a batch. */
  private static final int TRANSFERS_FOR_A_LEG = 4;

  private static final int MAX_LEGS = 4;
  private static final int MAX_SHOWN = 32;

  /** Has a balance looked for in history. */
  interface Balances {
    void take(WorkerReads.Sent sent, String copy, long account, long balance);
  }

  private record Shown(Heartbeat heartbeat, long at) {}

  private final Loop loop;
  private final Workload workload;

  private final Runnable notJudged;
  private final Balances balances;
  private final long rings;
  private final List<String> members;
  private final Map<String, OrderedReads> copies = new LinkedHashMap<>();

  /** When each of the latest heartbeats was first shown; the newest first. */
  private final Deque<Shown> shown = new ArrayDeque<>();

  private long unread;
  private long replyNanos;

  OrderChecks(
      RunSpec spec,
      Loop loop,
      Store store,
      SuspicionBook book,
      Runnable notJudged,
      Balances balances) {
    this.balances = balances;
    this.loop = loop;

    this.notJudged = notJudged;
    workload = new Workload(spec.bank());
    int nodes = spec.workerNodes().size();
    rings = (long) spec.slots() * Math.max(1, spec.workers() / nodes);
    members = store.copies().stream().filter(copy -> !store.kind(copy).downstream()).toList();
    for (String name : store.copies()) {
      CopyCalls copy = new CopyCalls(store, name);
      if (store.kind(name).atomic() && !copy.hasOwnPast()) {
        copies.put(name, new OrderedReads(copy, spec, workload, loop, book, this));
      }
    }
    if (!copies.isEmpty()) {
      int periods = Math.min(MOST_PERIODS, (nodes - 1) / NODES_AT_FULL_PACE + 1);
      loop.every(PERIOD.multipliedBy(periods), this::read);
    }
  }

  void answered(Transactions batch, Commits answers, long sentAt) {
    if (copies.isEmpty()) {
      return;
    }
    int[] committed = IntStream.range(0, batch.size()).filter(t -> isDone(answers, t)).toArray();
    CommittedTransfers transfers = new CommittedTransfers();
    for (int t : committed) {
      ReadDoubt.Slot slot = slot(batch, t);
      transfers.add(Streams.ofSlotKey(slot.key()), slot.reached() - 1);
    }
    if (committed.length > 0) {
      OrderedReads.Batch done =
          new OrderedReads.Batch(
              sentAt, loop.nanoTime(), shownBefore(sentAt), transfers, legs(batch, committed));
      copies.forEach((copy, reads) -> reads.add(done, early(answers, committed, copy)));
    }
    replyNanos = Math.min(LONGEST_REPLY_NANOS, loop.nanoTime() - sentAt);
    unread += batch.size();
    if (unread > largestRound()) {
      read();
    }
  }

  int largestRound() {
    return copies.isEmpty() ? Integer.MAX_VALUE : (int) (rings / READS_IN_A_TURN);
  }

  long leastNanosFor(int attempts) {
    return copies.isEmpty() ? 0 : (replyNanos + SHOWN_NANOS) * attempts / rings;
  }

  boolean readsACopy() {
    return !copies.isEmpty();
  }

  boolean isBusy() {
    return copies.values().stream().anyMatch(OrderedReads::isBusy);
  }

  @Override
  public void shown(Heartbeat heartbeat) {
    if (shown.isEmpty() || heartbeat.ordinal() > shown.element().heartbeat.ordinal()) {
      shown.addFirst(new Shown(heartbeat, loop.nanoTime()));
    }
    if (shown.size() > MAX_SHOWN) {
      shown.removeLast();
    }
  }

  @Override
  public void notJudged() {
    notJudged.run();
  }

  @Override
  public void gave(WorkerReads.Sent sent, String copy, long account, long balance) {
    balances.take(sent, copy, account, balance);
  }

  private void read() {
    unread = 0;
    copies.values().forEach(OrderedReads::tick);
  }

  private Heartbeat shownBefore(long time) {
    return shown.stream()
        .filter(one -> one.at - time < 0)
        .map(Shown::heartbeat)
        .findFirst()
        .orElse(Heartbeat.NONE);
  }

  private BitSet early(Commits answers, int[] committed, String copy) {
    int member = members.indexOf(copy);
    BitSet early = new BitSet(0);
    for (int place = 0; place < committed.length; place++) {
      early.set(place, answers.mayShowEarly(committed[place], member));
    }
    return early;
  }

  private static ReadDoubt.Slot slot(Transactions batch, int transaction) {
    int last = batch.endWrite(transaction) - 1;
    Receipt receipt = Objects.requireNonNull(Receipt.read(batch.values(), last));
    return new ReadDoubt.Slot(batch.keys().get(last), Receipt.reached(receipt));
  }

  private Map<Integer, Leg> legs(Transactions batch, int[] committed) {
    Map<Integer, Leg> legs = new HashMap<>();
    // Nobody has read the balances that a payment leaves.
    int end =
        batch.payments().isEmpty() ? Math.min(committed.length, MAX_LEGS * TRANSFERS_FOR_A_LEG) : 0;
    for (int first = 0; first < end; first += TRANSFERS_FOR_A_LEG) {
      // Each transfer writes two of its accounts first, and a hold is never the colder one.
      int coldest =
          IntStream.range(2 * first, 2 * Math.min(end, first + TRANSFERS_FOR_A_LEG))
              .boxed()
              .max(
                  Comparator.comparingLong(
                      leg -> workload.rankOf(batch.keys().get(write(batch, committed, leg)))))
              .orElseThrow();
      int write = write(batch, committed, coldest);
      legs.put(
          coldest / 2,
          new Leg(
              batch.keys().get(write),
              Decimal.read(batch.expected(), write),
              Decimal.read(batch.values(), write),
              slot(batch, committed[coldest / 2])));
    }
    return legs;
  }

  private static int write(Transactions batch, int[] committed, int leg) {
    return batch.firstWrite(committed[leg / 2]) + leg % 2;
  }

  private static boolean isDone(Commits answers, int transaction) {
    Commits.Status status = answers.status(transaction);
    return status == Commits.Status.COMMITTED || status == Commits.Status.COMMITTED_BY;
  }
}
