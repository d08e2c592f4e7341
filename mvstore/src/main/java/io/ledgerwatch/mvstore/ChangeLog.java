package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.mvstore.ChangeBlock.Column;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.Out;
import java.util.EnumSet;
import java.util.Set;

/**
 * Every change to the keys of one table, in version order and in blocks that are dropped whole.
 * Each table has a log of its own, so that a listing of accounts, receipts or markers passes over
 * none of the others. The last block is open, and its changes are plain columns.
 *
 * <pre>
 * position: | table: 2 | block: 49 | row: 11 |
 * </pre>
 */
final class ChangeLog {
  /** A position below every change. */
  static final long NONE = 0;

  /** The last also has any keys beyond the markers. */
  static final int TABLES = Keys.MARKERS + 1;

  private static final int TABLE_SHIFT = 60;
  private static final int BLOCK_TEXT_BYTES = 256 << 10;

  private final KeyRange keys;
  private final Changes opened = new Changes(0);
  private final Out scratch = new Out(0);
  private final SpareBlocks spare = new SpareBlocks();

  /** Some columns of the sealed block that was last looked into. */
  private final Changes decoded = new Changes(0);

  private final Set<Column> decodedColumns = EnumSet.noneOf(Column.class);
  private long decodedBlock;

  /** By the low bits of their numbers. */
  private ChangeBlock[] blocks = new ChangeBlock[2];

  private ChangeBlock open = new ChangeBlock(ChangeBlock.ROWS);
  private long firstBlock;
  private long openBlock;
  private long lastVersion;
  private long bytes;
  private long everBytes;

  ChangeLog(int table) {
    KeyRange own = KeyRange.table(table);
    keys = table == TABLES - 1 ? new KeyRange(own.from(), Long.MAX_VALUE) : own;
    firstBlock = ((long) table << (TABLE_SHIFT - ChangeBlock.ROW_BITS)) + 1;
    openBlock = firstBlock;
    blocks[slot(openBlock)] = open;
  }

  static int tableOfKey(long key) {
    return Math.min(Keys.table(key), TABLES - 1);
  }

  static int tableOfPosition(long position) {
    return (int) (position >>> TABLE_SHIFT);
  }

  static int row(long position) {
    return (int) position & (ChangeBlock.ROWS - 1);
  }

  KeyRange keys() {
    return keys;
  }

  /** About what its sealed blocks take of the heap. */
  long bytes() {
    return bytes;
  }

  /** The same for all that it has ever had. */
  long everBytes() {
    return everBytes;
  }

  /** The lowest position that has not been collected. */
  long start() {
    return firstBlock << ChangeBlock.ROW_BITS;
  }

  /** The position of the next change. */
  long end() {
    return (openBlock << ChangeBlock.ROW_BITS) + open.size;
  }

  /** How many changes {@link #append} can take at once; at least one. */
  int room() {
    return ChangeBlock.ROWS - open.size;
  }

  /**
   * Logs some writes and makes them.
   *
   * @param found the row of each of them, from index 0 on
   */
  void append(
      Longs versions,
      Longs written,
      Values values,
      int from,
      int to,
      CurrentRows rows,
      int[] found) {
    check(versions.array(), written.array(), from, to);
    opened.versions().addAll(versions, from, to);
    opened.keys().addAll(written, from, to);
    opened.after().addAll(values, from, to);
    write(versions.array(), values, from, to, rows, found);
    open.firstVersion = opened.versions().get(0);
    open.lastVersion = lastVersion;
    open.size = opened.size();
    if (room() == 0
        || opened.before().byteCount() + opened.after().byteCount() > BLOCK_TEXT_BYTES) {
      seal();
    }
  }

  /** Logs one record for all the rows that a fill creates. Each of them must point to it. */
  long appendFill(long version, KeyRange range, byte[] value) {
    seal();
    long position = end();
    ChangeBlock next = open;
    open = new ChangeBlock(1);
    blocks[slot(openBlock)] = open;
    opened.add(version, range.from(), null, value);
    lastVersion = version;
    open.filled = range;
    open.back[0] = ChangeBlock.NO_EARLIER;
    open.firstVersion = version;
    open.lastVersion = version;
    open.size = 1;
    sealAndOpen(next);
    return position;
  }

