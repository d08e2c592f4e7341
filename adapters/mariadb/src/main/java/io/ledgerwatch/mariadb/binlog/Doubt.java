package io.ledgerwatch.mariadb.binlog;

/** Why a binlog cannot say what a commit did to the run's tables. */
public enum Doubt {
  STATEMENT("it is logged as a statement"),
  PARTIAL_ROW("a row's image does not show its id and its value"),
  REPEATED_GTID("its GTID is logged twice"),
  UNORDERED(
      "several members of the group write, and their commits have a common order only with group_replication_gtid_assignment_block_size = 1"),
  UNDECODED("one of its events cannot be decoded"),
  UNKNOWN_COLUMNS(
      "a table has been altered since, and without binlog_row_metadata = FULL no column is named"),
  UNKNOWN_PREPARE("it commits an XA transaction that was prepared in a file that is gone");

  private final String reason;

  Doubt(String reason) {
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}
