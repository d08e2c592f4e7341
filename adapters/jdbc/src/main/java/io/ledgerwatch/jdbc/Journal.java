package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
   * line of {@link RowImages#encode}, in the order of their ids. It fails with {@link #tooLong} if
   * they are more than one transaction should move.
   */
  List<String> take(Connection connection) throws SQLException;

  /** The same for as many of the first commits as one transaction should move. It has no gate. */
  List<String> takeOldest(Connection connection) throws SQLException;

  /**
   * What the visible commits have done to a range of rows, in the order of their ids.
   *
   * @param except the {@link #numbers} of commits to leave out
   */
  List<RowImages> changes(Connection connection, KeyRange range, Set<Long> except)
      throws SQLException;

  /**
   * The same for some rows, but it stops at {@code most} changes. Every worker node asks this of
   * each reader many times a second, so it must not fetch the whole journal into memory.
   */
  List<RowImages> changes(Connection connection, long[] keys, int most, Set<Long> except)
      throws SQLException;

  /** A number for each visible commit, which is the same on every server. */
  Set<Long> numbers(Connection connection) throws SQLException;

  /** Those of some commits that are visible, each with the line that a cut would have for it. */
  Map<Long, String> lines(Connection connection, Set<Long> numbers) throws SQLException;

  /**
   * Returns only once the writer shows a commit that a reader has shown, or never will. It may take
   * locks, and fails if that commit may still be on its way.
   */
  void requireEnded(Connection writer, long number, String line) throws SQLException;

  /** Text that tells one run's tables from those of any other run. */
  String run(Connection connection) throws SQLException;

  static StoreException tooLong() {
    return new StoreException(
        StoreException.Kind.NOT_YET, "the journal has more commits than one heartbeat can move");
  }
}
