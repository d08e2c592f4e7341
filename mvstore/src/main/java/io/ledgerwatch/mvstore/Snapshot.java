package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;

/**
 * Builds one answer from the rows at one version. A row that has been written since has the
 * before-image of its first later change. Each step back along a chain is a cache miss, so up to a
 * page of chains are walked side by side, which lets the processor wait for them together.
 */
final class Snapshot {
  private final RowPages pages;
  private final ChangeLog log;
  private final Shortcuts shortcuts;
  private final ChangeLog.Cursor cursor;
  private final long version;

  /** No change before this position is above the version. */
  private final long horizon;

  /** For each row in hand that has been written since: the earliest such change found so far. */
  private final long[] earliest = new long[RowPage.ROWS];

  private final long[] candidates = new long[RowPage.ROWS];
  private final int[] walkers = new int[RowPage.ROWS];
  private int walking;
  private long steps;

  /** Keeps the compiler from dropping loads that are made only to fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Snapshot(RowPages pages, ChangeLog log, Shortcuts shortcuts, long version) {
    this.shortcuts = shortcuts;
    this.pages = pages;
    this.log = log;
    this.version = version;
    cursor = log.new Cursor();
    horizon = log.seek(version);
  }

  Rows read(Longs keys) {
    Values values = new Values(keys.size());
    for (int from = 0; from < keys.size(); from += RowPage.ROWS) {
      int count = Math.min(RowPage.ROWS, keys.size() - from);
      for (int row = 0; row < count; row++) {
        long key = keys.get(from + row);
        take(row, pages.reading(key), key);
      }
      walk();
      for (int row = 0; row < count; row++) {
        long key = keys.get(from + row);
        if (earliest[row] == ChangeLog.NONE) {
          pages.reading(key).addTo(values, key);
        } else {
          cursor.moveTo(earliest[row]).addBefore(values);
        }
      }
    }
    return new Rows(version, keys, values);
  }

  Table.Scanned scan(KeyRange range) {
    Rows rows = new Rows(version, (int) Math.min(Table.PAGE_ROWS, range.to() - range.from()));
    long key = range.from();
    while (key < range.to()
        && rows.size() + RowPage.ROWS <= Table.PAGE_ROWS
        && steps < Table.PAGE_STEPS
        && rows.values().byteCount() < Table.PAGE_BYTES) {
      key = addRun(rows, pages.firstRun(key, range.to()));
    }
    return new Table.Scanned(rows, key);
  }

  /** Adds the rows of a run of keys within one page, and returns the key that it stopped at. */
  private long addRun(Rows rows, KeyRange run) {
    RowPage page = pages.reading(run.from());
    int count = (int) (run.to() - run.from());
    for (int row = 0; row < count; row++) {
      take(row, page, run.from() + row);
    }
    walk();
    int row = 0;
    for (; row < count && rows.values().byteCount() < Table.PAGE_BYTES; row++) {
      long key = run.from() + row;
      if (earliest[row] == ChangeLog.NONE) {
        if (page.has(key)) {
          rows.keys().add(key);
          page.addTo(rows.values(), key);
        }
      } else if (cursor.moveTo(earliest[row]).hadRow()) {
        rows.keys().add(key);
        cursor.addBefore(rows.values());
      }
    }
    return run.from() + row;
  }

  private void take(int row, RowPage page, long key) {
    earliest[row] = ChangeLog.NONE;
    if (page.writtenAt(key) > version) {
      // The block at the horizon may also have changes that are not above the version.
      candidates[walking] =
          shortcuts.from(key, horizon + ChangeLog.BLOCK_BYTES, page.lastChange(key));
      walkers[walking++] = row;
    }
  }

  /** Takes every chain in hand back one step at a time, until each has reached the version. */
  private void walk() {
    for (int depth = 0; walking > 0; depth++) {
      boolean marks = depth > 0 && depth % Shortcuts.SPACING == 0;
      long sum = 0;
      for (int i = 0; i < walking; i++) {
        sum += log.touch(candidates[i]);
      }
      touched = sum;
      steps += walking;
      int still = 0;
      for (int i = 0; i < walking; i++) {
        if (cursor.moveTo(candidates[i]).version > version) {
          earliest[walkers[i]] = candidates[i];
          if (marks && !cursor.isFill()) {
            shortcuts.add(cursor.key, candidates[i], log.start());
          }
          candidates[still] = cursor.previous();
          walkers[still] = walkers[i];
          still += candidates[still] >= horizon ? 1 : 0;
        }
      }
      walking = still;
    }
  }
}
