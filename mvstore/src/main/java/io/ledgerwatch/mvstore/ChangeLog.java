package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Every change in version order, in blocks that are dropped whole. A position is a block's number
 * and an offset in it. A record starts with two words, from which most are read without a branch.
 *
 * <pre>
 * usual: | key | back: 4 | version - block's first: 2 | sizes: 1, 1 | before | after |
 * wide:  | key | WIDE | back | version | sizes: 4, 4 | before | after |
 * fill:  a wide record whose key is the complement of its first key, and whose back is its end
 *
 * back: the distance to the key's previous change, or 0
 * size: the length of a value plus one, or 0 for no row
 * </pre>
 */
final class ChangeLog {
  /** A position below every record. */
  static final long NONE = 0;

  private static final int OFFSET_BITS = 16;
  static final int BLOCK_BYTES = 1 << OFFSET_BITS;
  private static final int USUAL_BYTES = 2 * Long.BYTES;
  static final int BLOCK_RECORDS = BLOCK_BYTES / USUAL_BYTES;
  private static final int WIDE_BYTES = 5 * Long.BYTES;
  private static final long WIDE = -1;

  /** Blocks live just long enough to reach the old generation, so they are reused, not dropped. */
  private static final int MAX_SPARE_BLOCKS = 512;

  private static final Block NO_BLOCK = new Block(new byte[0], 0);

  private final List<Block> blocks = new ArrayList<>();
  private final Deque<byte[]> spare = new ArrayDeque<>();
  private final int[] chosen = new int[BLOCK_RECORDS];
  private long firstBlock = 1;
  private long bytes;

  private static final class Block {
    final byte[] array;
    final long firstVersion;
    long lastVersion;
    long lowestKey = Long.MAX_VALUE;
    long highestKey;
    int lastOffset;
    int size;

    Block(byte[] array, long version) {
      this.array = array;
      firstVersion = version;
    }

    /** Notes that the next record changes keys from the lowest through the highest. */
    void begin(long lowest, long highest) {
      lowestKey = Math.min(lowestKey, lowest);
      highestKey = Math.max(highestKey, highest);
      lastOffset = size;
    }

    void add(long word) {
      LittleEndian.set(array, size, word);
      size += Long.BYTES;
    }

    void add(Values values, int i) {
      int length = values.length(i);
      if (length < Long.BYTES) {
        LittleEndian.set(array, size, LittleEndian.pack(values.array(), values.offset(i), length));
      } else {
        System.arraycopy(values.array(), values.offset(i), array, size, length);
      }
      size += length;
    }

    void addTo(Values column, int offset, int valueSize) {
      if (valueSize == 0) {
        column.addAbsent();
      } else {
        column.add(array, offset, valueSize - 1);
      }
    }

    void addWide(long back, long version, long beforeSize, long afterSize) {
      add(WIDE);
      add(back);
      add(version);
      add(beforeSize << Integer.SIZE | afterSize);
    }
  }

  long bytes() {
    return bytes;
  }

  /** The lowest position that has not been collected. */
  long start() {
    return firstBlock << OFFSET_BITS;
  }

  /** A position above every record. */
  long end() {
    return (firstBlock + blocks.size()) << OFFSET_BITS;
  }

  /** Logs that a row, still unchanged in its page, gets a new value. Returns the position. */
  long append(long version, long key, RowPage page, Values values, int i) {
    int beforeSize = page.valueLength(key) + 1;
    int afterSize = values.isAbsent(i) ? 0 : values.length(i) + 1;
    Block block = blockFor(version, beforeSize + afterSize);
    long position = end() - BLOCK_BYTES + block.size;
    long previous = page.lastChange(key);
    long back = previous < start() ? 0 : position - previous;
    long later = version - block.firstVersion;
    block.begin(key, key);
    block.add(key);
    if ((back >>> 31 | later >>> 16 | (beforeSize | afterSize) >>> 8) == 0) {
      block.add(back << 32 | later << 16 | (long) beforeSize << 8 | afterSize);
    } else {
      block.addWide(back, version, beforeSize, afterSize);
    }
    block.size += page.copyTo(block.array, block.size, key);
    block.add(values, i);
    return position;
  }

  /** Logs one record for all the rows that a fill creates. Each of them must point to it. */
  long appendFill(long version, KeyRange range, Values value) {
    Block block = blockFor(version, value.length(0));
    long position = end() - BLOCK_BYTES + block.size;
    block.begin(range.from(), range.to() - 1);
    block.add(~range.from());
    block.addWide(range.to(), version, 0, value.length(0) + 1L);
    block.add(value, 0);
    return position;
  }

  /** Loads the start of a record. The result means nothing. */
  long touch(long position) {
    return blockAt(position).array[offset(position) + Long.BYTES];
  }

  /** The start of the first block that has a change above this version. */
  long seek(long after) {
    return (firstBlock + blocksThrough(after)) << OFFSET_BITS;
  }

