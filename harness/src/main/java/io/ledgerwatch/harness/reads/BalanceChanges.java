package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notes where one read of a copy differs from the last, for the audit to judge. A failover may take
 * back what the copy has shown. If the copy's state will tell of that, a change is final at once.
 * Otherwise it is provisional until the copy has gone on, without a break, to a newer heartbeat.
 */
final class BalanceChanges {
  /** The next heartbeat may be written already. The one after it waits until that one shows. */
  static final int HEARTBEATS_AHEAD = 2;

  private static final int MAX_WAITING = 4096;

  /** A reader that has stood still for so long does not know how far the audit has got. */
  private static final long STOOD_STILL_MILLIS = 2000;

  private final String copy;
  private final Supplier<BalanceChange.Serial> serials;
  private final Readers.Listener listener;
  private final Deque<BalanceChange> waiting = new ArrayDeque<>();
  private @Nullable Rows last;
  private long lastMillis;
  private CopyState beforeLast = CopyState.UNKNOWN;
  private Heartbeat lastShown = Heartbeat.NONE;

  /** That of the last read after which the copy was found to have lived on. */
  private Heartbeat lived = Heartbeat.NONE;

  private Heartbeat livedBeforeLast = Heartbeat.NONE;

  BalanceChanges(String copy, Supplier<BalanceChange.Serial> serials, Readers.Listener listener) {
    this.copy = copy;
    this.serials = serials;
    this.listener = listener;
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
    boolean hasState = Lives.goesForward(beforeLast);
    boolean wentBack = shown.ordinal() < lastShown.ordinal();
    // Until the bank is open, a heartbeat has no floor and balances come from no transfer. A change
    // that is passed on at once needs the second read's own heartbeat to date it.
    boolean dated = !hasState || read.ordinal() >= lastShown.ordinal();
    boolean comparable = lastShown.floor() > 0 && dated;
    boolean old =
        lastShown.ordinal() < listener.verifiedWindow()
            || atMillis - lastMillis > STOOD_STILL_MILLIS;
    List<BalanceChange> changes = new ArrayList<>();
    for (int i = 0; last != null && comparable && i < rows.size() - 1; i++) {
      long from = Decimal.read(last.values(), i);
      long to = Decimal.read(rows.values(), i);
      if (from != Decimal.MALFORMED && to != Decimal.MALFORMED && from != to) {
        changes.add(
            new BalanceChange(
                serials.get(),
                copy,
                rows.keys().get(i),
                from,
                to,
                atMillis,
                lastShown,
                wentBack ? lastShown : shown,
                hasState ? beforeLast : CopyState.UNKNOWN,
                livedBeforeLast,
                old));
      }
    }
    last = rows;
    lastMillis = atMillis;
    beforeLast = before;
    livedBeforeLast = lived;
    lastShown = shown;
    if (!hasState) {
      return changes;
    }
    passOn(changes);
    return List.of();
  }

  /** Takes the changes of a read that followed the last without a break, and its heartbeat. */
  void unbroken(List<BalanceChange> changes, Heartbeat shown) {
    lived = shown;
    passOn(changes);
    waiting.addAll(waiting.size() < MAX_WAITING ? changes : List.of());
    List<BalanceChange> counted = new ArrayList<>();
    while (!waiting.isEmpty()
        && shown.ordinal() >= waiting.element().until().ordinal() + HEARTBEATS_AHEAD) {
      counted.add(waiting.remove().unbrokenUntil(shown));
    }
    passOn(counted);
  }

  /**
   * The copy may have been restarted. Or the reader was cut off, so the changes stay provisional.
   */
  void broken() {
    waiting.clear();
    lived = Heartbeat.NONE;
  }

  private void passOn(List<BalanceChange> changes) {
    if (!changes.isEmpty()) {
      listener.changed(changes);
    }
  }
}
