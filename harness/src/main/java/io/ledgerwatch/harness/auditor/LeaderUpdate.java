package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.capture.Released;
import io.ledgerwatch.harness.check.WindowEnd;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.LeaderView;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a leader sends a few times a second: to every auditor, or in a large run to the candidates,
 * from which the other auditors fetch it.
 *
 * @param falters whether it is so far from the store that it reaches it only now and then
 * @param facts the leader's, less the large parts that this auditor has
 * @param cargo which facts the answer is to have. With {@link Cargo#NONE} the update has none
 * @param digest of the leader's facts, with what this auditor has {@link Reply#given} it
 * @param marks the heartbeats that are not verified yet, where a successor will cut its windows
 * @param patienceNanos how much longer than usual the next may take, since the leader runs late
 */
record LeaderUpdate(
    LeadClaim claim,
    boolean falters,
    Facts facts,
    Cargo cargo,
    Facts.Digest digest,
    LeaderView view,
    Load.Order order,
    List<WindowEnd> marks,
    Map<String, Released> released,
    long patienceNanos) {
  static final Method METHOD = new Method("audit.beat");

  /** Takes the leader's digest, and gives a {@link Reply} with all that the node suspects. */
  static final Method LAST_CALL = new Method("audit.last-call");

  static final Duration PERIOD = Duration.ofMillis(200);

  /** In a large run, one of so many answers has all the facts. */
  static final int FULL_EVERY = 5;

  /** Which facts a message has, of those that its receiver lacks. */
  enum Cargo {
    /** An earlier exchange is still under way; see {@link OpenExchanges}. */
    NONE,
    /** All but what can wait. In a large run no update has more. */
    BRIEF,
    FULL;

    /** For one of the calls that a node makes again and again. */
    static Cargo of(boolean free, boolean large, long turn) {
      return !free ? NONE : large && turn % FULL_EVERY != 0 ? BRIEF : FULL;
    }

    Facts from(Facts mine, Facts.Digest theirs) {
      return switch (this) {
        case NONE -> Facts.NONE;
        case BRIEF -> mine.brief().beyond(theirs);
        case FULL -> mine.beyond(theirs);
      };
    }
  }

  /**
   * An auditor's answer.
   *
   * @param facts its own, less the large parts that the leader has
   * @param given the hashes of what can wait, if the leader now has all of that from this node
   * @param lastView null until the run has ended
   * @param savedWindow the progress on its disk
   * @param workers the worker nodes that have checked in with it since the last update
   * @param auditors the relayed auditors that have just done so, each with its patience
   * @param changes what its readers have seen since then, for the audit to judge
   * @param patienceNanos how much longer than usual its next answer may take
   */
  record Reply(
      Facts facts,
      Facts.Digest digest,
      @Nullable Set<Long> given,
      @Nullable LeaderView lastView,
      long savedWindow,
      Map<String, Load.Status> workers,
      Map<String, Long> auditors,
      List<BalanceChange> changes,
      long patienceNanos) {
    /** Less what its receiver has just told this node. */
    Reply without(Facts told) {
      return new Reply(
          facts.without(told),
          digest,
          given,
          lastView,
          savedWindow,
          workers,
          auditors,
          changes,
          patienceNanos);
    }
  }
}
