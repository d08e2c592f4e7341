package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.ChangeBlock.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of the changes to a range, in version order. A page ends with the version that
 * makes it full, or inside a fill. So equal histories give equal pages, wherever their blocks
 * begin.
 */
final class ChangesPage {
  /** How many changes of the log one page may look at. */
  private static final int MOST_STEPS = 4 * Table.PAGE_STEPS;

  private final RowPages pages;
  private final KeyRange range;
  private final EncodedChanges page;
  private final int[] chosen;
  private final List<Cursor> cursors = new ArrayList<>();
  private int steps;

  /**
   * Where a listing goes on. It names no place in the log, so it is still good after a restart.
   *
   * @param after every change up to this version has been listed
   * @param fillKey the key at which a fill in the next version was broken off, or -1
   */
  record Mark(long after, long fillKey) {
    Mark(long after) {
      this(after, -1);
    }
  }

  /** The changes of one log that are still to be listed. */
  private static final class Cursor {
    final ChangeLog log;
    final long end;
    long next;

    Cursor(ChangeLog log, long after, long through) {
      this.log = log;
      end = log.seek(through);
      next = log.seek(after);
    }

    long version() {
      return log.version(next);
    }
  }

  /** {@code chosen} is scratch, with a place for each row of a block. */
  ChangesPage(RowPages pages, KeyRange range, EncodedChanges page, int[] chosen) {
    this.pages = pages;
    this.range = range;
    this.page = page;
    this.chosen = chosen;
  }

  /** Returns where to go on. The page is the last if that is the version asked for. */
  Mark list(ChangeLog[] logs, Mark from, long through) {
    for (ChangeLog log : logs) {
      if (log.keys().intersect(range).isPresent()) {
        cursors.add(new Cursor(log, from.after(), through));
      }
    }
    long fillKey = from.fillKey();
    long listed = from.after();
    for (Cursor cursor = earliest(); cursor != null; cursor = earliest()) {
      long version = cursor.version();
      KeyRange filled = cursor.log.block(cursor.next).filled;
      int count = 1;
      if (fillKey < 0 || (filled != null && filled.contains(fillKey))) {
        if (version > listed && isFull()) {
          return new Mark(listed);
        }
        if (filled == null) {
          count = addRun(cursor);
        } else {
          fillKey = addFill(cursor, filled, fillKey);
        }
        if (fillKey >= 0) {
          return new Mark(version - 1, fillKey);
        }
        listed = cursor.log.version(cursor.next + count - 1);
      }
      cursor.next = cursor.log.after(cursor.next, count);
    }
    return new Mark(through);
  }

  private @Nullable Cursor earliest() {
    cursors.removeIf(cursor -> cursor.next >= cursor.end);
    Cursor earliest = null;
    for (Cursor cursor : cursors) {
      earliest = earliest == null || cursor.version() < earliest.version() ? cursor : earliest;
    }
    return earliest;
  }

  /**
   * Looks at the next changes of one block, of which only the last can make the page full. Returns
   * how many they are.
   */
  private int addRun(Cursor cursor) {
    ChangeLog log = cursor.log;
    long position = cursor.next;
    ChangeBlock block = log.block(position);
    int first = ChangeLog.row(position);
    int most = Math.min(Table.PAGE_ROWS - page.size(), MOST_STEPS - steps);
    int count =
        cursors.size() > 1
            ? 1
            : (int)
                Math.min(Math.max(1, most), Math.min(block.size - first, cursor.end - position));
    if (log.isSealed(position)
        && count == block.size
        && block.liesWithin(range)
        && hasRoomFor(block.beforeBytes() + block.afterBytes())) {
      page.add(block);
    } else if (!log.isSealed(position) || !block.liesOutside(range)) {
      count = addWanted(log, position, count);
    }
    steps += count;
    return count;
  }

  /** Returns how many of the changes it has looked at. */
  private int addWanted(ChangeLog log, long position, int count) {
    int first = ChangeLog.row(position);
    int wanted = choose(log.changes(position, Column.KEYS).keys().array(), first, first + count);
    if (wanted == 0) {
      return count;
    }
    log.changes(position, Column.VERSIONS);
    log.changes(position, Column.BEFORE);
    Changes changes = log.changes(position, Column.AFTER);
    for (int i = 0; i < wanted; i++) {
      page.single().add(changes, chosen[i]);
      if (!hasRoomFor(0)) {
        return chosen[i] - first + 1;
      }
    }
    return count;
  }

  /** Keys come in no order, so a branch on the key would often be mispredicted. */
  private int choose(long[] keys, int from, int to) {
    long lowest = range.from();
    long highest = range.to() - 1;
    int count = 0;
    for (int i = from; i < to; i++) {
      chosen[count] = i;
      count += (int) (~((keys[i] - lowest) | (highest - keys[i])) >>> 63);
    }
    return count;
  }

  /** Lists the rows whose chains lead to a fill. Returns the key that it stopped at, or -1. */
  private long addFill(Cursor cursor, KeyRange filled, long fromKey) {
    long version = cursor.version();
    Values value = cursor.log.changes(cursor.next, Column.AFTER).after();
    Changes into = page.single();
    long end = Math.min(range.to(), filled.to());
    for (long key = Math.max(fromKey, Math.max(range.from(), filled.from())); key < end; key++) {
      if (isFull()) {
        return key;
      }
      long change = pages.rows().lastChange(pages.reading(key));
      for (steps++; change > cursor.next; steps++) {
        change = cursor.log.previous(change);
      }
      if (change == cursor.next) {
        into.versions().add(version);
        into.keys().add(key);
        into.before().addAbsent();
        into.after().add(value, 0);
      }
    }
    return -1;
  }

  private boolean hasRoomFor(int bytes) {
    return page.textBytes() + bytes < Table.PAGE_BYTES;
  }

  private boolean isFull() {
    return page.size() >= Table.PAGE_ROWS || steps >= MOST_STEPS || !hasRoomFor(0);
  }
}
