package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Turns WAL records into the row changes that {@code pgoutput} would give. It knows only inserts,
 * updates and deletes of short rows with no NULL, in transactions with no savepoint. Anything else
 * that touches the rows or the files of the run's tables and commits is {@link NotPlain}: it is
 * never guessed at or left out. The layouts are those of {@code heapam_xlog.h}, {@code
 * htup_details.h} and {@code xact.h}.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
final class RawCommits {
  // Resource managers, and their kinds of record.
  private static final int XLOG = 0;
  private static final int XACT = 1;
  private static final int STANDBY = 8;
  private static final int HEAP2 = 9;
  private static final int HEAP = 10;
  private static final int KIND = 0x70;
  private static final int COMMIT = 0x00;
  private static final int PREPARE = 0x10;
  private static final int COMMIT_PREPARED = 0x30;
  private static final int ABORT_PREPARED = 0x40;
  private static final int SHUTDOWN = 0x00;
  private static final int END_OF_RECOVERY = 0x90;
  private static final int INSERT = 0x00;
  private static final int DELETE = 0x10;
  private static final int UPDATE = 0x20;
  private static final int HOT_UPDATE = 0x40;
  private static final int MULTI_INSERT = 0x50;
  private static final int RUNNING = 0x10;
  private static final int NEXT_XID_AT = 12;
  private static final int OLDEST_RUNNING_AT = 16;

  // What follows the time in the record that ends a transaction.
  private static final int HAS_INFO = 0x80;
  private static final int HAS_DATABASE = 1;
  private static final int HAS_CHILDREN = 1 << 1;
  private static final int HAS_FILES = 1 << 2;
  private static final int HAS_INVALIDATIONS = 1 << 3;
  private static final int HAS_STATISTICS = 1 << 8;
  private static final int INVALIDATION_BYTES = 16;

  // Where a change has its flags, which of them say that it has whole rows, and its size.
  private static final int INSERT_FLAGS_AT = 2;
  private static final int INSERT_HAS_ROW = 0x08;
  private static final int FLAGS_AT = 7;
  private static final int DELETE_HAS_ROW = 0x02;
  private static final int DELETE_BYTES = 8;
  private static final int UPDATE_HAS_ROWS = 0x14;
  private static final int UPDATE_ROW_FLAGS = 0x7C;
  private static final int UPDATE_BYTES = 14;

  // A row: the count of its columns 2, flags 2, the size of its full header 1, a bit for each
  // column that is not NULL if any is, padding, columns.
  private static final int COLUMN_COUNT = 0x7FF;
  private static final int HAS_NULL = 0x01;
  private static final int HEADER_SIZE_AT = 4;
  private static final int NOT_NULL_AT = 5;
  private static final int HEADER_NOT_LOGGED = 18;

  private final RawTables tables;
  private final Horizon horizon;
  private final long after;
  private final int statisticBytes;
  private final RecordParts parts = new RecordParts();

  /** The changes so far of each open transaction, with no version yet. */
  private final Map<Integer, Changes> open = new HashMap<>();

  /** Open transactions that have done something else to the tables. */
  private final Set<Integer> odd = new HashSet<>();

  /** Whether the WAL has shown that the tables were as they are now before the first commit. */
  private boolean tablesKnown;

  private boolean sawRunning;

  /** Gives the commits above {@code after}. */
  RawCommits(RawTables tables, long after, int release, Horizon horizon) {
    this.horizon = horizon;
    tablesKnown = tables.areUnaltered();
    statisticBytes = release < 18 ? 12 : 16;
    this.tables = tables;
    this.after = after;
  }

  void read(long lsn, ByteBuffer record, Changes into) throws NotPlain {
    int manager = record.get(WalRecords.MANAGER_AT);
    int kind = record.get(WalRecords.INFO_AT) & KIND;
    int xid = record.getInt(WalRecords.XID_AT);
    if (lsn > after && !tablesKnown) {
      String what = "tables that were made or altered since";
      throw sawRunning ? new NotPlain(what) : new NotPlain.LateStart(what);
    }
    if (manager == STANDBY && kind == RUNNING) {
      parts.find(record);
      tablesKnown |= tables.areOlderThan(record.getInt(parts.mainAt + OLDEST_RUNNING_AT));
      sawRunning = true;
      horizon.running(record.getInt(parts.mainAt + NEXT_XID_AT));
    } else if (manager == XLOG) {
      int what = record.get(WalRecords.INFO_AT) & 0xF0;
      if (what == SHUTDOWN || what == END_OF_RECOVERY) {
        horizon.restarted();
      }
    } else if (manager == XACT && kind == PREPARE) {
      horizon.prepared(xid);
    } else if (manager == XACT && kind <= ABORT_PREPARED) {
      end(lsn, record, kind, xid, into);
    } else if (manager == HEAP || (manager == HEAP2 && kind == MULTI_INSERT)) {
      parts.find(record);
      SqlTable table = tables.of(parts.tablespace, parts.database, parts.file);
      if (table != null && (manager == HEAP2 || !change(record, kind, xid, table))) {
        odd.add(xid);
      }
    }
  }

