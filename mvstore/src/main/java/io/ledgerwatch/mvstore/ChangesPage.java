package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;

/** Builds one page of the changes to a range. A page ends between versions, or inside a fill. */
public final class ChangesPage {

  /** Passing over this much of the log costs about as much as listing one change. */
  private static final int SKIPPED_BYTES_PER_STEP = 128;

  private final RowPages pages;
  private final ChangeLog log;
  private final KeyRange range;
  private final ChangeLog.Cursor record;
  private final ChangeLog.Cursor chain;
  private final Changes changes;
  private int steps;

  /**
   * Where a listing goes on. It names no place in the log, so it is still good after a restart.
   *
   * @param after every change up to this version has been listed
   * @param fillKey the key at which a fill in the next version was broken off, or -1
   */
  public record Mark(long after, long fillKey) {
    public Mark(long after) {
      this(after, -1);
    }
  }

  /** A page, and where to go on. It is the last if the mark has reached the version asked for. */
  public record Listed(Changes changes, Mark next) {}

  ChangesPage(RowPages pages, ChangeLog log, KeyRange range, Changes changes) {
    this.changes = changes;
    this.pages = pages;
    this.log = log;
    this.range = range;
    this.record = log.new Cursor();
    this.chain = log.new Cursor();
  }

  Listed list(Mark from, long through) {
    long listed = from.after();
    long fillKey = from.fillKey();
    for (long next = log.seek(listed); next < log.end(); next = record.next) {
      // A page that is nearly full goes on record by record, to find the end of a version.
      long position =
          fillKey >= 0 || !hasRoomForABlock()
              ? next
              : log.list(next, range, from.after(), through, changes);
      steps += (int) (position - next) / SKIPPED_BYTES_PER_STEP;
      listed =
          changes.size() == 0
              ? listed
              : Math.max(listed, changes.versions().get(changes.size() - 1));
      long version = record.moveTo(position).version;
      if (version > through) {
        break;
      }
      if (version <= from.after() || (fillKey >= 0 && !fills(fillKey))) {
        continue;
      }
      if (version > listed && isFull()) {
        return new Listed(changes, new Mark(listed));
      }
      listed = version;
      steps++;
      if (record.isFill()) {
        long brokenOff = addFill(position, fillKey);
        if (brokenOff >= 0) {
          return new Listed(changes, new Mark(version - 1, brokenOff));
        }
        fillKey = -1;
      } else if (range.contains(record.key)) {
        add(record.key);
      }
    }
    return new Listed(changes, new Mark(through));
  }

  private boolean fills(long key) {
    return record.isFill() && record.filled().contains(key);
  }

  /** Lists the rows whose chains lead to this fill. Returns the key it stopped at, or -1. */
  private long addFill(long position, long fromKey) {
    KeyRange filled = record.filled();
    long end = Math.min(range.to(), filled.to());
    for (long key = Math.max(fromKey, Math.max(range.from(), filled.from())); key < end; key++) {
      if (isFull()) {
        return key;
      }
      long change = pages.reading(key).lastChange(key);
      for (steps++; change > position; steps++) {
        change = chain.moveTo(change).previous();
      }
      if (change == position) {
        add(key);
      }
    }
    return -1;
  }

  private void add(long key) {
    changes.versions().add(record.version);
    changes.keys().add(key);
    record.addBefore(changes.before());
    record.addAfter(changes.after());
  }

  private boolean hasRoomForABlock() {
    return !isFullWith(ChangeLog.BLOCK_RECORDS, ChangeLog.BLOCK_BYTES);
  }

  private boolean isFull() {
    return isFullWith(0, 0);
  }

  private boolean isFullWith(int rows, int bytes) {
    return changes.size() + rows >= Table.PAGE_ROWS
        || steps >= Table.PAGE_STEPS
        || changes.before().byteCount() + changes.after().byteCount() + bytes >= Table.PAGE_BYTES;
  }
}
