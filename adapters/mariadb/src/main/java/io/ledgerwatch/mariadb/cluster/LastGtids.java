package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.mariadb.replica.GtidSet;

/**
 * How far a server has come. On MySQL both sets are the same. MariaDB's last GTID implies those of
 * earlier sources, of which a clone knows nothing.
 *
 * @param ends those that imply all the others
 * @param all every one that it knows of
 */
record LastGtids(GtidSet ends, GtidSet all) {
  static LastGtids of(String set) {
    return of(set, set);
  }

  static LastGtids of(String ends, String all) {
    return new LastGtids(GtidSet.parse(ends), GtidSet.parse(all));
  }

  /** Whether it has every commit that the other has. */
  boolean covers(LastGtids other) {
    return all.containsAll(other.ends);
  }

  long commits() {
    return ends.size();
  }
}
