package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import java.util.Arrays;

/**
 * Builds answers from the rows at a version, one answer at a time. A row that has been written
 * since has the before-image of its first later change. Each step back along a chain is a cache
 * miss, so many chains are walked side by side, which lets the processor wait for them together.
 */
final class Snapshot {
  /** How many rows are in hand at once. */
  private static final int BATCH = 4 * RowPages.ROWS;

  private final RowPages pages;
  private final CurrentRows rows;
  private final ChangeLog[] logs;
  private final Shortcuts[] shortcuts;

  /** For each table, the position of its first change above the version, once that is needed. */
  private final long[] horizons = new long[ChangeLog.TABLES];

  private final long[] keys = new long[BATCH];
  private final int[] numbers = new int[BATCH];

  /** For each row in hand that has been written since: the earliest such change found so far. */
  private final long[] earliest = new long[BATCH];

  /** Those rows, and the ones among them whose chains may go on. */
  private final int[] changed = new int[BATCH];

  private final int[] walkers = new int[BATCH];
  private final long[] candidates = new long[BATCH];
  private long version;
  private long steps;

  /** Keeps the compiler from dropping loads that are made only to fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Snapshot(RowPages pages, ChangeLog[] logs, Shortcuts[] shortcuts) {
    this.pages = pages;
    rows = pages.rows();
    this.logs = logs;
    this.shortcuts = shortcuts;
  }

  /** Begins the next answer. */
  Snapshot at(long asked) {
    version = asked;
    steps = 0;
    Arrays.fill(horizons, ChangeLog.NONE);
    return this;
  }

  /** Adds to an empty column. */
  Rows read(Longs wanted, Values values) {
    for (int from = 0; from < wanted.size(); from += BATCH) {
      int count = Math.min(BATCH, wanted.size() - from);
      System.arraycopy(wanted.array(), from, keys, 0, count);
      pages.fetch(keys, 0, count, numbers);
      if (addValues(values, count, Table.MOST_READ_BYTES) < count) {
        throw Table.tooLong();
      }
    }
    return new Rows(version, wanted, values);
  }

  /** Adds to empty columns. */
  Table.Scanned scan(KeyRange range, Longs found, Values values) {
    long key = range.from();
    while (key < range.to()
        && found.size() + BATCH <= Table.PAGE_ROWS
        && steps < Table.PAGE_STEPS
        && values.byteCount() < Table.PAGE_BYTES) {
      int count = 0;
      while (key < range.to() && count + RowPages.ROWS <= BATCH) {
        KeyRange run = pages.firstRun(key, range.to());
        count = take(run, count);
        key = run.to();
      }
      int first = values.size();
      int added = addValues(values, count, Table.PAGE_BYTES);
      addPresent(found, values, first);
      steps += count / 2;
      key = added < count ? keys[added] : key;
    }
    return new Table.Scanned(new Rows(version, found, values), key);
  }

  /** Takes in hand a run of keys within one page, and returns how many rows are in hand. */
  private int take(KeyRange run, int count) {
    int end = count + (int) (run.to() - run.from());
    int first = pages.reading(run.from());
    for (int row = count; row < end; row++) {
      keys[row] = run.from() + row - count;
      numbers[row] = first + row - count;
    }
    return end;
  }

  /** Finds the changes that the rows in hand must go back to, and returns how many they are. */
  private int goBack(int count) {
    int later = findChanged(count);
    for (int i = 0; i < later; i++) {
      int row = changed[i];
      int table = ChangeLog.tableOfKey(keys[row]);
      if (horizons[table] == ChangeLog.NONE) {
        horizons[table] = logs[table].seek(version);
      }
      walkers[i] = row;
      candidates[i] =
          shortcuts[table].from(keys[row], horizons[table], rows.lastChange(numbers[row]));
    }
    for (int depth = 0, walking = later; walking > 0; depth++) {
      if (depth > 0 && depth % Shortcuts.SPACING == 0) {
        leaveShortcuts(walking);
      }
      steps += walking;
      walking = stepBack(walking);
    }
    touchBefore(later);
    return later;
  }

  private int findChanged(int count) {
    int later = 0;
    for (int row = 0; row < count; row++) {

      changed[later] = row;
      later += (int) ((version - rows.writtenAt(numbers[row])) >>> 63);
    }
    return later;
  }

  /** Takes every chain back one step, and returns how many have yet to reach the version. */
  private int stepBack(int walking) {
    int still = 0;
    for (int i = 0; i < walking; i++) {
      long position = candidates[i];
      int row = walkers[i];
      int table = ChangeLog.tableOfPosition(position);
      long previous = logs[table].previous(position);
      earliest[row] = position;
      candidates[still] = previous;
      walkers[still] = row;
      still += (int) (~(previous - horizons[table]) >>> 63);
    }
    return still;
  }

  private void leaveShortcuts(int walking) {
    for (int i = 0; i < walking; i++) {
      int table = ChangeLog.tableOfPosition(candidates[i]);
      shortcuts[table].add(keys[walkers[i]], candidates[i], logs[table].start());
    }
  }

  private void touchBefore(int later) {
    long sum = 0;
    for (int i = 0; i < later; i++) {
      long position = earliest[changed[i]];
      ChangeBlock block = logs[ChangeLog.tableOfPosition(position)].block(position);
      sum += block.touchBefore(ChangeLog.row(position));
    }
    touched = sum;
  }

  /** Adds an entry for each row in hand until the column is so long, and returns how many. */
  private int addValues(Values values, int count, int mostBytes) {
    int later = goBack(count);
    int row = 0;
    for (int i = 0; i < later; i++) {
      row = row == changed[i] ? row : rows.addTo(values, numbers, row, changed[i], mostBytes);
      if (values.byteCount() >= mostBytes) {
        return row;
      }
      long position = earliest[row++];
      logs[ChangeLog.tableOfPosition(position)].addBefore(position, values);
    }
    return rows.addTo(values, numbers, row, count, mostBytes);
  }

  /** Takes the absent ones out of the entries just added, and adds the keys of the others. */
  private void addPresent(Longs found, Values values, int first) {
    int count = values.size() - first;
    found.extend(count);
    long[] foundKeys = found.array();
    int[] ends = values.ends();
    int kept = first;
    for (int row = 0; row < count; row++) {
      int end = ends[first + row];
      ends[kept] = end;
      foundKeys[kept] = keys[row];
      kept += ~end >>> 31;
    }
    found.extend(kept - first - count);
    values.extend(kept - first - count, 0);
  }
}
