package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Network;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows that can be read at any version from {@link #floor} to {@link #applied}. It keeps the
 * current rows, and a log of changes chained by key. An old value is the before-image of the key's
 * first change after the version asked for. It belongs to one thread.
 */
public final class Table {
  /** Few enough that the processor still has their addresses translated when they are used. */
  private static final int PREFETCHED_ROWS = 128;

  /** What one page of an answer may cost, which bounds both its size and the writer's wait. */
  static final int PAGE_ROWS = 32_768;

  static final int PAGE_BYTES = 1 << 20;
  static final int PAGE_STEPS = 1 << 16;

  /** A read of given keys has no pages, and no reply could carry more than this. */
  static final int MOST_READ_BYTES = 2 * Network.MAX_BODY_BYTES;

  private final ChangeLog[] logs =
      IntStream.range(0, ChangeLog.TABLES).mapToObj(ChangeLog::new).toArray(ChangeLog[]::new);
  private final Shortcuts[] shortcuts =
      Stream.generate(Shortcuts::new).limit(ChangeLog.TABLES).toArray(Shortcuts[]::new);
  private final int[] fetched = new int[PREFETCHED_ROWS];
  private final int[] chosen = new int[ChangeBlock.ROWS];
  private final Changes oneWrite = new Changes(1);
  private RowPages pages = new RowPages();
  private Snapshot snapshot = new Snapshot(pages, logs, shortcuts);
  private long floor;
  private long applied;
  private long written;
  private long history = ThreadLocalRandom.current().nextLong();
  private long began;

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
    long bytes = 0;
    for (ChangeLog log : logs) {
      bytes += log.bytes();
    }
    return bytes;
  }

  RowPages pages() {
    return pages;
  }

  /** About how much history it has ever logged. */
  long loggedBytes() {
    return Arrays.stream(logs).mapToLong(ChangeLog::everBytes).sum();
  }

  /** About what the current rows take of the heap. */
  public long rowBytes() {
    return pages.rows().bytes();
  }

  /** Writes entry {@code i} of a column to a row; an absent entry deletes it. */
  public void put(long version, long key, Values values, int i) {
    checkWrite(version);
    oneWrite.clear();
    oneWrite.versions().add(version);
    oneWrite.keys().add(key);
    oneWrite.after().add(values, i);
    putAll(oneWrite.versions(), oneWrite.keys(), oneWrite.after(), 0);
  }

  /**
   * Makes the writes of three columns, from one index on. Their keys are of one table, and their
   * versions do not fall. Writes to another table may follow with lower versions, until {@link
   * #advance}.
   */
  public void putAll(Longs versions, Longs keys, Values values, int from) {
    if (from == keys.size()) {
      return;
    }
    if (versions.get(from) <= applied) {
      throw new IllegalStateException("a write at " + versions.get(from) + " after " + applied);
    }
    ChangeLog log = logs[ChangeLog.tableOfKey(keys.get(from))];
    for (int next = from, end; next < keys.size(); next = end) {
      end = Math.min(keys.size(), next + Math.min(PREFETCHED_ROWS, log.room()));
      pages.fetchForWriting(keys.array(), next, end, fetched);
      log.append(versions, keys, values, next, end, pages.rows(), fetched);
    }
    written = Math.max(written, versions.get(keys.size() - 1));
  }

  /** Gives a value to every key of the range that has no row, at the cost of one log record. */
  public void fill(long version, KeyRange range, byte[] value) {
    checkWrite(version);
    for (ChangeLog log : logs) {
      log.keys().intersect(range).ifPresent(part -> fill(log, version, part, value));
    }
  }

  private void fill(ChangeLog log, long version, KeyRange range, byte[] value) {
    Values column = new Values(1);
    column.add(value);
    CurrentRows rows = pages.rows();
    // A deleted row has a chain to keep, so it needs a record of its own.
    for (long key = range.from(); key < range.to(); key++) {
      int row = pages.writing(key);
      if (!rows.has(row) && rows.lastChange(row) >= log.start()) {
        put(version, key, column, 0);
      }
    }
    long position = log.appendFill(version, range, value);
    for (long key = range.from(); key < range.to(); key++) {
      int row = pages.writing(key);
      if (!rows.has(row)) {
        rows.stamp(row, version, position);
        rows.set(row, column, 0);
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
    pages.rows().set(pages.writing(key), values, i);
  }

  /** Empties the table, so that the rows of this version can be restored into it. */
  void reset(long version) {
    pages = new RowPages();
    snapshot = new Snapshot(pages, logs, shortcuts);
    Arrays.stream(logs).forEach(ChangeLog::clear);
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
    pages.rows().stamp(pages.writing(key), writtenAt, ChangeLog.NONE);
  }

  /** Gives up the versions below this one, or below the newest if that is lower. */
  public void collect(long version) {
    floor = Math.max(floor, Math.min(version, applied));
    for (int table = 0; table < logs.length; table++) {
      logs[table].collect(floor);
      shortcuts[table].collect(logs[table].start());
    }
  }

  /** The version of each key's last write, but at most {@code limit}; 0 if it had none. */
  public Longs writtenAt(Longs keys, long limit) {
    Longs versions = new Longs(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.get(i);
      versions.add(Math.min(limit, pages.rows().writtenAt(pages.reading(key))));
    }
    return versions;
  }

  /** Adds the newest row of each key to one column, and the version that wrote it to another. */
  public void readLatest(Longs keys, Values values, Longs writtenAt) {
    CurrentRows rows = pages.rows();
    for (int from = 0; from < keys.size(); from += PREFETCHED_ROWS) {
      int to = Math.min(keys.size(), from + PREFETCHED_ROWS);
      pages.fetch(keys.array(), from, to, fetched);
      if (rows.addTo(values, fetched, 0, to - from, MOST_READ_BYTES) < to - from) {
        throw tooLong();
      }
      int first = writtenAt.extend(to - from);
      long[] versions = writtenAt.array();
      for (int i = 0; i < to - from; i++) {
        versions[first + i] = rows.writtenAt(fetched[i]);
      }
    }
  }

  /** One row for each key, absent if there was none at that version. */
  public Rows read(long version, Longs keys) {
    return read(version, keys, new Values(keys.size()));
  }

  /** The same, in a column that the caller has at hand. */
  Rows read(long version, Longs keys, Values values) {
    checkRead(version, version);
    values.clear();
    return snapshot.at(version).read(keys, values);
  }

  /** The first page of the rows that a range had at a version. */
  public Scanned scan(long version, KeyRange range) {
    int room = (int) Math.min(PAGE_ROWS, range.to() - range.from());
    return scan(version, range, new Longs(room), new Values(room));
  }

  /** The same, in columns that the caller has at hand. */
  Scanned scan(long version, KeyRange range, Longs keys, Values values) {
    checkRead(version, version);
    keys.clear();
    values.clear();
    return snapshot.at(version).scan(range, keys, values);
  }

  /**
   * Lists the first page of the changes to a range, from a mark up to a version. Returns where to
   * go on, which is that version after the last page.
   */
  ChangesPage.Mark changes(
      KeyRange range, ChangesPage.Mark from, long through, EncodedChanges page) {
    checkRead(from.after(), through);
    return new ChangesPage(pages, range, page.clear(), chosen).list(logs, from, through);
  }

  static StoreException tooLong() {
    return new StoreException(Kind.UNAVAILABLE, "the rows asked for do not fit in one answer");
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
