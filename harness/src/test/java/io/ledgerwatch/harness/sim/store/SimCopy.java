package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.harness.sim.engine.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** One copy: every version of every row, in its own positions, and the commits yet to apply. */
public final class SimCopy {
  private static final class Cell {
    final long position;
    final long key;
    final String replaced;
    final String written;
    final Cell previous;

    /** What reads give, which rot can change. */
    String stored;

    Cell(long position, Commit.Write write, Cell previous) {
      this.position = position;
      this.previous = previous;
      key = write.key();
      replaced = previous == null ? null : previous.stored;
      written = write.value();
      stored = written;
    }
  }

  /** The commits of one version, and when this copy may apply them. */
  private record Due(long at, long version, long slip, List<Commit> commits) {}

  /** From when until when it was down, before it came back with no history. */
  public record Reseed(long fromNanos, long untilNanos) {}

  /** What reads give while the stored rows and the history stay right. */
  public enum ReadFault {
    NO_ROWS,
    /** But for some accounts, so that it cannot pass for a copy that is behind. */
    OLD_ROWS
  }

  private final World world;
  private final String name;
  private final boolean ownPositions;
  private final NavigableMap<Long, Cell> rows = new TreeMap<>();
  private final NavigableMap<Long, List<Cell>> history = new TreeMap<>();

  /** Its own position for each version that it has applied. */
  private final NavigableMap<Long, Long> positions = new TreeMap<>(Map.of(0L, 0L));

  private final Deque<Due> pending = new ArrayDeque<>();
  private final List<Reseed> reseeds = new ArrayList<>();
  private final Set<Integer> lostTables = new HashSet<>();
  private long batchNanos;
  private long slip;
  private long collectedBelow;
  private int accountScans;
  private long downUntil;
  private long stalledUntil;
  private LongUnaryOperator earliest = now -> now;
  private int life;
  private int seeds;
  private long began;
  private long lostThrough;
  private boolean listsEveryWrite = true;
  private long misreadsUntil;
  private long misreadsAt;

  SimCopy(World world, String name, boolean ownPositions) {
    this.world = world;
    this.name = name;
    this.ownPositions = ownPositions;
  }

  /** Answers nothing for a time, and closes its snapshots. */
  public void goDown(long nanos) {
    downUntil = Math.max(downUntil, world.nowNanos() + nanos);
    life++;
  }

  /** Applies the commits of each such period in one transaction. They must come in order. */
  public void applyInBatchesOf(long nanos) {
    batchNanos = nanos;
  }

  /** Leaves out of its history each write that changes nothing, as a binlog does. */
  public void listOnlyChanges() {
    listsEveryWrite = false;
  }

  /** Empties its slots with no entry in its history, and inserts them again in one transaction. */
  public void reloadSlots() {
    long position = newest() + 1;
    positions.put(version(), position);
    for (long slot : slotsWithReceipts()) {
      Commit.Write again = new Commit.Write(slot, value(slot));
      Cell emptied = new Cell(position, new Commit.Write(slot, null), rows.get(slot));
      rows.put(slot, new Cell(position, again, emptied));
      history.computeIfAbsent(position, none -> new ArrayList<>()).add(rows.get(slot));
    }
  }

  /** Applies a commit that has no position, and no entry in its history. */
  void applyUnlisted(Commit commit) {
    long position = newest();
    commit.writes.forEach(
        write -> rows.compute(write.key(), (key, previous) -> new Cell(position, write, previous)));
  }

  /** Answers reads wrongly for a time. */
  public void misread(ReadFault fault, long nanos) {
    misreadsAt = fault == ReadFault.NO_ROWS ? -1 : newest();
    misreadsUntil = world.nowNanos() + nanos;
  }

  /** Loses all rows of some tables, and leaves out every later write to them. */
  public void loseTables(Integer... tables) {
    catchUp();
    lostTables.addAll(List.of(tables));
    rows.keySet().removeIf(key -> lostTables.contains(Keys.table(key)));
  }

