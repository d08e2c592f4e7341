package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.sql.SqlTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One write to a row. A value is null where there is no row. */
@SuppressWarnings("ArrayRecordComponent") // Changes are never compared.
record RowChange(long key, byte @Nullable [] before, byte @Nullable [] after) {
  /** The key of an id as the server prints it. What is no whole number gets a stray key. */
  static long key(SqlTable table, String id) {
    try {
      return table.key(Long.parseLong(id.indexOf('.') < 0 ? id : SqlTable.plain(id)));
    } catch (NumberFormatException e) {
      return id.equals("NULL")
          ? table.keyWithoutId()
          : table.key(-1 - Integer.toUnsignedLong(SqlTable.plain(id).hashCode()));
    }
  }

  /** The value of a column as the server prints it. */
  static byte[] value(SqlTable table, byte[] text) {
    return table.isAsRead(text, 0, text.length) ? text : table.read(new String(text, UTF_8));
  }

  /**
   * Adds what one commit did. Nobody saw an account between two of its writes, so each write that
   * goes on from the one before is joined with it.
   */
  static void commit(long version, List<RowChange> writes, Changes into) {
    @Nullable RowChange[] net = writes.toArray(new RowChange[0]);
    Map<Long, Integer> places = new HashMap<>();
    for (int i = 0; i < net.length; i++) {
      RowChange write = writes.get(i);
      Integer at = SqlTable.of(write.key) == SqlTable.ACCOUNT ? places.put(write.key, i) : null;
      RowChange earlier = at == null ? null : net[at];
      if (at != null && earlier != null && Arrays.equals(earlier.after, write.before)) {
        net[at] = null;
        net[i] =
            earlier.before == null && write.after == null
                ? null
                : new RowChange(write.key, earlier.before, write.after);
      }
    }
    for (RowChange change : net) {
      if (change != null) {
        into.add(version, change.key, change.before, change.after);
      }
    }
  }
}
