package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Judges the reads on which a node's workers build their transfers. They may be stale, unless the
 * store promises more, but every account in them must have a balance, and they must be what their
 * copy held at the position that they name. It is used on the workers' loop.
 */
public final class WorkerReads {
  static final int UNKNOWN_SOURCE = -1;

  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int SAMPLE_ROWS = 32;

  /** When a read was sent: after a moment, and at a time. */
  public record Sent(SuspicionBook.Moment before, long at) {}

  private final Bank bank;
  private final Loop loop;
  private final Store store;
  private final FreshReads fresh;
  private final LackedLegs legs;
  private final UnplacedReads unplaced;
  private final SuspectedHistory suspected;
  private final UnprovenRows unproven;
  private final SecondReads secondReads;
  private final BalanceGatherer balances;

  /** For what single copies show beside a receipt, which may be behind whatever is promised. */
  private final BalanceGatherer balancesOfCopies;

  private final UnlistedBalances unlisted;
  private final boolean hasHistory;

  private final Workload workload;
  private final OrderChecks order;
  private final SuspicionBook book;
  private final Map<Integer, Suspects> suspects = new HashMap<>();

  /** For each source, the lowest position at which it has shown a trace of a transfer. */
  private final Map<Integer, Long> openedAt = new HashMap<>();

  private long sampledAt;
  private int samples;
  private long notJudged;
  private long leftOut;

  public WorkerReads(RunSpec spec, Loop loop, Store store, SuspicionBook book) {
    this.book = book;
    bank = spec.bank();
    this.loop = loop;
    this.store = store;
    unplaced = new UnplacedReads(loop, store, book);
    legs = new LackedLegs(unplaced);
    hasHistory = unplaced.hasHistory();
    unlisted = new UnlistedBalances(unplaced);
    suspected = new SuspectedHistory(book);
    unproven = new UnprovenRows(spec.writesDifferences());
    secondReads = new SecondReads(loop, store, this::suspects);
    balances = new BalanceGatherer(spec, unplaced, store.promises().contains(Promise.FRESH_READS));
    balancesOfCopies = new BalanceGatherer(spec, unplaced, false);
    fresh = new FreshReads(bank, loop, store, this::suspects, legs, this::judgeReadBack);

    workload = new Workload(bank);
    order = new OrderChecks(spec, loop, store, book, () -> notJudged++, this::takeFromACopy);
    sampledAt = loop.nanoTime();
  }

  /** Dates a read that is about to be sent. */
  public Sent sending() {
    return new Sent(book.latest(), loop.nanoTime());
  }

  /** Takes every read again, with the transfers that were built on it, which may be none. */
  public void builtOn(
      Sent sent, long[] keys, LatestRows read, Transactions batch, Commits answers) {
    int[] rows = unproven.of(keys, read, batch, answers);
    judge(sent, keys, read, rows);
    fresh.builtOn(sent, keys, read, rows);
  }

  private void judgeReadBack(Sent sent, long[] keys, LatestRows read, int[] rows) {
    IntStream.of(rows)
        .filter(row -> isNoBalance(keys, read, row))
        .findFirst()
        .ifPresent(row -> noBalance(keys, read, row));
    judge(sent, keys, read, rows);
  }

  private boolean isNoBalance(long[] keys, LatestRows read, int row) {
    return bank.has(keys[row]) && !bank.isWithinLimits(Decimal.read(read.values(), row));
  }

  /**
   * Judges some rows of a read, each in the way that the read allows. {@link #noBalance} has the
   * impossible ones.
   */
  private void judge(Sent sent, long[] keys, LatestRows read, int[] rows) {
    IntArrayList possible = new IntArrayList(rows.length, IntArrayList.DEFAULT_NULL_VALUE);
    for (int row : rows) {
      if (!isNoBalance(keys, read, row)) {
        possible.addInt(row);
      }
    }
    List<Row> inThePast = new ArrayList<>();
    Set<String> theirSources = new TreeSet<>();
    for (int row : secondReads.take(sent.before(), keys, read, possible.toIntArray())) {
      if (!bank.has(keys[row])) {
        judgeReceipt(keys[row], read, row);
      } else if (hasHistory) {
        balances.take(
            sent, unplaced.sources(read, row), keys[row], Decimal.read(read.values(), row));
      } else if (store.promises().contains(Promise.FRESH_READS)) {
        theirSources.addAll(unplaced.sources(read, row));
        inThePast.add(new Row(How.NOT_IN_HISTORY, keys[row], 0, Text.of(read.values(), row), null));
      } else {
        leftOut++;
      }
    }
    unlisted.take(sent, theirSources, inThePast);
  }

  private void takeFromACopy(Sent sent, String copy, long account, long balance) {
    if (hasHistory) {
      balancesOfCopies.take(sent, unplaced.behind(copy), account, balance);
    }
  }

  public void tick(boolean stopped) {
    suspected.tick();
    balances.tick(stopped);
    balancesOfCopies.tick(stopped);
  }

  /** Whether the load must wait, because so much that was read has yet to be judged. */
  public boolean isBehind() {
    return secondReads.isBehind()
        || unlisted.isBehind()
        || balances.isBehind()
        || balancesOfCopies.isBehind();
  }

  /** The window after which the audit must keep history for these reads; 0 if they need none. */
  public long historyNeededAfter() {
    boolean raisesDoubts = order.readsACopy() || book.all().expectUnplacedReads();
    return Stream.of(
            balances.historyNeeded(),
            balancesOfCopies.historyNeeded(),
            raisesDoubts ? suspected.needed() : LongStream.empty())
        .flatMapToLong(windows -> windows)
        .min()
        .orElse(0);
  }