  /** Applies nothing for a time. */
  public void stall(long nanos) {
    catchUp();
    stalledUntil = world.nowNanos() + nanos;
  }

  /** Goes down, and comes back with the rows of that moment and no history. */
  public void reseed(long nanos) {
    reseeds.add(new Reseed(world.nowNanos(), world.nowNanos() + nanos));
    goDown(nanos);
    world.after(
        nanos - 1,
        () -> {
          seeds++;
          collectAll();
          began = collectedBelow;
        });
  }

  /** Tells of a new history from now on, if it gives commits positions of its own. */
  void renumber() {
    seeds += ownPositions ? 1 : 0;
  }

  /** Has a row from before the run. */
  public void keepFromBefore(long key, String value) {
    rows.put(key, new Cell(0, new Commit.Write(key, value), null));
  }

  /** Drops all of its history, as a store does that keeps too little. */
  public void collectAll() {
    lostThrough = newest();
    collectBelow(lostThrough);
  }

  /** The last of the members' versions that its history has lost. */
  public long historyLostThrough() {
    return positions.entrySet().stream()
        .filter(applied -> applied.getValue() <= lostThrough)
        .mapToLong(Map.Entry::getKey)
        .max()
        .orElse(0);
  }

  String name() {
    return name;
  }

  boolean isUp() {
    return world.nowNanos() >= downUntil;
  }

  int life() {
    return life;
  }

  /** Every time that it goes down counts as a crash, and the store goes back only so. */
  CopyState state() {
    return new CopyState("life " + life, "life " + life, "seed " + seeds, collectedBelow)
        .begunAt(began);
  }

  void slip() {
    slip++;
  }

  long slipped() {
    return slip;
  }

  /** Says, of the time at which a commit comes, when it is applied at the earliest. */
  public void applyAt(LongUnaryOperator time) {
    earliest = time;
  }

  void receive(long version, List<Commit> commits, long lagNanos) {
    long now = world.nowNanos();
    pending.add(
        new Due(
            Math.max(earliest.applyAsLong(now), now + (batchNanos > 0 ? 0 : lagNanos)),
            version,
            slip,
            commits));
  }

  /** The last of the members' versions that it has applied. */
  public long version() {
    catchUp();
    return positions.lastKey();
  }

  public long newest() {
    return positionOf(version());
  }

  public long positionOf(long version) {
    return positions.floorEntry(version).getValue();
  }

  void collectBelow(long position) {
    collectedBelow = position > newest() ? collectedBelow : Math.max(collectedBelow, position);
  }

  /** Forgets every commit above one of the members' versions. */
  void goBackTo(long version) {
    pending.removeIf(due -> due.version > version);
    positions.tailMap(version, false).clear();
    long last = positionOf(version);
    history.tailMap(last, false).clear();
    rows.replaceAll((key, cell) -> cellAt(key, last));
    rows.values().removeIf(Objects::isNull);
    collectedBelow = Math.min(collectedBelow, last);
    began = Math.min(began, last);
  }

  /** Restarts with the rows of one of the members' versions. Its feed goes on where it was. */
  public void restoreTo(long version) {
    goBackTo(version);
    goDown(600 * World.MILLISECOND);
  }

  /** Drops the commits that it has yet to apply. */
  void dropPending() {
    pending.clear();
  }

  /** Changes every stored row of a table in place, and says whether any is different for it. */
  public boolean rotTable(int table, UnaryOperator<String> change) {
    catchUp();
    boolean changed = false;
    for (Cell cell : rows.values()) {
      if (Keys.table(cell.key) == table && cell.stored != null) {
        String was = cell.stored;
        cell.stored = change.apply(was);
        changed |= !was.equals(cell.stored);
      }
    }
    return changed;
  }

