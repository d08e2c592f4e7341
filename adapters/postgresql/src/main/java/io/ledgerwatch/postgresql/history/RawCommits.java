package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Turns WAL records into the row changes that {@code pgoutput} would give. It knows only inserts,
 * updates and deletes of short rows with no NULL, in transactions with no savepoint. Anything else
 * that touches the run's tables and commits is {@link NotPlain}: it is never guessed at or left
 * out. The layouts are those of {@code heapam_xlog.h}, {@code htup_details.h} and {@code xact.h}.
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
  private static final int CATALOG_ROW = 0x70;
  private static final int CATALOG_FILE_AT = 24;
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
  private static final int OF_A_RELATION = -2;

  // Where a change has its flags, which of them say that it has whole rows, and its size.
  private static final int INSERT_FLAGS_AT = 2;
  private static final int INSERT_HAS_ROW = 0x08;
  private static final int FLAGS_AT = 7;
  private static final int DELETE_HAS_ROW = 0x02;
  private static final int DELETE_BYTES = 8;
  private static final int UPDATE_HAS_ROWS = 0x14;
  private static final int UPDATE_ROW_FLAGS = 0x7C;
  private static final int UPDATE_BYTES = 14;

  // A row: the count of its columns 2, flags 2, the size of its full header 1, padding 1, columns.
  private static final int COLUMN_COUNT = 0x7FF;
  private static final int HAS_NULL_OR_EXTERNAL = 0x05;
  private static final int PLAIN_HEADER = 24;
  private static final int ID_AT = 6;
  private static final int VALUE_AT = ID_AT + Long.BYTES;

  private final RawTables tables;
  private final Horizon horizon;
  private final long after;
  private final int statisticBytes;
  private final RecordParts parts = new RecordParts();

  /** The changes so far of each open transaction, with no version yet. */
  private final Map<Integer, Changes> open = new HashMap<>();

  /** Open transactions that have done something else to the tables. */
  private final Set<Integer> odd = new HashSet<>();

  /** Open transactions that have changed the catalog, and not only as a vacuum or ANALYZE does. */
  private final Set<Integer> defining = new HashSet<>();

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
    } else if (manager == HEAP2 && kind == CATALOG_ROW) {
      parts.find(record);
      if (!tables.statistics().contains(record.getInt(parts.mainAt + CATALOG_FILE_AT))) {
        defining.add(record.getInt(parts.mainAt)); // The top transaction.
      }
    } else if (manager == XACT && kind <= ABORT_PREPARED) {
      end(lsn, record, kind, xid, into);
    } else if (manager == HEAP || (manager == HEAP2 && kind == MULTI_INSERT)) {
      parts.find(record);
      SqlTable table = tables.of(parts);
      if (table != null && (manager == HEAP2 || !change(record, kind, xid, table))) {
        odd.add(xid);
      }
    }
  }

  private void end(long lsn, ByteBuffer record, int kind, int xid, Changes into) throws NotPlain {
    boolean twoPhase = kind >= COMMIT_PREPARED;
    boolean plain = true;
    boolean alters = false;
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
      alters = (twoPhase || defining.contains(xid)) && altersTables(record, has);
      xid = twoPhase ? record.getInt() : xid;
    }
    Changes changes = open.remove(xid);
    plain &= !odd.remove(xid);
    alters &= defining.remove(xid);
    boolean whole = horizon.ends(xid, twoPhase);
    if (kind != COMMIT && kind != COMMIT_PREPARED) {
      return;
    }
    if (alters && (lsn > after || !tables.show(xid))) {
      throw new NotPlain("a change to the run's tables themselves");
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
  private boolean altersTables(ByteBuffer record, int has) {
    skip(record, (has & HAS_FILES) == 0 ? 0 : 3 * Integer.BYTES * record.getInt());
    skip(record, (has & HAS_STATISTICS) == 0 ? 0 : statisticBytes * record.getInt());
    boolean alters = false;
    for (int left = (has & HAS_INVALIDATIONS) == 0 ? 0 : record.getInt(); left > 0; left--) {
      int at = record.position();
      alters |=
          record.get(at) == OF_A_RELATION
              && tables.include(record.getInt(at + 4), record.getInt(at + 8));
      skip(record, INVALIDATION_BYTES);
    }
    return alters;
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
    Changes changes = open.computeIfAbsent(xid, any -> new Changes(4));
    int now = kind == DELETE ? 0 : parts.blockAt;
    if (old < 0
        || !value(record, old, record.limit(), table, changes.before())
        || !value(record, now, parts.blockEnd, table, changes.after())) {
      return false;
    }
    long id = record.getLong((old == 0 ? now : old) + ID_AT);
    changes.keys().add(table.key(id));
    return now == 0 || record.getLong(now + ID_AT) == id;
  }

  /** Adds the value of the row between two places, or of no row if the first is 0. */
  private static boolean value(ByteBuffer record, int row, int end, SqlTable table, Values into) {
    if (row == 0) {
      into.addAbsent();
      return true;
    }
    int at = row + VALUE_AT;
    if (at >= end
        || (record.getChar(row) & COLUMN_COUNT) != 2
        || (record.getChar(row + 2) & HAS_NULL_OR_EXTERNAL) != 0
        || record.get(row + 4) != PLAIN_HEADER) {
      return false;
    }
    if (table == SqlTable.ACCOUNT) {
      into.add(Long.toString(record.getLong(at)).getBytes(US_ASCII));
      return true;
    }
    // Short text has one byte before it: its whole length, doubled, plus one.
    boolean plain = Byte.toUnsignedInt(record.get(at)) == 2 * (end - at) + 1;
    for (int i = at + 1; plain && i < end; i++) {
      plain = record.get(i) > 0; // Only ASCII is the same in every encoding.
    }
    into.add(record.array(), at + 1, end - at - 1);
    return plain;
  }

  private static void skip(ByteBuffer record, int bytes) {
    record.position(record.position() + bytes);
  }
}
