package io.ledgerwatch.api;

/**
 * What one copy can give, which decides how it is audited.
 *
 * @param oldReads whether {@link Store#read} and {@link Store#scan} serve an old position. If not,
 *     the store must have {@link Store#snapshots}
 * @param atomic whether it applies each commit whole, and if it is downstream, in order. A copy
 *     that applies rows one at a time, or may apply them again, does not
 * @param downstream whether it is fed by the members and has positions of its own
 * @param ordered whether a row that is due before a heartbeat arrives before the next but one. It
 *     does not if tables or keys come through queues of their own
 */
public record CopyKind(
    History history, boolean oldReads, boolean atomic, boolean downstream, boolean ordered) {
  /** A copy that is not atomic is not taken to be ordered, or a late row would count as lost. */
  public CopyKind(History history, boolean oldReads, boolean atomic, boolean downstream) {
    this(history, oldReads, atomic, downstream, atomic);
  }

  /** A member that lists its own changes and can be read at an old position. */
  public static final CopyKind MEMBER = new CopyKind(History.OWN, true, true, false);

  /** Where {@link RowHistory#changes} gets a copy's changes. */
  public enum History {
    /** From this copy alone. */
    OWN,
    /**
     * From one log that all such copies replay, such as PostgreSQL's WAL. One auditor reads it for
     * all of them, and only snapshots tell these copies apart.
     */
    SHARED,
    /** The copy lists no changes. */
    NONE
  }

  public CopyKind with(History other) {
    return new CopyKind(other, oldReads, atomic, downstream, ordered);
  }
}
