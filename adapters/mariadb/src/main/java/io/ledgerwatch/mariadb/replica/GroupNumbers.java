package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * How a replication group numbers its commits. They are numbered in the order that all members
 * agree on, but a member logs its own as they finish, so one can be ahead of lower numbers. A
 * number that is further off than {@code reach} begins another block, as a new primary's does.
 *
 * @param origin that of the group's commits; empty outside a group
 */
record GroupNumbers(String origin, boolean hasBlocks) {
  static final GroupNumbers NO_GROUP = new GroupNumbers("", false);

  static GroupNumbers of(Connection connection) throws SQLException {
    return Sql.list(
            connection,
            row -> new GroupNumbers(row.getString(1) + ":", row.getLong(2) > 1),
            "SELECT lower(@@group_replication_group_name), @@group_replication_gtid_assignment_block_size")
        .get(0);
  }

  /**
   * Whether the commits of two members have no common order now. A run does not start so, but a
   * group can be switched to several primaries later. That turns the second setting on first.
   */
  static boolean areUnordered(Connection connection) throws SQLException {
    return Sql.text(
            connection,
            "SELECT 1 FROM dual WHERE @@group_replication_gtid_assignment_block_size > 1 AND"
                + " (NOT @@group_replication_single_primary_mode"
                + " OR @@group_replication_enforce_update_everywhere_checks)")
        .isPresent();
  }

  /**
   * One primary is ahead by at most its open commits. Where all write there are no blocks, and a
   * member is ahead by all that it has yet to apply, which flow control keeps near 25,000.
   */
  int reach() {
    return hasBlocks ? 2_000 : 200_000;
  }

  /** How many of a set's commits are not ahead of one that it lacks. */
  long settled(GtidSet set) {
    return set.size()
        - ahead(set).entrySet().stream()
            .mapToLong(each -> each.getValue() - each.getKey() + 1)
            .sum();
  }

  /** The set, with the commits that some of its own are ahead of. */
  GtidSet filled(GtidSet set) {
    GtidSet filled = set.copy();
    ahead(set)
        .keySet()
        .forEach(
            first ->
                filled.add(
                    origin,
                    Objects.requireNonNullElse(set.intervals(origin).lowerKey(first), 1L),
                    first));
    return filled;
  }

  private Map<Long, Long> ahead(GtidSet set) {
    Map<Long, Long> ahead = new HashMap<>();
    long settled = 0;
    for (Map.Entry<Long, Long> interval : set.intervals(origin).entrySet()) {
      if (interval.getKey() > 1 && interval.getValue() - settled <= reach()) {
        ahead.put(interval.getKey(), interval.getValue());
      } else {
        settled = interval.getValue();
      }
    }
    return ahead;
  }
}