  /** The keys of the slots that hold a transfer, in order. */
  public List<Long> slotsWithReceipts() {
    catchUp();
    return rows.values().stream()
        .filter(cell -> Keys.table(cell.key) == Keys.RECEIPTS && !cell.stored.endsWith(" 0"))
        .map(cell -> cell.key)
        .toList();
  }

  /** Changes a stored row in place. */
  public void rot(long key, String value) {
    catchUp();
    rows.computeIfAbsent(key, none -> new Cell(0, new Commit.Write(key, null), null)).stored =
        value;
  }

  public String value(long key) {
    return value(key, newest());
  }

  String value(long key, long position) {
    Cell cell = cellAt(key, position);
    return cell == null ? null : cell.stored;
  }

  private String answer(long key, long position) {
    boolean spared = misreadsAt >= 0 && Keys.table(key) == Keys.ACCOUNTS && key % 4 == 1;
    return value(
        key,
        world.nowNanos() < misreadsUntil && !spared ? Math.min(position, misreadsAt) : position);
  }

  long writtenAt(long key, long position) {
    Cell cell = cellAt(key, position);
    return cell == null ? 0 : cell.position;
  }

  Rows read(long position, long[] keys) {
    Rows page = new Rows(position, keys.length);
    for (long key : keys) {
      page.add(key, bytes(answer(key, position)));
    }
    return page;
  }

  public int accountScans() {
    return accountScans;
  }

  long[] keys(long position, KeyRange range) {
    accountScans += range.contains(0) ? 1 : 0;
    return rows.subMap(range.from(), range.to()).keySet().stream()
        .filter(key -> answer(key, position) != null)
        .mapToLong(key -> key)
        .toArray();
  }

  public Changes changes(KeyRange range, long after, long through) {
    Changes page = new Changes(16);
    for (List<Cell> cells :
        history.subMap(Math.min(after, through), false, through, true).values()) {
      for (Cell cell : cells) {
        if (range.contains(cell.key)
            && (listsEveryWrite || !Objects.equals(cell.replaced, cell.written))) {
          page.add(cell.position, cell.key, bytes(cell.replaced), bytes(cell.written));
        }
      }
    }
    return page;
  }

  void requireHeld(long oldest, long latest) {
    if (!isUp()) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, name + " is down");
    } else if (latest > newest()) {
      throw new StoreException(StoreException.Kind.NOT_YET, "no position " + latest + " yet");
    } else if (oldest < collectedBelow) {
      world.mark("asked for what was collected");
      throw new StoreException(StoreException.Kind.COLLECTED, "position " + oldest + " is gone");
    }
  }

  static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(StandardCharsets.US_ASCII);
  }

  private void catchUp() {
    long now = world.nowNanos();
    while (now >= stalledUntil && !pending.isEmpty() && isDue(pending.element(), now)) {
      Due due = pending.remove();
      long position =
          batchNanos > 0
              ? 1 + due.at / batchNanos
              : ownPositions
                  ? positions.lastEntry().getValue() + world.random().nextInt(1, 9)
                  : due.version + due.slip;
      positions.put(due.version, position);
      List<Cell> cells = history.computeIfAbsent(position, none -> new ArrayList<>());
      for (Commit commit : due.commits) {
        for (Commit.Write write : commit.onCopy.getOrDefault(name, commit.writes)) {
          if (!lostTables.contains(Keys.table(write.key()))) {
            cells.add(
                rows.compute(write.key(), (key, previous) -> new Cell(position, write, previous)));
          }
        }
      }
    }
  }

  private boolean isDue(Due due, long now) {
    return batchNanos > 0 ? due.at / batchNanos < now / batchNanos : due.at <= now;
  }

  private Cell cellAt(long key, long position) {
    Cell cell = rows.get(key);
    while (cell != null && cell.position > position) {
      cell = cell.previous;
    }
    return cell;
  }

  public List<Reseed> reseeds() {
    return reseeds;
  }
}
