package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlTable;

/** The cause of a failure at a commit that no reader will ever get past. */
final class Undecodable extends Exception {
  private static final long serialVersionUID = 1;

  final long lsn;

  private Undecodable(long lsn) {
    this.lsn = lsn;
  }

  static StoreException at(long lsn, String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why, new Undecodable(lsn));
  }

  static StoreException noOldRow(long lsn, SqlTable table) {
    return at(lsn, "the table " + table.label() + " lost its REPLICA IDENTITY FULL");
  }
}
