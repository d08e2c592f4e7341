package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Holds a store that promises fresh reads to its word: a read that is sent after an acknowledgement
 * must show that transfer. One that never shows bars a pass, and the audit reports it if it was
 * lost.
 */
final class FreshReads {
  private static final int TRANSFERS = 4;
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * One write of an acknowledged transfer.
   *
   * @param index its place in the batch
   * @param position of the commit, or 0
   */
  private record Write(int index, long key, long slot, long reached, long position) {}

  private final Loop loop;
  private final Store store;
  private final IntFunction<Suspects> suspects;
  private final LackedLegs legs;
  private final BiConsumer<long[], LatestRows> receipts;
  private final boolean promised;
  private long readAt;

  /** {@code receipts} judges the slots among some rows. */
  FreshReads(
      Loop loop,
      Store store,
      IntFunction<Suspects> suspects,
      LackedLegs legs,
      BiConsumer<long[], LatestRows> receipts) {
    this.legs = legs;
    this.receipts = receipts;
    this.loop = loop;
    this.store = store;
    this.suspects = suspects;
    promised = store.promises().contains(Promise.FRESH_READS);
    readAt = loop.nanoTime() - MIN_GAP_NANOS;
  }

  /**
   * Reads the rows of the last few transfers that a batch has committed. Their slots would be read
   * again only after a whole turn of their rings.
   */
  void answered(Transactions batch, Commits answers) {
    if (!promised || loop.nanoTime() - readAt < MIN_GAP_NANOS) {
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
            receipts.accept(keys, read);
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
      boolean placed = write.position() > 0 && WorkerReads.position(read, row) > 0;
      if (!placed && read.values().same(row, batch.expected(), write.index())) {
        Row old =
            new Row(
                How.RECEIPT,
                write.key(),
                0,
                Text.of(read.values(), row),
                Text.of(batch.values(), write.index()));
        legs.follow(
            new LackedLegs.Lack(
                before, sentAt, old, new ReadDoubt.Slot(write.slot(), write.reached())));
      }
    }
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
