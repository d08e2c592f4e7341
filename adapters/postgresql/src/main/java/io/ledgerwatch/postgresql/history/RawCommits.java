package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.postgresql.history.RawTransaction.Act;
import io.ledgerwatch.postgresql.history.RawTransaction.Creates;
import io.ledgerwatch.postgresql.history.RawTransaction.Fills;
import io.ledgerwatch.postgresql.history.RawTransaction.Is;
import io.ledgerwatch.postgresql.history.RawTransaction.Locks;
import io.ledgerwatch.postgresql.history.RawTransaction.Removes;
import io.ledgerwatch.postgresql.history.RawTransaction.Truncates;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers WAL records into transactions, and gives the row changes that {@code pgoutput} would. A
 * write that it cannot read, and that commits, is {@link NotPlain}: it is never guessed at or left
 * out. The layouts are those of {@code xact.h}, {@code standby.h} and {@code storage_xlog.h}.
 */
final class RawCommits {
  // Resource managers, and their kinds of record.
  private static final int XLOG = 0;
  static final int XACT = 1;
  private static final int STORAGE = 2;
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
  private static final int PAGES = 0xB0;
  private static final int CREATE = 0x10;
  private static final int TRUNCATE = 0x30;
  private static final int MULTI_INSERT = 0x50;
  private static final int LOCK = 0x00;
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

  private final RawTables tables;
  private final Horizon horizon;
  private final long after;
  private final int statisticBytes;
  private final RecordParts parts = new RecordParts();
  private final Map<Integer, RawTransaction> open = new HashMap<>();

  /** Gives the commits above {@code after}. */
  RawCommits(RawTables tables, long after, int release, Horizon horizon) {
    this.horizon = horizon;
    statisticBytes = release < 18 ? 12 : 16;
    this.tables = tables;
    this.after = after;
  }

  void read(long lsn, ByteBuffer record, Changes into) throws NotPlain {
    int manager = record.get(WalRecords.MANAGER_AT);
    int kind = record.get(WalRecords.INFO_AT) & KIND;
    int xid = record.getInt(WalRecords.XID_AT);
    tables.reach(lsn);
    if (manager == HEAP && kind == TRUNCATE) {
      truncate(main(record), xid);
    } else if (manager == HEAP || (manager == HEAP2 && kind == MULTI_INSERT)) {
      write(lsn, main(record), manager == HEAP2, kind, xid);
    } else if (manager == XACT && kind == PREPARE) {
      horizon.prepared(xid);
    } else if (manager == XACT && kind <= ABORT_PREPARED) {
      end(lsn, main(record), kind, xid, into);
    } else if (manager == STANDBY && kind == RUNNING) {
      parts.find(record);
      tables.running(lsn, record.getInt(parts.mainAt + OLDEST_RUNNING_AT));
      horizon.running(record.getInt(parts.mainAt + NEXT_XID_AT));
    } else if (manager == STANDBY && kind == LOCK) {
      lock(main(record));
    } else if (manager == STORAGE && kind == CREATE && xid != 0) {
      of(xid).acts.add(new Creates(locator(main(record))));
    } else if (manager == XLOG) {
      int what = record.get(WalRecords.INFO_AT) & 0xF0;
      if (what == SHUTDOWN || what == END_OF_RECOVERY) {
        horizon.restarted();
      } else if (what == PAGES && open.containsKey(xid)) {
        fill(record, of(xid).acts);
      }
    }
  }

  private void fill(ByteBuffer record, List<Act> acts) throws NotPlain {
    parts.find(record);
    TableFile.Locator file = new TableFile.Locator(parts.tablespace, parts.database, parts.file);
    if (!acts.contains(new Fills(file)) && acts.contains(new Creates(file))) {
      acts.add(new Fills(file));
    }
  }

  private void write(long lsn, ByteBuffer record, boolean many, int kind, int xid) throws NotPlain {
    for (TableFile file : tables.files()) {
      if (file.hasRowsOf(parts) && tables.wants(file, of(xid))) {
        HeapRecord heap = new HeapRecord(lsn, record, parts, file, of(xid));
        if (many) {
          heap.readMany();
        } else {
          heap.read(kind);
        }
      } else if (kind == HeapRecord.INSERT && file.hasPiecesOf(parts)) {
        new HeapRecord(lsn, record, parts, file, of(xid)).readPiece();
        return;
      }
    }
  }

  private void truncate(ByteBuffer record, int xid) {
    boolean ours = record.getInt() == tables.database();
    int count = record.getInt();
    skip(record, Integer.BYTES); // Flags.
    for (int i = 0; ours && i < count; i++) {
      of(xid).acts.add(new Truncates(record.getInt()));
    }
  }

  private void lock(ByteBuffer record) {
    for (int left = record.getInt(); left > 0; left--) {
      int xid = record.getInt();
      boolean ours = record.getInt() == tables.database();
      int oid = record.getInt();
      if (ours) {
        of(xid).acts.add(new Locks(oid));
      }
    }
  }

  private void end(long lsn, ByteBuffer record, int kind, int ownXid, Changes into)
      throws NotPlain {
    skip(record, Long.BYTES); // The time.
    int has = (record.get(WalRecords.INFO_AT) & HAS_INFO) == 0 ? 0 : record.getInt();
    int database = tables.database();
    if ((has & HAS_DATABASE) != 0) {
      database = record.getInt();
      skip(record, Integer.BYTES); // Its tablespace.
    }
    List<RawTransaction> children = new ArrayList<>();
    for (int left = count(record, has, HAS_CHILDREN); left > 0; left--) {
      children.add(close(record.getInt()));
    }
    List<Removes> files = new ArrayList<>();
    for (int left = count(record, has, HAS_FILES); left > 0; left--) {
      files.add(new Removes(locator(record)));
    }
    skip(record, statisticBytes * count(record, has, HAS_STATISTICS));
    skip(record, INVALIDATION_BYTES * count(record, has, HAS_INVALIDATIONS));
    boolean twoPhase = kind >= COMMIT_PREPARED;
    int xid = twoPhase ? record.getInt() : ownXid;
    RawTransaction transaction = close(xid);
    boolean whole = horizon.ends(xid, twoPhase);
    if ((kind != COMMIT && kind != COMMIT_PREPARED) || database != tables.database()) {
      return;
    }
    if (lsn > after && !whole) {
      throw new NotPlain.LateStart("a transaction that began earlier");
    }
    transaction.beganEarlier = !whole;
    transaction.adopt(children);
    transaction.acts.addAll(files);
    RowChange.commit(lsn, tables.commit(lsn, transaction), into);
  }

  private RawTransaction of(int xid) {
    return open.computeIfAbsent(xid, any -> new RawTransaction());
  }

  private RawTransaction close(int xid) {
    RawTransaction transaction = of(xid);
    open.remove(xid);
    transaction.acts.add(new Is(xid));
    return transaction;
  }

  /** Finds the parts of a record, and moves to its main data. */
  private ByteBuffer main(ByteBuffer record) throws NotPlain {
    parts.find(record);
    return record.position(parts.mainAt);
  }

  private static TableFile.Locator locator(ByteBuffer record) {
    return new TableFile.Locator(record.getInt(), record.getInt(), record.getInt());
  }

  private static int count(ByteBuffer record, int has, int part) {
    return (has & part) == 0 ? 0 : record.getInt();
  }

  private static void skip(ByteBuffer record, int bytes) {
    record.position(record.position() + bytes);
  }
}
