package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.wire.Loop;
import java.util.List;

/**
 * Keeps the latest receipts of a store whose replies carry no position, or that is sharded. They
 * stay with the leader, since the first lost transfer is the first of all cells.
 */
final class ReceiptMemory {

  private final Loop loop;
  private final Auditors auditors;
  private final boolean needed;
  private final ReceiptCursor cursor;
  private final RecentReceipts kept;
  private final Runnable moved;
  private boolean fetching;

  ReceiptMemory(
      Loop loop,
      Auditors auditors,
      Windows windows,
      long after,
      boolean fromTheStart,
      Runnable moved) {
    this.loop = loop;
    this.auditors = auditors;
    this.moved = moved;
    needed = !auditors.layout().repliesHavePositions() || auditors.layout().isSharded();
    cursor = new ReceiptCursor(loop, auditors.layout(), windows, after);
    kept = RecentReceipts.withinTheHeap(fromTheStart);
  }

  RecentReceipts kept() {
    return kept;
  }

  /** The last window that it no longer needs. */
  long through() {
    return needed ? cursor.at() : Long.MAX_VALUE;
  }

  boolean isStranded() {
    return cursor.isStranded();
  }

  /** It never passes the window that every cell has joined, so their streams are known. */
  void advance(long readThrough, long joined) {
    if (needed && !fetching) {
      cursor
          .next(cursor.at(), readThrough)
          .filter(step -> step.end().ordinal() <= joined)
          .ifPresent(this::take);
    }
  }

  private void take(ReceiptCursor.Step step) {
    String copy = step.copy();
    if (copy == null || !auditors.layout().listsCommits(copy)) {
      kept.interrupt();
      cursor.moveTo(step.end().ordinal());
      return;
    }
    fetching = true;
    TalliedRead reading = step.end().history(copy);
    List<ReceiptSource> sources =
        auditors.sources(reading.pieces(), reading.total().streams().keySet());
    loop.when(
        ReceiptSource.fetch(
            auditors.network(),
            sources,
            ReceiptSource.EVERY_CELL,
            reading.total().transfers().count()),
        (receipts, failure) -> {
          fetching = false;
          if (failure != null) {
            cursor.fail(copy, ReceiptSource.Lack.of(failure));
            return;
          }
          // A window that was read as the store went back has some of the lost transfers only.
          if (!reading.total().commitsMatchReceipts()) {
            kept.interrupt();
          }
          kept.add(receipts, auditors.layout().hasMembersPositions(copy));
          cursor.moveTo(step.end().ordinal());
          moved.run();
        });
  }
}
