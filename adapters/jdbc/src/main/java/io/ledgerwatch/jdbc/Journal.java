package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.KeyRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The table that lists the commits which have no position yet. A commit is listed in its own
 * transaction, under an id that is drawn while it holds the lock of every row that it wrote. So if
 * one transaction overwrote another, or began after the other was acknowledged, it has the higher
 * id, and whoever sees it also sees the other. The ids may have gaps of any size.
 *
 * <p>A commit can slip in between a heartbeat's reading and its commit. Its position is then after
 * that heartbeat, though the store's log has it before. A member has the journal, which tells that,
 * but a follower does not. So if there are followers, each commit takes a shared lock, the
 * <i>gate</i>, and a heartbeat takes it alone before it reads. Transfers then wait for each
 * heartbeat's commit, which is why there is no gate otherwise. See journal/history-from-rows.md.
 */
public interface Journal {
  /** Lists the open transaction's writes, unless the database does. It is its last statement. */
  void append(Connection connection, List<RowImages> writes) throws SQLException;

  /**
   * Deletes the commits that the open transaction can see, apart from its own, and gives each as a
   * line of {@link RowImages#encode}, in the order of their ids.
   */
  List<String> take(Connection connection) throws SQLException;

  /** What the visible commits have done to a range of rows, in the order of their ids. */
  List<RowImages> changes(Connection connection, KeyRange range) throws SQLException;

  /**
   * The same for some rows, but it stops at {@code most} changes. Every worker node asks this of
   * each reader many times a second, so it must not fetch the whole journal into memory.
   */
  List<RowImages> changes(Connection connection, long[] keys, int most) throws SQLException;
}
