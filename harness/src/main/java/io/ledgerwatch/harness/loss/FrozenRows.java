package io.ledgerwatch.harness.loss;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.check.Window;
import java.util.function.Predicate;

/**
 * Tells a member whose reads are empty or outdated from one that has gone back. A member that goes
 * back takes its history with it. If its history goes on agreeing with the others' while its rows
 * lack even older heartbeats, it is the reads that are wrong.
 */
final class FrozenRows {
  private final CopySource source;

  FrozenRows(CopySource source) {
    this.source = source;
  }

  /**
   * A test of the heartbeat that a read, made after this call, gives.
   *
   * @param known the last heartbeat that was acknowledged when the member first seemed to have gone
   *     back
   */
  Predicate<Heartbeat> since(String copy, Heartbeat known) {
    Window listed = source.audit().windows().lastAgreed(copy);
    // The next heartbeat may have been on its way already.
    boolean goesOn =
        source.auditors().layout().listsCommits(copy) && listed.ordinal() > known.ordinal() + 1;
    return shown -> goesOn && shown.lacks(known);
  }
}
