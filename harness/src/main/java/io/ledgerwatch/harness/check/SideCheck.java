package io.ledgerwatch.harness.check;

import java.util.List;

/**
 * A check that asks the store questions of its own, beside the audit of history and snapshots. It
 * runs by its own timer and files what it finds. Through these methods the lead auditor waits for
 * it, so a new check needs only a place in the list.
 */
public interface SideCheck {
  /** Grows while work that the close waits for gets on, so that the close does not give up. */
  long headway();

  /** The check must be made again, in a snapshot that shows this heartbeat or a later one. */
  default void owe(long window) {}

  /** The last window that this check allows to be called verified. */
  default long clearedThrough() {
    return Long.MAX_VALUE;
  }

  /** What still holds back {@link #clearedThrough}, in words. */
  default List<String> waitingFor() {
    return List.of();
  }

  /** A window before the snapshot that it is reading now, which the store must therefore keep. */
  default long readsFrom() {
    return Long.MAX_VALUE;
  }

  /** Gives up the question that is under way. */
  default void stop() {}
}
