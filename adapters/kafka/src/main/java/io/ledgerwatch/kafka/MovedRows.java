package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Notices that a topic has gained partitions: a row comes in another one than it just did. */
final class MovedRows {
  /** A prime, as the keys of receipts differ in their high bits. */
  private static final int SLOTS = 65_521;

  private final long[] keys = new long[SLOTS];
  private final @Nullable Lane[] lanes = new Lane[SLOTS];
  private final long[] stamps = new long[SLOTS];
  private final Set<SqlTable> tables = EnumSet.noneOf(SqlTable.class);

  void saw(long key, Lane lane, long sentMillis) {
    int slot = (int) (key % SLOTS);
    if (hasLeft(key, lane)) {
      tables.add(lane.table());
      if (sentMillis < stamps[slot]) {
        return;
      }
    }
    stamps[slot] = sentMillis;
    keys[slot] = key;
    lanes[slot] = lane;
  }

  /** Whether a row's newest record is known to be in another partition. */
  boolean hasLeft(long key, Lane lane) {
    int slot = (int) (key % SLOTS);
    return lanes[slot] != null && keys[slot] == key && !lane.equals(lanes[slot]);
  }

  boolean in(SqlTable table) {
    return tables.contains(table);
  }
}
