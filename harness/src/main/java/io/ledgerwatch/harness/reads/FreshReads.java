package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Holds a store that promises fresh reads to its word: a read that is sent after an acknowledgement
 * must show that transfer. One that never shows bars a pass, and the audit reports it if it was
 * lost.
 */
final class FreshReads {
  private static final int TRANSFERS = 4;
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** An account that one node writes twice in this time often comes back to a balance. */
  private static final long HOT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * One write of an acknowledged transfer.
   *
   * @param index its place in the batch
   * @param position of the commit, or 0
   */
  private record Write(int index, long key, long slot, long reached, long position) {}

  /** Judges some rows of a read. */
  interface RowJudge {
    void judge(WorkerReads.Sent sent, long[] keys, LatestRows read, int[] rows);
  }

  private final Loop loop;
  private final Store store;
  private final IntFunction<Suspects> suspects;
  private final LackedLegs legs;
  private final RowJudge others;
  private final boolean promised;
  private final Bank bank;
  private final OwnWrites own;
  private long readAt;

  /** {@code others} is given the rows that do not have what their transfer wrote. */
  FreshReads(
      Bank bank,
      Loop loop,
      Store store,
      IntFunction<Suspects> suspects,
      LackedLegs legs,
      RowJudge others) {
    this.legs = legs;
    this.others = others;
    this.loop = loop;
    this.store = store;
    this.suspects = suspects;
    promised = store.promises().contains(Promise.FRESH_READS);
    this.bank = bank;
    own = new OwnWrites(promised ? bank.size() : 0);
    readAt = loop.nanoTime() - MIN_GAP_NANOS;
  }

