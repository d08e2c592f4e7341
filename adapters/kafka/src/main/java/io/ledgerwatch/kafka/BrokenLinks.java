package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.SqlTable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Proves a loss beside a partition that stays quiet. A row's records share a partition, so one that
 * replaces a value which never came shows that a record before it is lost, and not late.
 */
final class BrokenLinks {
  /** Only a table with few rows in use has quiet partitions, so only its first rows are kept. */
  private static final int ROWS_OF_A_TABLE = 256;

  private final Map<Long, String> values = new HashMap<>();
  private final int[] rows = new int[SqlTable.values().length];
  private final UnaryOperator<RowEvent> decoder;

  BrokenLinks(Map<Long, String> known, UnaryOperator<RowEvent> decoder) {
    this.decoder = decoder;
    known.forEach(this::given);
  }

  void given(long key, String value) {
    if (values.replace(key, value) == null && rows[Keys.table(key)] < ROWS_OF_A_TABLE) {
      rows[Keys.table(key)]++;
      values.put(key, value);
    }
  }

  Map<Long, String> known() {
    return Map.copyOf(values);
  }

  /**
   * Whether the rows that the first of these commits lacks are lost: by some later commit, as many
   * links are broken as rows are missing.
   */
  boolean explain(Iterable<OpenCommit> commits, SqlTable table) {
    Map<Long, String> last = new HashMap<>(values);
    int unexplained = 0;
    for (OpenCommit commit : commits) {
      unexplained += commit.count(table);
      for (Lane.Waiting row : commit.rows()) {
        if (row.lane().table() == table) {
          RowEvent event = decoder.apply(row.event());
          String earlier = last.put(event.key(), String.valueOf(event.after()));
          boolean broken =
              earlier == null
                  ? event.key() == Lane.HEARTBEAT
                      && event.replacesAValue()
                      && rows[Keys.MARKERS] < ROWS_OF_A_TABLE
                  : event.before() != null && !earlier.equals(event.before());
          unexplained -= (commit.hasEnd() ? 1 : 0) + (broken ? 1 : 0);
        }
      }
      if (unexplained <= 0) {
        return true;
      }
    }
    return false;
  }
}
