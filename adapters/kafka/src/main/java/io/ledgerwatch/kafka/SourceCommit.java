package io.ledgerwatch.kafka;

/**
 * What one record says of the store's commit that it belongs to.
 *
 * @param id the same in all records of that commit, and in no others
 * @param origin who numbered it: a GTID's server or domain, and nobody on PostgreSQL
 * @param order where the record lies among its origin's commits: a GTID's number, or an LSN. It is
 *     at most that of the commit's END
 * @param millis when the store committed it, by the store's clock
 */
record SourceCommit(String id, String origin, long order, long millis) {
  /** A server that takes over may use a transaction's number again, but not in the same moment. */
  static SourceCommit ofPostgres(long transaction, long lsn, long millis) {
    return new SourceCommit(transaction + " at " + millis, "", lsn, millis);
  }

  /** MySQL's is {@code uuid:number}, and MariaDB's {@code domain-server-number}. */
  static SourceCommit ofGtid(String gtid, long millis) {
    int colon = gtid.lastIndexOf(':');
    int last = colon < 0 ? gtid.lastIndexOf('-') : colon;
    String origin = gtid.substring(0, Math.max(1, colon < 0 ? gtid.indexOf('-') : colon));
    return new SourceCommit(gtid, origin, Long.parseLong(gtid.substring(last + 1)), millis);
  }

  boolean hasGtid() {
    return !origin.isEmpty();
  }
}