  /** The position of the first change above this version, or {@link #end}. */
  long seek(long after) {
    long number = firstBlockAbove(after);
    long start = number << ChangeBlock.ROW_BITS;
    ChangeBlock block = block(start);
    if (block.size == 0 || block.lastVersion <= after) {
      return end();
    }
    if (block.firstVersion > after) {
      return start;
    }
    Longs versions = changes(start, Column.VERSIONS).versions();
    int low = 0;
    for (int high = block.size - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle) <= after) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return start + low;
  }

  ChangeBlock block(long position) {
    return blocks[slot(position >>> ChangeBlock.ROW_BITS)];
  }

  boolean isSealed(long position) {
    return position >>> ChangeBlock.ROW_BITS != openBlock;
  }

  /** The position after so many changes, all of which lie in the block of the first. */
  long after(long position, int count) {
    boolean last = isSealed(position) && row(position) + count == block(position).size;
    return last ? position - row(position) + ChangeBlock.ROWS : position + count;
  }

  /** Where the key's change before this one is; below {@link #start} if the log has none. */
  long previous(long position) {
    return position - block(position).back[row(position)];
  }

  long version(long position) {
    ChangeBlock block = block(position);
    int row = row(position);
    if (row == 0 || row == block.size - 1) {
      return row == 0 ? block.firstVersion : block.lastVersion;
    }
    return changes(position, Column.VERSIONS).versions().get(row);
  }

  /**
   * The changes of a block, with this column and those that were asked for since another block was.
   */
  Changes changes(long position, Column column) {
    if (!isSealed(position)) {
      return opened;
    }
    if (decodedBlock != position >>> ChangeBlock.ROW_BITS) {
      decodedBlock = position >>> ChangeBlock.ROW_BITS;
      decodedColumns.clear();
      decoded.clear();
    }
    if (decodedColumns.add(column)) {
      switch (column) {
        case VERSIONS -> Columns.read(block(position).column(column), decoded.versions());
        case KEYS -> Columns.read(block(position).column(column), decoded.keys());
        case BEFORE -> Columns.read(block(position).column(column), decoded.before());
        case AFTER -> Columns.read(block(position).column(column), decoded.after());
      }
    }
    return decoded;
  }

  /** Adds to a column what the row held before a change. */
  void addBefore(long position, Values column) {
    if (isSealed(position)) {
      block(position).addBefore(row(position), column);
    } else {
      column.add(opened.before(), row(position));
    }
  }

  /** Drops the sealed blocks that hold nothing above this version. */
  void collect(long through) {
    for (long kept = firstBlockAbove(through); firstBlock < kept; firstBlock++) {
      ChangeBlock block = blocks[slot(firstBlock)];
      blocks[slot(firstBlock)] = open;
      bytes -= block.heapBytes();
      if (block.filled == null) {
        spare.add(block);
      }
    }
    spare.countACollection();
  }

  /** Drops everything. The next change may have any version. */
  void clear() {
    seal();
    collect(Long.MAX_VALUE);
    lastVersion = 0;
  }

  private void check(long[] versions, long[] written, int from, int to) {
    long last = lastVersion;
    long wrong = 0;
    for (int i = from; i < to; i++) {
      wrong |= (versions[i] - last) | (written[i] - keys.from()) | (keys.to() - 1 - written[i]);
      last = versions[i];
    }
    if (wrong < 0) {
      throw new IllegalStateException(
          "writes after version " + lastVersion + " are out of order, or of several tables");
    }
    lastVersion = last;
  }

  private void write(
      long[] versions, Values values, int from, int to, CurrentRows rows, int[] found) {
    Values before = opened.before();
    int[] back = open.back;
    long position = end();
    for (int i = from; i < to; i++, position++) {
      int row = found[i - from];
      back[row(position)] = (int) Math.min(position - rows.lastChange(row), ChangeBlock.NO_EARLIER);
      rows.addTo(before, row);
      rows.stamp(row, versions[i], position);
      rows.set(row, values, i);
    }
  }

  private void seal() {
    if (open.size > 0) {
      sealAndOpen(spare.take());
    }
  }

  private void sealAndOpen(ChangeBlock next) {
    open.seal(opened, scratch);
    opened.clear();
    bytes += open.heapBytes();
    everBytes += open.heapBytes();
    openBlock++;
    if (end() - start() >= ChangeBlock.NO_EARLIER - ChangeBlock.ROWS) {
      throw new IllegalStateException("the history has more blocks than a chain can span");
    }
    if (openBlock - firstBlock == blocks.length) {
      ChangeBlock[] old = blocks;
      blocks = new ChangeBlock[2 * old.length];
      for (long number = firstBlock; number < openBlock; number++) {
        blocks[slot(number)] = old[(int) number & (old.length - 1)];
      }
    }
    open = next;
    open.size = 0;
    blocks[slot(openBlock)] = open;
  }

  /** The number of the first sealed block that has a change above a version, or of the open one. */
  private long firstBlockAbove(long version) {
    long low = firstBlock;
    for (long high = openBlock; low < high; ) {
      long middle = (low + high) >>> 1;
      if (blocks[slot(middle)].lastVersion <= version) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int slot(long number) {
    return (int) number & (blocks.length - 1);
  }
}