  private void end(long lsn, ByteBuffer record, int kind, int xid, Changes into) throws NotPlain {
    boolean twoPhase = kind >= COMMIT_PREPARED;
    boolean plain = true;
    boolean rewrites = false;
    int database = tables.database();
    if ((record.get(WalRecords.INFO_AT) & HAS_INFO) != 0) {
      parts.find(record);
      record.position(parts.mainAt + Long.BYTES);
      int has = record.getInt();
      if ((has & HAS_DATABASE) != 0) {
        database = record.getInt();
        skip(record, Integer.BYTES); // Its tablespace.
      }
      for (int left = (has & HAS_CHILDREN) == 0 ? 0 : record.getInt(); left > 0; left--) {
        int child = record.getInt();
        boolean wrote = open.remove(child) != null;
        plain &= !odd.remove(child) && !wrote;
      }
      rewrites = dropsAFile(record, has);
      xid = twoPhase ? record.getInt() : xid;
    }
    Changes changes = open.remove(xid);
    plain &= !odd.remove(xid);
    boolean whole = horizon.ends(xid, twoPhase);
    if (kind != COMMIT && kind != COMMIT_PREPARED) {
      return;
    }
    if (rewrites) {
      throw new NotPlain("a commit that rewrites, truncates or drops one of the run's tables");
    }
    if (lsn <= after) {
      return;
    }
    if (!whole && database == tables.database()) {
      throw new NotPlain.LateStart("a transaction that began earlier");
    }
    if (!plain) {
      throw new NotPlain("a commit with a savepoint, a bulk insert, a NULL or a long value");
    }
    for (int i = 0; changes != null && i < changes.size(); i++) {
      into.versions().add(lsn);
      into.keys().add(changes.keys().get(i));
      into.before().add(changes.before(), i);
      into.after().add(changes.after(), i);
    }
  }

  /** Reads on to where a prepared transaction has its id. */
  private boolean dropsAFile(ByteBuffer record, int has) {
    boolean ofATable = false;
    for (int left = (has & HAS_FILES) == 0 ? 0 : record.getInt(); left > 0; left--) {
      ofATable |= tables.of(record.getInt(), record.getInt(), record.getInt()) != null;
    }
    skip(record, (has & HAS_STATISTICS) == 0 ? 0 : statisticBytes * record.getInt());
    skip(record, (has & HAS_INVALIDATIONS) == 0 ? 0 : INVALIDATION_BYTES * record.getInt());
    return ofATable;
  }

  /** False if it is a change that is not plain. Locks, and the like, change no row. */
  private boolean change(ByteBuffer record, int kind, int xid, SqlTable table) {
    int main = parts.mainAt;
    int old;
    switch (kind) {
      case INSERT -> old = (record.get(main + INSERT_FLAGS_AT) & INSERT_HAS_ROW) != 0 ? 0 : -1;
      case DELETE ->
          old = (record.get(main + FLAGS_AT) & DELETE_HAS_ROW) != 0 ? main + DELETE_BYTES : -1;
      case UPDATE, HOT_UPDATE ->
          old =
              (record.get(main + FLAGS_AT) & UPDATE_ROW_FLAGS) == UPDATE_HAS_ROWS
                  ? main + UPDATE_BYTES
                  : -1;
      default -> {
        return true;
      }
    }
    int now = kind == DELETE ? 0 : parts.blockAt;
    if (old < 0) {
      return false;
    }
    int oldEnd = valueEnd(record, old, record.limit(), table);
    int nowEnd = valueEnd(record, now, parts.blockEnd, table);
    if (oldEnd < 0 || nowEnd < 0) {
      return false;
    }
    byte[] bytes = record.array();
    if (old != 0
        && now != 0
        && columns(record, now) > 2
        && Arrays.equals(bytes, idAt(record, old), oldEnd, bytes, idAt(record, now), nowEnd)) {
      return true; // It is taken for an update of the user's own columns.
    }
    Changes changes = open.computeIfAbsent(xid, any -> new Changes(4));
    long id = record.getLong(idAt(record, old == 0 ? now : old));
    changes.keys().add(table.key(id));
    value(record, old, oldEnd, table, changes.before());
    value(record, now, nowEnd, table, changes.after());
    return now == 0 || record.getLong(idAt(record, now)) == id;
  }

  /** Where the value of the row between two places ends: -1 if it is not plain, 0 for no row. */
  private int valueEnd(ByteBuffer record, int row, int end, SqlTable table) {
    if (row == 0) {
      return 0;
    }
    int at = idAt(record, row) + Long.BYTES;
    int columns = columns(record, row);
    if (at >= end
        || (tables.furtherColumns() ? columns < 2 : columns != 2)
        || ((record.getChar(row + 2) & HAS_NULL) != 0
            && (record.get(row + NOT_NULL_AT) & 0b11) != 0b11)) {
      return -1;
    }
    if (table == SqlTable.ACCOUNT) {
      return at + Long.BYTES <= end ? at + Long.BYTES : -1;
    }
    // Short text has one byte before it: its whole length, doubled, plus one.
    int header = Byte.toUnsignedInt(record.get(at));
    int textEnd = at + header / 2;
    boolean plain = header % 2 == 1 && textEnd > at && textEnd <= end;
    for (int i = at + 1; plain && i < textEnd; i++) {
      plain = record.get(i) > 0; // Only ASCII is the same in every encoding.
    }
    return plain ? textEnd : -1;
  }

  /** Adds the value of a row, or of no row if its place is 0. */
  private static void value(ByteBuffer record, int row, int end, SqlTable table, Values into) {
    if (row == 0) {
      into.addAbsent();
      return;
    }
    int at = idAt(record, row) + Long.BYTES;
    if (table == SqlTable.ACCOUNT) {
      into.add(Long.toString(record.getLong(at)).getBytes(US_ASCII));
    } else {
      into.add(record.array(), at + 1, end - at - 1);
    }
  }

  private static int columns(ByteBuffer record, int row) {
    return record.getChar(row) & COLUMN_COUNT;
  }

  private static int idAt(ByteBuffer record, int row) {
    return row + Byte.toUnsignedInt(record.get(row + HEADER_SIZE_AT)) - HEADER_NOT_LOGGED;
  }

  private static void skip(ByteBuffer record, int bytes) {
    record.position(record.position() + bytes);
  }
}
