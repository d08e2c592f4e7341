package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.harness.sim.engine.World;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads a copy's present, perhaps some way behind, and for one second wrongly. */
public final class Misreader {
  private static final long SECOND = 1000 * World.MILLISECOND;

  public enum Strike {
    /** Slots stay as they were half a second before. */
    OUTDATED_SLOTS,
    OUTDATED_ACCOUNTS,
    /** One slot lacks one receipt. */
    HIDDEN_COMMIT,
    /** Half of the accounts lack the writes of the last 200 ms. */
    PREMATURE
  }

  private final World world;
  private final SimCopy copy;
  private final Strike strike;
  private final long lagNanos;
  private final NavigableMap<Long, Long> positions = new TreeMap<>();
  private long struckAt = Long.MAX_VALUE;

  public Misreader(World world, SimCopy copy, Strike strike, long lagNanos) {
    this.world = world;
    this.copy = copy;
    this.strike = strike;
    this.lagNanos = lagNanos;
    positions.put(Long.MIN_VALUE, 0L);
    follow();
  }

  public void strike() {
    struckAt = world.nowNanos();
  }

  public boolean hasStruck() {
    return struckAt != Long.MAX_VALUE;
  }

  public Rows read(long[] keys) {
    return read(positionAt(world.nowNanos()), keys);
  }

  /** Only a position near the present is misread. */
  public Rows read(long position, long[] keys) {
    long now = world.nowNanos();
    boolean wrong =
        hasStruck() && now - struckAt < SECOND && position >= positionAt(now - SECOND / 10);
    Rows rows = new Rows(position, keys.length);
    for (long key : keys) {
      rows.add(key, SimCopy.bytes(copy.value(key, wrong ? misplace(key, position) : position)));
    }
    return rows;
  }

  private void follow() {
    positions.put(world.nowNanos(), copy.newest());
    world.after(10 * World.MILLISECOND, this::follow);
  }

  private long positionAt(long nanos) {
    return positions.floorEntry(nanos - lagNanos).getValue();
  }

  private long misplace(long key, long right) {
    long old = positionAt(struckAt - SECOND / 2);
    boolean account = Keys.table(key) == Keys.ACCOUNTS;
    return switch (strike) {
      case OUTDATED_SLOTS -> Keys.table(key) == Keys.RECEIPTS ? old : right;
      case OUTDATED_ACCOUNTS -> account ? old : right;
      case PREMATURE -> account && key % 2 == 0 ? positionAt(world.nowNanos() - SECOND / 5) : right;
      case HIDDEN_COMMIT -> isFirstReceipt(key, right) ? positionAt(struckAt) : right;
    };
  }

  private boolean isFirstReceipt(long key, long position) {
    Changes since = copy.changes(KeyRange.table(Keys.RECEIPTS), positionAt(struckAt), position);
    return since.size() > 0
        && since.keys().get(0) == key
        && since.versions().get(0) == copy.writtenAt(key, position);
  }
}
