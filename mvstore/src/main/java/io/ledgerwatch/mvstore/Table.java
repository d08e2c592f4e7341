package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import io.ledgerwatch.api.Values;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Rows that can be read at any version from {@link #floor} to {@link #applied}. It keeps the
 * current rows, and a log of changes chained by key. An old value is the before-image of the key's
 * first change after the version asked for. It belongs to one thread.
 */
public final class Table {
  /** Few enough that the processor still has their addresses translated when they are used. */
  public static final int PREFETCHED_ROWS = 128;

  /** What one page of an answer may cost, which bounds both its size and the writer's wait. */
  static final int PAGE_ROWS = 32_768;

  static final int PAGE_BYTES = 1 << 20;
  static final int PAGE_STEPS = 1 << 16;

  private RowPages pages = new RowPages();
  private final ChangeLog log = new ChangeLog();
  private final Shortcuts shortcuts = new Shortcuts();
  private long floor;
  private long applied;
  private long written;
  private long history = ThreadLocalRandom.current().nextLong();
  private long began;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /** One page of a scan, and the key to go on from, which is the range's end after the last. */
  public record Scanned(Rows rows, long nextKey) {}

  /** The highest version that can be read. */
  public long applied() {
    return applied;
  }

  /** The lowest version that can be read. After a restore it may be above {@link #applied}. */
  public long floor() {
    return floor;
  }

  /** Names its history, which begins anew whenever the table is emptied. */
  long history() {
    return history;
  }

  /** The floor at which that history began. */
  long began() {
    return began;
  }

  /** Says that these rows are a checkpoint of that history, which goes on. */
  void continues(long earlier, long earlierBegan) {
    history = earlier;
    began = earlierBegan;
  }

  public long historyBytes() {
    return log.bytes();
  }

  RowPages pages() {
    return pages;
  }

  /** About how much history it has ever logged. */
  long loggedBytes() {
    return log.end();
  }

  /** About what the current rows take of the heap. */
  public long rowBytes() {
    return pages.bytes();
  }

  /**
   * Draws the next {@link #PREFETCHED_ROWS} rows into the cache before they are used. This loop is
   * short enough for the processor to wait for several of them at once, which a loop of writes is
   * not.
   */
  public void prefetch(Longs keys, int from) {
    long sum = 0;
    for (int i = from, end = Math.min(keys.size(), from + PREFETCHED_ROWS); i < end; i++) {
      long key = keys.get(i);
      sum += pages.reading(key).touch(key);
    }
    fetched = sum;
  }

  /** Writes entry {@code i} of a column to a row; an absent entry deletes it. */
  public void put(long version, long key, Values values, int i) {
    checkWrite(version);
    RowPage page = pages.writing(key);
    page.stamp(key, version, log.append(version, key, page, values, i));
    page.set(key, values, i);
  }

  /** Gives a value to every key of the range that has no row, at the cost of one log record. */
  public void fill(long version, KeyRange range, byte[] value) {
    checkWrite(version);
    Values column = new Values(1);
    column.add(value);
    // A deleted row has a chain to keep, so it needs a record of its own.
    for (long key = range.from(); key < range.to(); key++) {
      RowPage page = pages.writing(key);
      if (!page.has(key) && page.lastChange(key) >= log.start()) {
        put(version, key, column, 0);
      }
    }
    long position = log.appendFill(version, range, column);
    for (long key = range.from(); key < range.to(); key++) {
      RowPage page = pages.writing(key);
      if (!page.has(key)) {
        page.stamp(key, version, position);
        page.set(key, column, 0);
      }
    }
  }

  /** Says that every write up to this version has been made. */
  public void advance(long version) {
    if (version < written) {
      throw new IllegalStateException("version " + version + " is below " + written);
    }
    applied = version;
    written = version;
  }

  /** Sets the stored value of a row with no change in the log, as a restore or a bad disk does. */
  public void overwrite(long key, Values values, int i) {
    pages.writing(key).set(key, values, i);
  }

  /** Empties the table, so that the rows of this version can be restored into it. */
  void reset(long version) {
    pages = new RowPages();
    log.collect(Long.MAX_VALUE);
    history = ThreadLocalRandom.current().nextLong();
    floor = version;
    began = version;
    applied = version;
    written = version;
  }

  /**
   * Notes that some restored rows are those of this version. Writing must then go on from the
   * lowest such version, and nothing can be read until it has reached the highest.
   */
  void restoredAt(long version) {
    floor = Math.max(floor, version);
    began = floor;
    applied = Math.min(applied, version);
    written = applied;
  }

  void restore(long key, Values values, int i, long writtenAt) {
    overwrite(key, values, i);
    pages.writing(key).stamp(key, writtenAt, ChangeLog.NONE);
  }

  /** Gives up the versions below this one, or below the newest if that is lower. */
  public void collect(long version) {
    floor = Math.max(floor, Math.min(version, applied));
    log.collect(floor);
    shortcuts.collect(log.start());
  }

  /** The version of each key's last write, but at most {@code limit}; 0 if it had none. */
  public Longs writtenAt(Longs keys, long limit) {
    Longs versions = new Longs(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.get(i);
      versions.add(Math.min(limit, pages.reading(key).writtenAt(key)));
    }
    return versions;
  }

  /** Adds the newest row of each key to one column, and the version that wrote it to another. */
  public void readLatest(Longs keys, Values values, Longs writtenAt) {
    for (int i = 0; i < keys.size(); i++) {
      if (i % PREFETCHED_ROWS == 0) {
        prefetch(keys, i);
      }
      long key = keys.get(i);
      RowPage page = pages.reading(key);
      page.addTo(values, key);
      writtenAt.add(page.writtenAt(key));
    }
  }

  /** One row for each key, absent if there was none at that version. */
  public Rows read(long version, Longs keys) {
    checkRead(version, version);
    return new Snapshot(pages, log, shortcuts, version).read(keys);
  }

  /** The first page of the rows that a range had at a version. */
  public Scanned scan(long version, KeyRange range) {
    checkRead(version, version);
    return new Snapshot(pages, log, shortcuts, version).scan(range);
  }

  /** The first page of the changes to a range, from a mark up to a version. */
  public ChangesPage.Listed changes(KeyRange range, ChangesPage.Mark from, long through) {
    return changes(range, from, through, new Changes(0));
  }

  /** The same, in empty columns that the caller has at hand. */
  ChangesPage.Listed changes(KeyRange range, ChangesPage.Mark from, long through, Changes into) {
    checkRead(from.after(), through);
    return new ChangesPage(pages, log, range, into).list(from, through);
  }

  private void checkWrite(long version) {
    if (version <= applied || version < written) {
      throw new IllegalStateException("a write at version " + version + " after " + written);
    }
    written = version;
  }

  private void checkRead(long lowest, long highest) {
    if (lowest < floor) {
      throw new StoreException(
          Kind.COLLECTED, "version " + lowest + " is collected; the oldest kept is " + floor);
    }
    if (highest > applied) {
      throw new StoreException(
          Kind.NOT_YET, "version " + highest + " is not applied yet; the newest is " + applied);
    }
  }
}