  /** The rows that nobody can judge any more. */
  public ReadCounts.LeftOut leftOut() {
    return new ReadCounts.LeftOut(leftOut + secondReads.leftOut() + unlisted.leftOut());
  }

  /** Takes the store's answers to a batch that was sent at this time. */
  public void answered(Transactions batch, Commits answers, long sentAt) {
    fresh.answered(batch, answers);
    order.answered(batch, answers, sentAt);
    if (IntStream.range(0, answers.size())
        .anyMatch(t -> answers.status(t) == Commits.Status.UNKNOWN)) {
      balances.unanswered(sentAt);
      balancesOfCopies.unanswered(sentAt);
    }
  }

  /** Takes a read of a slot that had reached further before the read was sent. */
  public void slotBehind(long slot, long reached, LatestRows read, int row) {
    fresh.slotBehind(slot, reached, read, row);
  }

  /** The most attempts that may go together, if each receipt is to be read in time. */
  public int largestRound() {
    return order.largestRound();
  }

  /** How long so many attempts must take, for the same reason. */
  public long leastNanosFor(int attempts) {
    return order.leastNanosFor(attempts);
  }

  /** Whether the last commits may yet show a wrong read. That ends within seconds of the load. */
  public boolean isBusy() {
    return order.isBusy()
        || legs.isBusy()
        || secondReads.isBusy()
        || unlisted.isBusy()
        || balances.isBusy()
        || balancesOfCopies.isBusy();
  }

  /** How many answers looked wrong, where the store then gave no way to tell. */
  public long notJudged() {
    return notJudged + balances.excused() + balancesOfCopies.excused();
  }

  /**
   * Takes every read as it comes. A commit proves a value and not the position that was named for
   * it, so a few times a second some rows are repeated whatever becomes of their transfers.
   */
  public void saw(Sent sent, long[] keys, LatestRows read) {
    if (loop.nanoTime() - sampledAt < SAMPLE_NANOS) {
      return;
    }
    sampledAt = loop.nanoTime();
    int row = Math.floorMod(samples++, read.size());
    learnOpening(keys, read, row);
    int[] rows =
        IntStream.range(row, keys.length)
            .limit(SAMPLE_ROWS)
            .filter(i -> secondReads.canRepeat(read, i))
            .toArray();
    judge(sent, keys, read, rows);
  }

  /** Takes a read that gave an account no balance, or more than the whole bank has. */
  public void noBalance(long[] keys, LatestRows read, int row) {
    if (!hasReachedOpening(keys, read, row)) {
      notJudged++;
      return;
    }
    int source = source(read, row);
    String got = Text.of(read.values(), row);
    Row wrong = new Row(How.LATER_READ, keys[row], position(read, row), got, null);
    long notBefore =
        calls(source).readsThePast() ? Math.max(wrong.position(), read.writtenAt().get(row)) : 0;
    suspects(source).suspect(new Question.NoBalance(wrong, notBefore));
  }

  static int source(LatestRows read, int row) {
    return row < read.sources().size() ? (int) read.sources().get(row) : UNKNOWN_SOURCE;
  }

  static long position(LatestRows read, int row) {
    return row < read.readAt().size() ? read.readAt().get(row) : 0;
  }

  /**
   * However old a receipt is, it must be the one that its worker drew. The slot may be damaged, and
   * is soon written again, so only the audit can tell that it was the read that was wrong.
   */
  private void judgeReceipt(long key, LatestRows read, int row) {
    Receipt shown = Text.isSlot(key) ? Receipt.read(read.values(), row) : null;
    if (shown != null && !shown.fences()) {
      Receipt drawn = workload.draw(Streams.ofSlotKey(key), shown.sequence());
      if (!shown.equals(drawn)) {
        suspects(source(read, row))
            .unlessStored(
                new Row(How.NEVER_HELD, key, position(read, row), shown.text(), drawn.text()));
      }
    }
  }

  /** A member that is being filled again may be read, and has no rows yet. */
  private boolean hasReachedOpening(long[] keys, LatestRows read, int row) {
    boolean traced = learnOpening(keys, read, row);
    long position = position(read, row);
    return store.promises().contains(Promise.FRESH_READS)
        || (position == 0
            ? traced
            : position >= openedAt.getOrDefault(source(read, row), Long.MAX_VALUE));
  }

  /** Transfers begin after the opening. Says whether a row's source shows a trace of one. */
  private boolean learnOpening(long[] keys, LatestRows read, int row) {
    for (int i = 0; i < keys.length; i++) {
      if (source(read, i) == source(read, row) && showsTransfer(keys[i], read, i)) {
        if (position(read, i) > 0) {
          openedAt.merge(source(read, i), position(read, i), Math::min);
        }
        return true;
      }
    }
    return false;
  }

  private boolean showsTransfer(long key, LatestRows read, int row) {
    return Keys.table(key) == Keys.ACCOUNTS
        ? CopyCalls.isBalance(read.values(), row)
            && Decimal.read(read.values(), row) != bank.openingBalance(key)
        : !read.values().isAbsent(row);
  }

  private CopyCalls calls(int source) {
    return new CopyCalls(store, store.copies().get(Math.max(0, source)));
  }

  private Suspects suspects(int source) {
    String copy = source == UNKNOWN_SOURCE ? null : store.copies().get(source);
    return suspects.computeIfAbsent(
        source, unused -> new Suspects(copy, calls(source), 1, loop, book, () -> notJudged++));
  }
}