  /**
   * Lists the usual records of one block from a position on, as far as they change a range between
   * two versions. Returns where it stopped: at a wide record, a later version, or the block's last.
   */
  long list(long position, KeyRange range, long after, long through, Changes into) {
    Block block = blockAt(position);
    long start = position - offset(position);
    if (block.highestKey < range.from() || block.lowestKey >= range.to()) {
      return start + block.lastOffset;
    }
    byte[] array = block.array;
    long least = after + 1 - block.firstVersion;
    long most = through - block.firstVersion;
    int offset = offset(position);
    int count = 0;
    while (offset < block.lastOffset) {
      long key = LittleEndian.get(array, offset);
      long word = LittleEndian.get(array, offset + Long.BYTES);
      long later = word >>> 16 & 0xFFFF;
      if (word == WIDE || later > most) {
        break;
      }
      // Tables alternate in no order, so a branch on the key would often be mispredicted.
      chosen[count] = offset;
      count += (int) (~((key - range.from()) | (range.to() - 1 - key) | (later - least)) >>> 63);
      offset += USUAL_BYTES + length((int) word >>> 8 & 0xFF) + length((int) word & 0xFF);
    }
    for (int i = 0; i < count; i++) {
      int at = chosen[i];
      long word = LittleEndian.get(array, at + Long.BYTES);
      int beforeSize = (int) word >>> 8 & 0xFF;
      into.versions().add(block.firstVersion + (word >>> 16 & 0xFFFF));
      into.keys().add(LittleEndian.get(array, at));
      block.addTo(into.before(), at + USUAL_BYTES, beforeSize);
      block.addTo(into.after(), at + USUAL_BYTES + length(beforeSize), (int) word & 0xFF);
    }
    return start + offset;
  }

  /** Drops the blocks that hold nothing above this version. */
  void collect(long through) {
    List<Block> dropped = blocks.subList(0, blocksThrough(through));
    for (Block block : dropped) {
      bytes -= block.array.length;
      if (block.array.length == BLOCK_BYTES && spare.size() < MAX_SPARE_BLOCKS) {
        spare.push(block.array);
      }
    }
    firstBlock += dropped.size();
    dropped.clear();
  }

  private int blocksThrough(long version) {
    int low = 0;
    int high = blocks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).lastVersion <= version) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Leaves a word to spare, as short values are written whole words. A large one lies alone. */
  private Block blockFor(long version, int valueBytes) {
    int needed = WIDE_BYTES + valueBytes + Long.BYTES;
    Block block = blocks.isEmpty() ? null : blocks.get(blocks.size() - 1);
    if (block == null || block.size + needed > BLOCK_BYTES) {
      boolean reuse = needed <= BLOCK_BYTES && !spare.isEmpty();
      block = new Block(reuse ? spare.pop() : new byte[Math.max(BLOCK_BYTES, needed)], version);
      blocks.add(block);
      bytes += block.array.length;
    }
    block.lastVersion = version;
    return block;
  }

  private Block blockAt(long position) {
    return blocks.get((int) ((position >>> OFFSET_BITS) - firstBlock));
  }

  private static int length(int size) {
    return Math.max(size - 1, 0);
  }

  private static int offset(long position) {
    return (int) position & (BLOCK_BYTES - 1);
  }

  /** One record at a time, decoded into fields, so that a walk over the log allocates nothing. */
  final class Cursor {
    long version;
    long key;
    long next;
    private Block block = NO_BLOCK;
    private long position;
    private long back;
    private int valuesOffset;
    private int beforeSize;
    private int afterSize;

    Cursor moveTo(long to) {
      if ((to ^ position) >>> OFFSET_BITS != 0) {
        block = blockAt(to);
      }
      int offset = offset(to);
      position = to;
      key = LittleEndian.get(block.array, offset);
      long word = LittleEndian.get(block.array, offset + Long.BYTES);
      if (word != WIDE) {
        back = word >>> 32;
        version = block.firstVersion + (word >>> 16 & 0xFFFF);
        beforeSize = (int) word >>> 8 & 0xFF;
        afterSize = (int) word & 0xFF;
        valuesOffset = offset + USUAL_BYTES;
      } else {
        back = LittleEndian.get(block.array, offset + 2 * Long.BYTES);
        version = LittleEndian.get(block.array, offset + 3 * Long.BYTES);
        long sizes = LittleEndian.get(block.array, offset + 4 * Long.BYTES);
        beforeSize = (int) (sizes >>> Integer.SIZE);
        afterSize = (int) sizes;
        valuesOffset = offset + WIDE_BYTES;
      }
      int end = valuesOffset + length(beforeSize) + length(afterSize);
      next = to - offset + (end == block.size ? BLOCK_BYTES : end);
      return this;
    }

    /** Where the key's change before this one is, or was until it was collected. */
    long previous() {
      return back == 0 || isFill() ? NONE : position - back;
    }

    boolean isFill() {
      return key < 0;
    }

    KeyRange filled() {
      return new KeyRange(~key, back);
    }

    boolean hadRow() {
      return beforeSize > 0;
    }

    void addBefore(Values column) {
      block.addTo(column, valuesOffset, beforeSize);
    }

    void addAfter(Values column) {
      block.addTo(column, valuesOffset + length(beforeSize), afterSize);
    }
  }
}
