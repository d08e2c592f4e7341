package io.ledgerwatch.audit;

/** The checks that a run makes. */
public enum Check {
  TOTAL,
  COMMITS,
  CONTINUITY,
  AGREEMENT,
  LEDGER,
  PROBE,
  HEARTBEAT,
  /** The plan's own. */
  QUERY,
  /** The store's own total. */
  SUM,
  /** Questions that a copy is asked in several ways. */
  STATEMENT,
  /** The limits that holds share. */
  LIMIT,
  /** The tables of a team's own ledger, compared between members. */
  TABLES
}
