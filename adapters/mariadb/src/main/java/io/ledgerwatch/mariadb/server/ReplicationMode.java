package io.ledgerwatch.mariadb.server;

import java.util.Locale;

/** How a cluster's members get one another's commits. */
public enum ReplicationMode {
  GALERA,
  SEMI_SYNC,
  ASYNC,
  GROUP;

  /** Its name in a plan. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
