package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes where one read of a copy differs from the last, for the audit to judge. A failover may take
 * back what the copy has shown. If the copy's state will tell of that, a change is passed on at
 * once. Otherwise it waits until the copy has gone on, without a break, to a newer heartbeat.
 */
final class BalanceChanges {
  /** The next heartbeat may be written already. The one after it waits until that one shows. */
  static final int HEARTBEATS_AHEAD = 2;

  private static final int MAX_WAITING = 4096;

  private final String copy;
  private final Runnable noticed;
  private final Consumer<List<BalanceChange>> sink;
  private final Deque<BalanceChange> waiting = new ArrayDeque<>();
  private @Nullable Rows last;
  private CopyState beforeLast = CopyState.UNKNOWN;
  private Heartbeat lastShown = Heartbeat.NONE;

  /** {@code noticed} is run for each change, so that one that is never judged is counted. */
  BalanceChanges(String copy, Runnable noticed, Consumer<List<BalanceChange>> sink) {
    this.noticed = noticed;
    this.copy = copy;
    this.sink = sink;
  }

  /**
   * Takes a read, as it comes, of some accounts and then the heartbeat.
   *
   * @param before the copy's state before the read, if it has shown every account in that life
   * @return the changes to give to {@link #unbroken}, if the read turns out to follow no break
   */
  List<BalanceChange> read(Rows rows, long atMillis, CopyState before) {
    Heartbeat read = Heartbeat.read(rows.values(), rows.size() - 1);
    Heartbeat shown = read.equals(Heartbeat.NONE) ? lastShown : read;
    CopyState state = Lives.goesForward(beforeLast) ? beforeLast : null;
    boolean wentBack = shown.ordinal() < lastShown.ordinal();
    // Until the bank is open, a heartbeat has no floor and balances come from no transfer. A change
    // that is passed on at once needs the second read's own heartbeat to date it.
    boolean dated = state == null || read.ordinal() >= lastShown.ordinal();
    boolean comparable = lastShown.floor() > 0 && dated;
    List<BalanceChange> changes = new ArrayList<>();
    for (int i = 0; last != null && comparable && i < rows.size() - 1; i++) {
      long from = Decimal.read(last.values(), i);
      long to = Decimal.read(rows.values(), i);
      if (from != Decimal.MALFORMED && to != Decimal.MALFORMED && from != to) {
        noticed.run();
        changes.add(
            new BalanceChange(
                copy,
                rows.keys().get(i),
                from,
                to,
                atMillis,
                lastShown,
                wentBack ? lastShown : shown,
                state));
      }
    }
    last = rows;
    beforeLast = before;
    lastShown = shown;
    if (state == null) {
      return changes;
    }
    passOn(changes);
    return List.of();
  }

  /** Takes the changes of a read that followed the last without a break, and its heartbeat. */
  void unbroken(List<BalanceChange> changes, Heartbeat shown) {
    waiting.addAll(waiting.size() < MAX_WAITING ? changes : List.of());
    List<BalanceChange> counted = new ArrayList<>();
    while (!waiting.isEmpty()
        && shown.ordinal() >= waiting.element().until().ordinal() + HEARTBEATS_AHEAD) {
      BalanceChange one = waiting.remove();
      counted.add(
          new BalanceChange(
              copy, one.account(), one.from(), one.to(), one.atMillis(), one.since(), shown, null));
    }
    passOn(counted);
  }

  /** The copy may have been restarted. */
  void broken() {
    waiting.clear();
  }

  private void passOn(List<BalanceChange> changes) {
    if (!changes.isEmpty()) {
      sink.accept(changes);
    }
  }
}
