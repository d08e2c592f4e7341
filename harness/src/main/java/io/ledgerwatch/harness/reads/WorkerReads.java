package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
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
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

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
  private final BalanceGatherer balances;
  private final Workload workload;
  private final OrderChecks order;
  private final SuspicionBook book;
  private final Map<Integer, Suspects> suspects = new HashMap<>();

  /** For each source, the lowest position at which it has shown a trace of a transfer. */
  private final Map<Integer, Long> openedAt = new HashMap<>();

  private long sampledAt;
  private int samples;
  private long notJudged;

  public WorkerReads(RunSpec spec, String node, Loop loop, Store store, SuspicionBook book) {
    this.book = book;
    bank = spec.bank();
    this.loop = loop;
    this.store = store;
    UnplacedReads unplaced = new UnplacedReads(loop, store, book);
    legs = new LackedLegs(unplaced);
    balances = new BalanceGatherer(spec, node, unplaced);
    fresh = new FreshReads(loop, store, this::suspects, legs, this::judgeReceipts);

    workload = new Workload(bank);
    order = new OrderChecks(spec, loop, store, book, () -> notJudged++);
    sampledAt = loop.nanoTime();
  }

  /** Dates a read that is about to be sent. */
  public Sent sending() {
    return new Sent(book.latest(), loop.nanoTime());
  }

  /** Takes every read again, with the transfers that were built on it, which may be none. */
  public void builtOn(
      Sent sent, long[] keys, LatestRows read, Transactions batch, Commits answers) {
    if (!canBeReadAgain(read, 0)) {
      balances.take(sent, keys, read, batch, answers);
    }
  }

  public void tick(boolean stopped) {
    balances.tick(stopped);
  }

  /** The balances that nobody will judge. */
  public ReadCounts.LeftOut leftOut() {
    return balances.leftOut();
  }

  /** Takes the store's answers to a batch that was sent at this time. */
  public void answered(Transactions batch, Commits answers, long sentAt) {
    fresh.answered(batch, answers);
    order.answered(batch, answers, sentAt);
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
    return order.isBusy() || legs.isBusy() || balances.isBusy();
  }

  /** How many answers looked wrong, where the store then gave no way to tell. */
  public long notJudged() {
    return notJudged;
  }

  /** Takes every read, and checks a part of one a few times a second. */
  public void saw(long[] keys, LatestRows read) {
    if (loop.nanoTime() - sampledAt < SAMPLE_NANOS) {
      return;
    }
    sampledAt = loop.nanoTime();
    int row = Math.floorMod(samples++, read.size());
    judgeReceipts(keys, read);
    learnOpening(keys, read, row);
    readAgain(keys, read, row, false);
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

  /** Whether the copy that gave a row can be asked for it at the same position. */
  private boolean canBeReadAgain(LatestRows read, int row) {
    int source = source(read, row);
    return source != UNKNOWN_SOURCE
        && position(read, row) != 0
        && store.kind(store.copies().get(source)).oldReads();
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
  private void judgeReceipts(long[] keys, LatestRows read) {
    for (int row = 0; row < Math.min(keys.length, SAMPLE_ROWS); row++) {
      Receipt shown = Text.isSlot(keys[row]) ? Receipt.read(read.values(), row) : null;
      if (shown != null && !shown.fences() && !canBeReadAgain(read, row)) {
        Receipt drawn = workload.draw(Streams.ofSlotKey(keys[row]), shown.sequence());
        if (!shown.equals(drawn)) {
          suspects(source(read, row))
              .unlessStored(
                  new Row(
                      How.NEVER_HELD, keys[row], position(read, row), shown.text(), drawn.text()));
          return;
        }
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

  /**
   * Reads some rows at the position that their source named. A failover that uses positions again
   * makes one such pair of reads differ, and so does damage. So one pair is only suspected, and a
   * second one is proof.
   */
  private void readAgain(long[] keys, LatestRows read, int row, boolean differedBefore) {
    int source = source(read, row);
    long position = position(read, row);
    if (!canBeReadAgain(read, row)) {
      return;
    }
    CopyCalls copy = calls(source);
    CopyState before = new CopyState("", book.earlierTail(copy.copy()), "", 0);
    int[] rows =
        IntStream.range(row, keys.length)
            .filter(i -> source(read, i) == source && position(read, i) == position)
            .limit(SAMPLE_ROWS)
            .toArray();
    long[] sample = IntStream.of(rows).mapToLong(i -> keys[i]).toArray();
    loop.when(
        copy.read(position, sample),
        (again, failure) -> {
          int at = failure == null ? firstDifference(read, rows, again) : -1;
          if (at < 0) {
            return;
          }
          String got = Text.of(read.values(), rows[at]);
          Row wrong =
              new Row(How.SECOND_READ, sample[at], position, got, Text.of(again.values(), at));
          if (differedBefore) {
            suspects(source).contradicted(wrong);
          } else {
            suspects(source).differed(before, wrong);
            readBothAgain(sample);
          }
        });
  }

  private void readBothAgain(long[] keys) {
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          if (failure == null && read.size() == keys.length) {
            readAgain(keys, read, 0, true);
          }
        });
  }

  private static int firstDifference(LatestRows read, int[] rows, Rows again) {
    return IntStream.range(0, rows.length)
        .filter(i -> !read.values().same(rows[i], again.values(), i))
        .findFirst()
        .orElse(-1);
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
