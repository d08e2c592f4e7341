package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;

/** Changes of account 7, as a reader tells of them. */
public final class ToldChanges {
  private ToldChanges() {}

  public static BalanceChange of(
      long number,
      String copy,
      long from,
      long to,
      Heartbeat since,
      Heartbeat until,
      CopyState before) {
    return new BalanceChange(
        new BalanceChange.Serial("reader", number),
        copy,
        7,
        from,
        to,
        0,
        since,
        until,
        before,
        since,
        false);
  }

  /** From 100 to 103 within a window, whose ordinal is also its number. */
  public static BalanceChange in(long window, CopyState before) {
    Heartbeat shown = new Heartbeat(window, 1, 1);
    return of(window, "primary", 100, 103, shown, shown, before);
  }
}
