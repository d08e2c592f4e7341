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
  private final Set<SqlTable> tables = EnumSet.noneOf(SqlTable.class);

  void saw(long key, Lane lane) {
    int slot = (int) (key % SLOTS);
    if (lanes[slot] != null && keys[slot] == key && !lane.equals(lanes[slot])) {
      tables.add(lane.table());
    }
    keys[slot] = key;
    lanes[slot] = lane;
  }

  boolean in(SqlTable table) {
    return tables.contains(table);
  }
}
