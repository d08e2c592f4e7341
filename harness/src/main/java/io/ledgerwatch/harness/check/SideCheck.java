package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.WorkDone;
import java.util.List;

/**
 * A check that asks the store questions of its own, beside the audit of history and snapshots. It
 * runs by its own timer and files what it finds.
 *
 * <p>All have one lifecycle. Each time the close names a last heartbeat, every check {@link #owe
 * owes} an answer from a snapshot that shows it. Until none is {@link #waitingFor waiting}, that
 * heartbeat is not verified, and a run that has failed is not called examined. So a new check needs
 * only a place in the list.
 */
public interface SideCheck {
  /** The check must be made again, in a snapshot that shows this heartbeat or a later one. */
  void owe(long window);

  /** What it still needs for the heartbeat that it owes, in words. */
  List<String> waitingFor();

  /** Adds how far it has got with what it owes, so that the close does not give up. */
  void tell(WorkDone done);

  /** A window before the snapshot that it is reading now, which the store must therefore keep. */
  default long readsFrom() {
    return Long.MAX_VALUE;
  }

  /** Gives up the question that is under way. */
  default void stop() {}
}
