package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.postgresql.history.RawTransaction.Written;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the writes in a WAL record of one file, as in {@code heapam_xlog.h}. Locks, and the like,
 * change no row.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
record HeapRecord(
    long lsn, ByteBuffer record, RecordParts parts, TableFile file, RawTransaction transaction) {
  static final int INSERT = 0x00;
  private static final int DELETE = 0x10;
  private static final int UPDATE = 0x20;
  private static final int HOT_UPDATE = 0x40;

  // Where a change has its flags, which of them say that it has whole rows, and its size.
  private static final int INSERT_FLAGS_AT = 2;
  private static final int INSERT_HAS_ROW = 0x08;
  private static final int LAST_OF_MANY = 0x02;
  private static final int COUNT_AT = 2;
  private static final int FLAGS_AT = 7;
  private static final int DELETE_HAS_ROW = 0x02;
  private static final int TAKES_BACK_INSERT = 0x08;
  private static final int DELETE_BYTES = 8;
  private static final int UPDATE_HAS_NEW_ROW = 0x10;
  private static final int UPDATE_HAS_ROWS = 0x14;
  private static final int UPDATE_ROW_FLAGS = 0x7C;
  private static final int UPDATE_BYTES = 14;

  void read(int kind) {
    try {
      switch (kind) {
        case INSERT -> insert(record.get(parts.mainAt + INSERT_FLAGS_AT), parts.blockAt);
        case DELETE -> delete(record.get(parts.mainAt + FLAGS_AT));
        case UPDATE, HOT_UPDATE -> update(record.get(parts.mainAt + FLAGS_AT));
        default -> {
          return;
        }
      }
      transaction.pieces.clear();
    } catch (NotPlain e) {
      add(null, e);
    }
  }

  /** The rows of a {@code COPY}. Each starts at an even place, with the size of its data. */
  void readMany() {
    int flags = record.get(parts.mainAt);
    try {
      int offset = 0;
      for (int left = record.getChar(parts.mainAt + COUNT_AT); left > 0; left--) {
        int at = parts.blockAt + offset;
        insert(flags, at + Short.BYTES);
        offset = (offset + Short.BYTES + RowLayout.HEADER_BYTES + record.getChar(at) + 1) & -2;
      }
      if ((flags & LAST_OF_MANY) != 0) {
        transaction.pieces.clear();
      }
    } catch (NotPlain e) {
      add(null, e);
    }
  }

  /** An insert into the file's TOAST table. The pieces of a value come in order, before its row. */
  void readPiece() throws NotPlain {
    if ((record.get(parts.mainAt + INSERT_FLAGS_AT) & INSERT_HAS_ROW) != 0) {
      int id = record.getInt(RowLayout.TOAST.idAt(record, parts.blockAt));
      transaction
          .pieces
          .computeIfAbsent(id, any -> new ByteArrayOutputStream())
          .writeBytes(Varlena.inside(record, RowLayout.TOAST.valueAt(record, parts.blockAt)));
    }
  }

  private void insert(int flags, int row) throws NotPlain {
    if ((flags & INSERT_HAS_ROW) == 0) {
      throw new NotPlain("a row that was written without wal_level = logical");
    }
    add(new RowChange(key(row), null, value(row, null)), null);
  }

  private void delete(int flags) throws NotPlain {
    List<Written> writes = transaction.writes;
    int old = parts.mainAt + DELETE_BYTES;
    if ((flags & TAKES_BACK_INSERT) != 0) {
      // INSERT ... ON CONFLICT has met its conflict only after it wrote the row.
      int last = writes.size() - 1;
      while (last >= 0 && !writes.get(last).file().equals(file)) {
        last--;
      }
      if (last >= 0) {
        writes.remove(last);
      }
    } else if ((flags & DELETE_HAS_ROW) == 0) {
      add(null, null);
    } else {
      add(new RowChange(key(old), value(old, null), null), null);
    }
  }

  private void update(int flags) throws NotPlain {
    if ((flags & UPDATE_ROW_FLAGS) == UPDATE_HAS_NEW_ROW) {
      RowChange change = new RowChange(key(parts.blockAt), null, value(parts.blockAt, null));
      transaction.writes.add(new Written(lsn, file, change, null, true));
      return;
    }
    if ((flags & UPDATE_ROW_FLAGS) != UPDATE_HAS_ROWS) {
      add(null, null);
      return;
    }
    int old = parts.mainAt + UPDATE_BYTES;
    long key = key(old);
    byte[] before = value(old, null);
    byte[] after = value(parts.blockAt, before);
    if (key != key(parts.blockAt)) {
      add(new RowChange(key, before, null), null);
      add(new RowChange(key(parts.blockAt), null, after), null);
    } else if (!Arrays.equals(before, after) || changesNothing(old)) {
      add(new RowChange(key, before, after), null);
    }
  }

  /** Such an update is a write, and one of the user's own columns alone is none. */
  private boolean changesNothing(int old) {
    byte[] bytes = record.array();
    return Arrays.equals(
        bytes,
        old + RowLayout.HEADER_BYTES,
        record.limit(),
        bytes,
        parts.blockAt + RowLayout.HEADER_BYTES,
        parts.blockEnd);
  }

  private long key(int row) throws NotPlain {
    return file.layout.key(file.kind, record, row);
  }

  /** An old row has all its values inside. A long one that stays is not written again. */
  private byte[] value(int row, byte @Nullable [] unchanged) throws NotPlain {
    int at = file.layout.valueAt(record, row);
    if (!file.layout.isOutside(record, at)) {
      return RowChange.value(file.kind, file.layout.value(record, at));
    }
    ByteArrayOutputStream stored = transaction.pieces.get(Varlena.outsideId(record, at));
    if (stored != null) {
      byte[] data = Varlena.outside(record, at, stored.toByteArray());
      return RowChange.value(file.kind, file.layout.value(data));
    }
    if (unchanged == null) {
      throw new NotPlain("a long value without its pieces");
    }
    return unchanged;
  }

  private void add(@Nullable RowChange change, @Nullable NotPlain obstacle) {
    transaction.writes.add(new Written(lsn, file, change, obstacle, false));
  }
}
