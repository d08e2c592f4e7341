package io.ledgerwatch.audit;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of {@link Reason}. Reports store their labels, so none is ever renamed. */
public enum ReasonCode {
  VIOLATION,

  // Why load is paused. A pause that lasts too long ends the run with the same code.
  STORE_UNAVAILABLE,
  QUORUM_LOST,
  LOAD_LOST,
  AUDIT_BEHIND,
  SLOTS_FULL,
  HISTORY_BUDGET,

  // What the audit lacks for a pass.
  OPENING_INCOMPLETE,
  CLOSING_INCOMPLETE,
  TOO_LITTLE_LOAD,
  TOO_LITTLE_READING,
  UNSETTLED_READ,
  UNKNOWN_OUTCOMES,
  RECORDS_LOST,
  REPLIES_LOST,
  HISTORY_LOST,
  UNEXPLAINED,

  // What the launcher has seen.
  UNFINISHED,
  INTERRUPTED,
  NO_LEADER,
  STALLED,
  DISK_FULL,
  STORE_CRASHED,
  WRONG_ENDPOINTS,
  FAULT_FAILED,
  NOT_READY,
  INTERNAL_ERROR,
  BUG_PLANTED,
  BUG_MISSED,
  BUG_NEVER_STRUCK,

  /** Only in reports of release 0.1.0, which kept the folder of a run that was refused. */
  REFUSED;

  /**
   * Whether it says only that one leader or launcher could get no further. Another's closing proof
   * discharges that. Every other reason stands, whoever else reaches the end.
   */
  public boolean yieldsToProof() {
    return switch (this) {
      case STORE_UNAVAILABLE, QUORUM_LOST, LOAD_LOST, AUDIT_BEHIND, SLOTS_FULL, HISTORY_BUDGET ->
          true;
      case OPENING_INCOMPLETE, CLOSING_INCOMPLETE, UNKNOWN_OUTCOMES -> true;
      case UNFINISHED, INTERRUPTED, NO_LEADER, STALLED, DISK_FULL -> true;
      default -> false;
    };
  }

  /** The name in reports, such as {@code too-little-load}. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