  /**
   * Reads the rows of the last few transfers that a batch has committed. Their slots would be read
   * again only after a whole turn of their rings.
   */
  void answered(Transactions batch, Commits answers) {
    if (!promised) {
      return;
    }
    remember(batch, answers);
    if (loop.nanoTime() - readAt < MIN_GAP_NANOS) {
      return;
    }
    List<Write> writes = lastWrites(batch, answers);
    if (writes.isEmpty()) {
      return;
    }
    readAt = loop.nanoTime();
    long sentAt = readAt;
    SuspicionBook.Moment before = legs.now();
    long[] keys = writes.stream().mapToLong(Write::key).toArray();
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          if (failure == null && read.size() == keys.length) {
            int[] rows =
                IntStream.range(0, keys.length)
                    .filter(
                        row -> !read.values().same(row, batch.values(), writes.get(row).index()))
                    .toArray();
            others.judge(new WorkerReads.Sent(before, sentAt), keys, read, rows);
            judge(batch, writes, read, before, sentAt);
          }
        });
  }

  private void judge(
      Transactions batch,
      List<Write> writes,
      LatestRows read,
      SuspicionBook.Moment before,
      long sentAt) {
    for (int row = 0; row < writes.size(); row++) {
      Write write = writes.get(row);
      if (lacks(batch, write, read, row)) {
        suspect(write, read, row);
        return;
      }
      if (!isPlaced(write, read, row) && !store.promises().contains(Promise.POSITION_IN_REPLY)) {
        legs.expect();
      }
      if (!isPlaced(write, read, row) && read.values().same(row, batch.expected(), write.index())) {
        Row old =
            new Row(
                How.RECEIPT,
                write.key(),
                0,
                Text.of(read.values(), row),
                Text.of(batch.values(), write.index()));
        legs.follow(
            new LackedLegs.Lack(
                before,
                legs.sources(read, row),
                sentAt,
                old,
                new ReadDoubt.Slot(write.slot(), write.reached())));
      }
    }
  }

  private void remember(Transactions batch, Commits answers) {
    long now = loop.nanoTime();
    for (int t = 0; t < batch.size() && batch.payments().isEmpty(); t++) {
      if (answers.status(t).isCommitted()) {
        int last = batch.endWrite(t) - 1;
        ReadDoubt.Slot receipt =
            new ReadDoubt.Slot(
                batch.keys().get(last), Receipt.reached(Receipt.read(batch.values(), last)));
        long position = answers.status(t) == Commits.Status.COMMITTED ? answers.version(t) : 0;
        for (int i = batch.firstWrite(t); i < last; i++) {
          if (!batch.isRead(i) && bank.has(batch.keys().get(i))) {
            long before = Decimal.read(batch.expected(), i);
            long after = Decimal.read(batch.values(), i);
            own.add(new StaleLegs.Leg(batch.keys().get(i), before, after, receipt), position, now);
          }
        }
      }
    }
  }

  /** Holds rows of a worker's read against the writes that were acknowledged before it was sent. */
  void builtOn(WorkerReads.Sent sent, long[] keys, LatestRows read, int[] rows) {
    for (int row : rows) {
      OwnWrites.Write last = promised && bank.has(keys[row]) ? own.of(keys[row]) : null;
      if (last != null
          && last.acknowledgedAt() - sent.at() < 0
          && last.leg().before() == Decimal.read(read.values(), row)) {
        judgeOldBalance(sent, last, read, row);
      }
    }
  }

  private void judgeOldBalance(
      WorkerReads.Sent sent, OwnWrites.Write last, LatestRows read, int row) {
    StaleLegs.Leg leg = last.leg();
    Write write =
        new Write(
            row, leg.account(), leg.receipt().key(), leg.receipt().reached(), last.position());
    Long earlierAt = last.earlierAt();
    if (isEarlier(write, read, row)) {
      suspect(write, read, row);
    } else if (!isPlaced(write, read, row)
        && (earlierAt == null || last.acknowledgedAt() - earlierAt > HOT_NANOS)) {
      Row old = new Row(How.RECEIPT, leg.account(), 0, "" + leg.before(), "" + leg.after());
      legs.follow(
          new LackedLegs.Lack(
              sent.before(), legs.sources(read, row), sent.at(), old, leg.receipt()));
    }
  }

  private static boolean isPlaced(Write write, LatestRows read, int row) {
    return write.position() > 0 && WorkerReads.position(read, row) > 0;
  }

  /** Takes a read of a slot that had {@link Receipt#reached} further before the read was sent. */
  void slotBehind(long slot, long reached, LatestRows read, int row) {
    if (promised) {
      suspect(new Write(row, slot, slot, reached, 0), read, row);
    }
  }

  private static List<Write> lastWrites(Transactions batch, Commits answers) {
    List<Write> writes = new ArrayList<>();
    for (int t = batch.size() - 1, taken = 0; t >= 0 && taken < TRANSFERS; t--) {
      boolean exact = answers.status(t) == Commits.Status.COMMITTED;
      if (exact || answers.status(t) == Commits.Status.COMMITTED_BY) {
        taken++;
        int last = batch.endWrite(t) - 1;
        long slot = batch.keys().get(last);
        long reached = Receipt.reached(Receipt.read(batch.values(), last));
        for (int i = last; i >= batch.firstWrite(t); i--) {
          if (!batch.isRead(i)) {
            writes.add(
                new Write(i, batch.keys().get(i), slot, reached, exact ? answers.version(t) : 0));
          }
        }
      }
    }
    return writes;
  }

  /**
   * An account may come back to a balance, and a member's numbers may slip. So it takes both the
   * old balance and an earlier position.
   */
  private static boolean lacks(Transactions batch, Write write, LatestRows read, int row) {
    if (write.key() == write.slot()) {
      return !hasReached(write, read, row);
    }
    return isEarlier(write, read, row) && read.values().same(row, batch.expected(), write.index());
  }

  private static boolean hasReached(Write write, LatestRows read, int row) {
    return Receipt.reached(Receipt.read(read.values(), row)) >= write.reached();
  }

  private static boolean isEarlier(Write write, LatestRows read, int row) {
    long position = WorkerReads.position(read, row);
    return position > 0 && position < write.position();
  }

  private void suspect(Write write, LatestRows read, int row) {
    String got = Text.of(read.values(), row);
    Row stale =
        new Row(How.ACKNOWLEDGEMENT, write.key(), WorkerReads.position(read, row), got, null);
    suspects
        .apply(WorkerReads.source(read, row))
        .suspect(new Question.NotFresh(stale, new ReadDoubt.Slot(write.slot(), write.reached())));
  }
}
