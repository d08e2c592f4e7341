package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.sql.SqlTable;
import java.util.EnumSet;
import java.util.Set;

/** What one commit does to the run's tables, as far as its events show without their rows. */
public final class Writes {
  private final Set<SqlTable> tables = EnumSet.noneOf(SqlTable.class);
  private boolean unlikeTheRuns;
  private boolean doubted;

  public void rows(SqlTable table) {
    tables.add(table);
  }

  /** A run deletes no row. */
  public void deletion() {
    unlikeTheRuns = true;
  }

  /** A run's commits are logged as rows. */
  public void statement(LoggedStatement statement) {
    tables.addAll(statement.written());
    unlikeTheRuns |= !statement.written().isEmpty();
    doubted |= statement.mayWrite();
  }

  /** The tables that it has written, or may have. */
  public Set<SqlTable> reach() {
    return doubted ? EnumSet.allOf(SqlTable.class) : tables;
  }

  /** Whether it surely writes to them, and as no commit of a run does. */
  public boolean isEdit() {
    return !tables.isEmpty()
        && (unlikeTheRuns
            || (tables.contains(SqlTable.ACCOUNT) && !tables.contains(SqlTable.RECEIPT)));
  }

  /**
   * For a commit in another GTID domain: whether the node surely made it by itself. A node that
   * rejoined with no state transfer logs the cluster's commits there, but then all of that life's.
   *
   * @param inCluster whether the node has logged a commit in the cluster's domain since it started
   */
  public boolean isLocal(boolean inCluster) {
    return isEdit() || (inCluster && !tables.isEmpty());
  }

  public boolean mayBeLocal(boolean inCluster) {
    return doubted || isLocal(inCluster);
  }
}
